package test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/remains"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// eraseWithin is the only setting that these tests change, so grace is 5 minutes and renew-every an hour.
const eraseWithin = 16 * time.Second

// erasure is a cluster with a bucket of files whose names and contents can be found again in the servers' raw files.
type erasure struct {
	*cluster
	user   user
	search *remains.Search
	// What each key should hold. A kept or replaced file's new content is nothing that is searched for.
	want map[string][]byte
	// The labels of what must be erased, and of what must still be found.
	doomed, kept     []string
	deletes, updates []string
}

const erasureBucket = "personal"

func startErasure(t *testing.T, servers int) *erasure {
	share(t)
	c := startCluster(t, local.Options{Servers: servers, Settings: []string{"erase-within=" + eraseWithin.String()}})
	e := &erasure{cluster: c, user: c.user("s1"), search: c.newSearch(), want: map[string][]byte{}}
	must(t, e.user.createBucket(erasureBucket))
	// Files of each fate lie side by side. The last size is sent in parts.
	for _, size := range []int{0, 20, 4 << 10, 16 << 10, 16<<10 + 1, 300 << 10, 2 << 20, minPart + 100} {
		e.deletes = append(e.deletes, e.store("deleted", size, &e.doomed, &e.doomed))
		e.updates = append(e.updates, e.store("replaced", size, &e.kept, &e.doomed))
		if size < minPart {
			e.store("kept", size, &e.kept, &e.kept)
		}
	}
	e.expectFound(slices.Concat(e.doomed, e.kept))
	return e
}

// store writes a file, and adds the labels of its name and of its content to lists.
func (e *erasure) store(fate string, size int, names, contents *[]string) (key string) {
	nameLabel, contentLabel := fmt.Sprintf("name of %s %d", fate, size), fmt.Sprintf("content of %s %d", fate, size)
	key = "folder/" + e.search.Name(nameLabel)
	body := e.search.Content(contentLabel, size)
	e.want[key] = body
	*names = append(*names, nameLabel)
	if size > 0 {
		*contents = append(*contents, contentLabel)
	}
	if size < minPart {
		must(e.t, e.user.put(erasureBucket, key, body))
		return key
	}
	up, err := e.user.sendParts(erasureBucket, key, body[:minPart], body[minPart:])
	must(e.t, err)
	must(e.t, e.user.complete(up))
	return key
}

// found searches every file of every server.
func (e *erasure) found() map[string][]string {
	all := map[string][]string{}
	for i := range e.Servers {
		found, err := e.search.InDir(e.Servers[i].Dir)
		must(e.t, err)
		for label, paths := range found {
			all[label] = append(all[label], paths...)
		}
	}
	return all
}

// expectFound shows that the search can succeed.
func (e *erasure) expectFound(labels []string) {
	e.t.Helper()
	e.eventually(func() error {
		found := e.found()
		for _, label := range labels {
			if found[label] == nil {
				return fmt.Errorf("the search misses the %s", label)
			}
		}
		return nil
	})
}

// deleteFiles deletes some files and replaces others, and returns when those must be erased.
func (e *erasure) deleteFiles() time.Time {
	for _, key := range e.deletes {
		e.want[key] = nil
		must(e.t, e.user.delete(erasureBucket, key))
	}
	for _, key := range e.updates {
		e.want[key] = []byte("new")
		must(e.t, e.user.put(erasureBucket, key, e.want[key]))
	}
	e.logf("deleted and replaced the files")
	return time.Now().Add(eraseWithin)
}

// expectErased searches once, at the deadline.
func (e *erasure) expectErased(deadline time.Time) {
	e.t.Helper()
	time.Sleep(time.Until(deadline))
	found := e.found()
	for _, label := range e.doomed {
		if found[label] != nil {
			e.t.Errorf("the %s is in %v", label, found[label])
		}
	}
	if e.t.Failed() { // it helps to know whether erasing is slow or stuck
		e.eventually(func() error {
			found := e.found()
			if i := slices.IndexFunc(e.doomed, func(label string) bool { return found[label] != nil }); i >= 0 {
				return fmt.Errorf("the %s is in %v", e.doomed[i], found[e.doomed[i]])
			}
			return nil
		})
		e.t.Fatalf("erasing ended %v after the deadline", time.Since(deadline))
	}
	// The names that stay went through the same compression as those that went.
	e.eventually(func() error {
		for _, label := range e.kept {
			inTable := slices.ContainsFunc(found[label], func(path string) bool { return strings.HasSuffix(path, ".sst") })
			if found[label] == nil || strings.HasPrefix(label, "name") && !inTable {
				defer func() { found = e.found() }() // a file may have been replaced during the search
				return fmt.Errorf("the search finds the %s only in %v", label, found[label])
			}
		}
		return nil
	})
	for _, key := range slices.Sorted(maps.Keys(e.want)) {
		must(e.t, e.user.expect(erasureBucket, key, e.want[key]))
	}
}

