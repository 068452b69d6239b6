package backup

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
)

func selection(t *testing.T, text string) *Selection {
	s, err := ParseSelection(text, "")
	must(t, err)
	return s
}

func TestARestoreWritesIntoABucketInUseOnlyWhatIsListed(t *testing.T) {
	s := newSite(t)
	s.fill("a", 5)
	s.create("s1")
	s.cluster.remove("a/00000")
	s.cluster.remove("a/00001")
	s.cluster.save("a/00002", "newer")
	s.cluster.save("a/00003", "rolled back")
	s.cluster.edit("a/00003", func(f *fakeFile) { f.modified = f.modified.Add(-time.Hour) })
	want := s.cluster.files()

	compared := s.restore(s.cluster, Restore{Snapshot: "s1"}, Shard{})
	same(t, "the files after a comparison", s.cluster.files(), want)
	same(t, "what it names", named(compared.Failed), []string{"a/00000", "a/00001", "a/00003"})

	only := selection(t, "a/00001\na/00002\na/none\nb/k")
	restored := s.restore(s.cluster, Restore{Snapshot: "s1", Only: only}, Shard{})
	want["a/00001"] = "a1"
	same(t, "the files", s.cluster.files(), want)
	same(t, "the failures", named(restored.Failed), []string{"a/none", "b/k"})
	same(t, "the files that differ", restored.Differing, 1)
}

func TestARestoreOfSomeFilesStopsAtOnceIfNoEndpointAnswers(t *testing.T) {
	s := newSite(t)
	s.fill("a", 2)
	s.create("s1")
	dead := s.cluster.client(func(r *http.Request) error {
		if isOfFile(r) {
			t.Errorf("the restore tried %s", r.URL.Path)
		}
		return syscall.ECONNREFUSED
	})
	order := Restore{Snapshot: "s1", Cluster: dead, Only: selection(t, "a/00000\na/00001")}
	_, err := s.vault(nil).Restore(t.Context(), order, s.options(Shard{}))
	fails(t, err, "the cluster file's endpoints")
}

func TestARestoreByAnAuditWritesOnlyWhatIsStillLost(t *testing.T) {
	s := newSite(t)
	s.fill("a", 4)
	s.create("s1")
	s.cluster.remove("a/00001")
	s.cluster.save("a/00002", "saved again")
	s.cluster.save("a/00003", "a version that the snapshot lacks")
	want := s.cluster.files()
	s.cluster.edit("a/00000", func(f *fakeFile) { f.lost, f.body = true, "??" })
	s.cluster.edit("a/00003", func(f *fakeFile) { f.lost = true })
	audit := selection(t, `{"unreachable": 0, "lost": ["a/00000", "a/00001", "a/00002", "a/00003"]}`)
	restored := s.restore(s.cluster, Restore{Snapshot: "s1", Only: audit}, Shard{})
	same(t, "the files", s.cluster.files(), want)
	same(t, "the failures", named(restored.Failed), []string{"a/00003"})
}

func TestABucketRefusesDeletesWhileADamagedFileIsOut(t *testing.T) {
	s, next := newSite(t), newFakeStore(3)
	s.cluster.save("a/large", strings.Repeat("x", chunkBytes)+"tail")
	s.cluster.save("a/small", "sound")
	s.cluster.save("a/spoilt", "tail")
	s.create("s1")
	for _, path := range s.objects(dataFolder) {
		s.store.edit(path, func(f *fakeFile) { f.body = strings.Replace(f.body, "tail", "rot!", 1) })
	}
	for _, acceptLoss := range []bool{false, true} {
		restored := s.restore(next, Restore{Snapshot: "s1", AcceptLoss: acceptLoss}, Shard{})
		fails(t, restored.Failed.Err(), "does not match its SHA-256")
		fails(t, restored.Failed[1:].Err(), "does not match its SHA-256")
		same(t, "the files", next.files(), map[string]string{"a/small": "sound"})
		same(t, "whether the bucket refuses deletes", next.restoring["a"], !acceptLoss)
	}
}

