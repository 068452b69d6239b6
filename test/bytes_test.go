package test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// written is how many bytes the servers have sent to files and sockets. Unlike what reaches a disk, every file system counts that.
func (c *cluster) written() (total int64) {
	c.t.Helper()
	for _, name := range c.serversBut() {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", c.PID(name)))
		must(c.t, err)
		_, after, _ := strings.Cut(string(text), "\nwchar:")
		var bytes int64
		_, err = fmt.Sscan(after, &bytes)
		must(c.t, err)
		total += bytes
	}
	return total
}

func (c *cluster) locate(bucket, key string) *admin.Location {
	c.t.Helper()
	at, err := c.operator.Locate(bucket, key)
	must(c.t, err)
	return at
}

func TestAMoveCopiesNoBlob(t *testing.T) {
	share(t)
	const buckets, size = 50, 4<<20 + 1
	c := startCluster(t, local.Options{Servers: 6})
	booted := c.written()
	u, bucket := c.user("s1"), func(i int) string { return fmt.Sprint("films-", i) }
	for i := range buckets {
		must(t, errors.Join(u.createBucket(bucket(i)), u.put(bucket(i), "film", content(i, size))))
	}
	c.awaitComplete()
	filled := c.written() - booted
	if filled < 3*buckets*size {
		t.Fatalf("three copies of %d bytes took %d", buckets*size, filled)
	}
	var before []*admin.Location
	for i := range buckets {
		before = append(before, c.locate(bucket(i), "film"))
	}

	c.move(api.Move{Routes: buckets, Replace: 3, In: time.Second})
	c.awaitComplete()
	moved := c.written() - booted - filled
	c.logf("the servers wrote %d bytes to store %d, and %d to move them", filled, buckets*size, moved)
	if moved > buckets*size/20 {
		t.Errorf("moving files of %d bytes wrote %d", buckets*size, moved)
	}
	sameCopies := func(a, b admin.BlobLocation) bool { return a.ID == b.ID && slices.Equal(a.Copies, b.Copies) }
	for i, was := range before {
		now := c.locate(bucket(i), "film")
		if now.Copies != 3 || !slices.EqualFunc(was.Blobs, now.Blobs, sameCopies) {
			t.Errorf("the blobs of %+v are now %+v", was, now)
		}
		if owners := c.owners(bucket(i)); slices.ContainsFunc(owners, func(s string) bool { return slices.Contains(was.Record, s) }) {
			t.Errorf("%s went from %v to %v", bucket(i), was.Record, owners)
		}
		must(t, u.expect(bucket(i), "film", content(i, size)))
	}
}

func TestADeadOrPausedServerCostsNewFilesNoCopy(t *testing.T) {
	t.Parallel()
	for _, f := range []fault{killed, paused} {
		t.Run(string(f), func(t *testing.T) {
			share(t)
			c := startCluster(t, local.Options{Servers: 6})
			must(t, c.user("s1").createBucket("bucket"))
			victim := c.owners("bucket")[0]
			if f == killed {
				c.kill(victim)
			} else {
				must(t, c.Pause(victim))
				defer func() { must(t, c.Resume(victim)) }()
			}
			c.expectNewFilesAvoid("bucket", victim)
		})
	}
}

// expectNewFilesAvoid writes through a server that has sent the victim no copy yet. Once the controller knows of the fault,
// every blob must get three copies elsewhere.
func (c *cluster) expectNewFilesAvoid(bucket, victim string) {
	c.t.Helper()
	const files, size = 12, 1<<20 + 1
	u := c.user(c.serversBut(victim)[0])
	c.eventually(func() error {
		if !slices.ContainsFunc(c.status().Servers, func(s api.Server) bool { return s.Name == victim && (s.Health == api.Down || s.Full) }) {
			return fmt.Errorf("%s passes for healthy", victim)
		}
		return nil
	})
	time.Sleep(2 * time.Second) // for the servers to hear of it
	for i := range files {
		must(c.t, u.put(bucket, fmt.Sprint("file-", i), content(i, size)))
	}
	c.eventually(func() error { // the third copy follows the acknowledgement
		errs := make([]error, files)
		var group sync.WaitGroup
		for i := range files {
			group.Go(func() {
				at, err := c.operator.Locate(bucket, fmt.Sprint("file-", i))
				if err == nil && (at.Copies != 3 || slices.Contains(at.Bytes, victim)) {
					err = fmt.Errorf("want three copies, and none on %s: %+v", victim, at)
				}
				errs[i] = err
			})
		}
		group.Wait()
		return errors.Join(errs...)
	})
}