func TestDeletedFilesAreErasedAcrossAMove(t *testing.T) {
	e := startErasure(t, 6)
	moved := e.move(api.Move{Bucket: erasureBucket, Replace: 3, In: 4 * time.Second})
	time.Sleep(time.Until(moved.Start) - 2*time.Second) // the new owners have copied ahead
	e.expectErased(e.deleteFiles())
}

func TestDeletedFilesAreErasedDuringALoan(t *testing.T) {
	e := startErasure(t, 6)
	lenders := e.owners(erasureBucket)
	loan := e.move(api.Move{Bucket: erasureBucket, Replace: 2, In: time.Second, For: time.Hour})
	time.Sleep(time.Until(loan.Start))
	e.expectErased(e.deleteFiles())

	_, err := e.operator.Cancel(loan.Plan)
	must(t, err)
	e.awaitComplete()
	if owners := e.owners(erasureBucket); !slices.Equal(owners, lenders) {
		t.Errorf("the route was lent by %v, and handed back to %v", lenders, owners)
	}
	e.expectErased(time.Now())
}

// The files are deleted while one of their owners is stopped, and it returns with all of them.
func TestDeletedFilesAreErasedAcrossARedeploy(t *testing.T) {
	e := startErasure(t, 4)
	r := &rollout{cluster: e.cluster, asks: t.TempDir(), next: binary, restarts: map[string]int{}}
	owners, run := e.owners(erasureBucket), r.run()
	var deadline time.Time
	for range e.Servers {
		name := r.asked()
		must(t, e.Terminate(name))
		if deadline.IsZero() && slices.Contains(owners, name) {
			e.user = e.cluster.user(e.serversBut(name)[0])
			deadline = e.deleteFiles()
		}
		e.restart(name)
		r.answer("0")
	}
	must(t, run.Wait())
	e.logf("the redeploy has ended")
	e.expectErased(deadline)
}

// The backup has every deleted file, and the releases of their blobs are long over.
func TestDeletedFilesAreErasedFromAServerThatIsRestored(t *testing.T) {
	e := startErasure(t, 3)
	e.awaitFloorRise(erasureBucket)
	backup := e.copyDisk("s3")
	e.expectErased(e.deleteFiles())
	e.kill("s3")
	e.wipe("s3")
	must(t, os.CopyFS(e.Process("s3").Dir, os.DirFS(backup)))
	e.expectFound(e.doomed)
	e.restart("s3")
	e.expectErased(time.Now().Add(eraseWithin))
	e.expectOnTime()
}

// An upload that was never completed goes with its bucket.
func TestADeletedBucketIsErased(t *testing.T) {
	e := startErasure(t, 3)
	labels := []string{"name of the upload", "content of its large part", "content of its small part"}
	_, err := e.user.sendParts(erasureBucket, e.search.Name(labels[0]), e.search.Content(labels[1], minPart), e.search.Content(labels[2], 100))
	must(t, err)
	e.expectFound(labels)
	for key := range e.want {
		must(t, e.user.delete(erasureBucket, key))
	}
	must(t, e.user.deleteBucket(erasureBucket))
	e.doomed, e.kept, e.want = slices.Concat(e.doomed, e.kept, labels), nil, nil
	e.expectErased(time.Now().Add(eraseWithin))
}

// With an owner down no window completes, so the tombstones must stay. The bytes in them go all the same.
func TestStatusSaysWhenErasingIsLate(t *testing.T) {
	e := startErasure(t, 3)
	e.expectOnTime()
	e.kill("s3")
	time.Sleep(time.Until(e.deleteFiles()))
	if late := e.status().Erasing; late.Routes != 1 {
		t.Errorf("with an owner down: %+v", late)
	}
	found, err := e.search.InDir(e.Process("s1").Dir)
	must(t, err)
	if found["name of deleted 4096"] == nil || found["content of deleted 4096"] != nil {
		t.Errorf("s1 has the name in %v, and the content in %v", found["name of deleted 4096"], found["content of deleted 4096"])
	}

	e.restart("s3")
	e.expectErased(time.Now().Add(eraseWithin))
	e.expectOnTime()
}

func (e *erasure) expectOnTime() {
	e.t.Helper()
	if erasing := e.status().Erasing; erasing.Late() {
		e.t.Errorf("erasing is late: %+v", erasing)
	}
}

// A store that was set aside is never changed, so it must go.
func TestADamagedStoreIsErasedToo(t *testing.T) {
	e := startErasure(t, 3)
	must(t, e.Terminate("s3"))
	damage(t, e.Process("s3").Dir, "journal-*", empty)
	e.restart("s3")
	found, err := e.search.InDir(filepath.Join(e.Process("s3").Dir, "store.damaged"))
	if err != nil || found["name of deleted 4096"] == nil {
		t.Fatalf("the damaged store holds %v (error: %v)", found, err)
	}
	e.expectErased(e.deleteFiles())
}