func TestARestoreTakesNoFileOfAnotherSnapshotForAUsers(t *testing.T) {
	s, next := newSite(t), newFakeStore(3)
	s.fill("a", 2)
	s.create("sound")
	s.cluster.save("a/00000", "ruined")
	s.create("ruined")
	s.restore(next, Restore{Snapshot: "ruined", NoFiles: true}, Shard{})
	for _, first := range []Restore{{Snapshot: "ruined", Only: selection(t, "a/00000")}, {Snapshot: "ruined"}} {
		same(t, "the first restore's failures", len(s.restore(next, first, Shard{}).Failed), 0)
		before := next.files()
		order := Restore{Snapshot: "sound", Cluster: next.client(nil)}
		_, err := s.vault(nil).Restore(t.Context(), order, s.options(Shard{}))
		fails(t, err, "the files of the snapshot ruined")
		same(t, "the files", next.files(), before)
	}
}

func TestALargeFileIsRestoredThoughItsUploadBreaks(t *testing.T) {
	s, next := newSite(t), newFakeStore(3)
	s.cluster.save("a/large", strings.Repeat("0123456", chunkBytes/3))
	s.create("s1")
	breaks := []int64{10, chunkBytes + 10}
	breaking := next.client(func(r *http.Request) error {
		if !isOfFile(r) || len(breaks) == 0 {
			return nil
		}
		_, _ = io.CopyN(io.Discard, r.Body, breaks[0])
		breaks = breaks[1:]
		return io.ErrClosedPipe
	})
	_, err := s.vault(nil).Restore(t.Context(), Restore{Cluster: breaking, Snapshot: "s1"}, Options{})
	must(t, err)
	same(t, "the files", next.files(), s.cluster.files())
}

func TestNoSnapshotBringsBackAKeyThatAnyHasSeenRevoked(t *testing.T) {
	s := newSite(t)
	live := api.Export{Keys: []api.Key{{AccessKey: "BK000000000100000000000000AB"}}}
	for i, export := range []api.Export{live, {Revoked: []api.KeyToken{"00000000000000AB"}}, live} {
		s.cluster.export = export
		s.create(fmt.Sprint("s", i))
	}
	for _, snapshot := range []string{"s0", "s2"} {
		export, revoked, err := s.vault(nil).Teams(t.Context(), snapshot, func(err error) { t.Error(err) })
		must(t, err)
		export.Revoke(revoked)
		same(t, "the keys of "+snapshot, len(export.Keys), 0)
		_, err = s.prune(Prune{})
		must(t, err)
	}
}

func TestSelections(t *testing.T) {
	for _, c := range []struct{ text, bucket, want string }{
		{"a/k\r\n\r\ns3://b/x/ y \n", "", "[{a k} {b x/ y }]"},
		{"a/k\n[draft] 1\n", "b", "[{b [draft] 1} {b a/k}]"},
		{"{id}.png", "b", "[{b {id}.png}]"},
		{` ["a/k", {"bucket": "b", "key": "l\n"}]`, "", "[{a k} {b l\n}]"},
		{`{"failed": [{"bucket": "a", "key": "k", "why": ""}, {"bucket": "b"}]}`, "", "[{a k}]"},
		{`{"lost": [], "unreachable": 0}`, "", "[]"},
		{`{"lost": [{"bucket": "a", "ke`, "b", "unexpected end"},
		{`{"servers": []}`, "", "neither"},
		{`[{"Path": "a/k"}]`, "a", "BUCKET/KEY"},
		{`{"failed": [{"Path": "a/k"}]}`, "", "BUCKET/KEY"},
		{"key", "", "BUCKET/KEY"},
		{"\n", "", "empty"},
	} {
		s, err := ParseSelection(c.text, c.bucket)
		got := fmt.Sprint(err)
		if err == nil {
			byPath := func(a, b api.File) int { return strings.Compare(a.Bucket+a.Key, b.Bucket+b.Key) }
			var files []string
			for _, f := range slices.SortedFunc(maps.Keys(s.Files), byPath) {
				files = append(files, "{"+f.Bucket+" "+f.Key+f.Version+"}")
			}
			got = fmt.Sprint(files)
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%q: got %s, want %s", c.text, got, c.want)
		}
	}
}

func TestARestoreUsesEveryEntryOfAListOrFails(t *testing.T) {
	s := newSite(t)
	s.fill("a", 1)
	s.create("s1")
	order := Restore{Snapshot: "s1", Bucket: "a", Only: selection(t, "a/00000\nb/k"), Cluster: s.cluster.client(nil)}
	_, err := s.vault(nil).Restore(t.Context(), order, s.options(Shard{}))
	fails(t, err, "outside the bucket a")
	order.Only = selection(t, `{"failed": [{"bucket": "a"}, {"bucket": "b", "key": "k"}]}`)
	same(t, "the failures", named(s.restore(s.cluster, order, Shard{}).Failed), []string{"a/"})
}

func TestALostFileIsRestoredWithItsChecksum(t *testing.T) {
	const name = "X-Amz-Checksum-Sha256"
	s := newSite(t)
	s.fill("a", 1)
	s.cluster.edit("a/00000", func(f *fakeFile) { f.header = http.Header{name: {"sum"}} })
	s.create("s1")
	s.cluster.edit("a/00000", func(f *fakeFile) { f.lost = true })
	var sent string
	cluster := s.cluster.client(func(r *http.Request) error { sent += r.Header.Get(name); return nil })
	order := Restore{Snapshot: "s1", Only: selection(t, "a/00000"), Cluster: cluster}
	_, err := s.vault(nil).Restore(t.Context(), order, s.options(Shard{}))
	must(t, err)
	same(t, "the checksum", sent, "sum")
}

func TestTheTeamsAreRestoredThoughAnotherRunsExportIsDamaged(t *testing.T) {
	s := newSite(t)
	s.cluster.export.Revoked = []api.KeyToken{"00000000000000AB"}
	s.create("s1")
	first := s.objects(exportsFolder)[0]
	s.cluster.export.Revoked = nil
	s.create("s2")
	s.store.save(first, "rot")
	var damage error
	_, revoked, err := s.vault(nil).Teams(t.Context(), "s2", func(err error) { damage = err })
	must(t, err)
	fails(t, damage, "exports/s1/")
	same(t, "the revoked keys", len(revoked), 1)
}

func TestNoRunReusesWhatAnOverlappingOneHasCopiedAgain(t *testing.T) {
	s := newSite(t)
	s.fill("a", 1)
	s.create("s1")
	s.store.save(s.objects(dataFolder)[0], "rot")
	cluster := s.cluster.client(func(r *http.Request) error {
		if isOfFile(r) {
			s.create("daily")
		}
		return nil
	})
	order := Create{Cluster: cluster, Name: "again", Again: selection(t, "a/00000").Files}
	_, err := s.vault(nil).Create(t.Context(), order, s.options(Shard{}))
	must(t, err)
	s.create("next")
	same(t, "the next snapshot", s.contents("next"), s.cluster.files())
}

func TestAComparisonNamesEveryFileThatHasGoneBack(t *testing.T) {
	s := newSite(t)
	s.cluster.now = s.cluster.now.Add(time.Second / 2)
	s.fill("a", 3)
	s.create("s1")
	s.cluster.edit("a/00000", func(f *fakeFile) { f.etag, f.modified = "older", f.modified.Add(-time.Millisecond) })
	s.cluster.edit("a/00001", func(f *fakeFile) { f.modified = f.modified.Add(-time.Millisecond) })
	s.cluster.edit("a/00002", func(f *fakeFile) { f.etag, f.modified = "newer", f.modified.Add(time.Millisecond) })
	compared := s.restore(s.cluster, Restore{Snapshot: "s1"}, Shard{})
	same(t, "what it names", named(compared.Failed), []string{"a/00000", "a/00001"})

	selected := s.restore(s.cluster, Restore{Snapshot: "s1", Only: selection(t, "a/00000\na/00002")}, Shard{})
	same(t, "what --only names", named(selected.Failed), []string{"a/00000"})
}
