package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

func TestEachSnapshotKeepsItsOwnStateAndCopiesOnlyWhatHasChanged(t *testing.T) {
	s := newSite(t)
	s.fill("a", 300)
	s.cluster.save("b.versions/empty", "")
	s.cluster.save("b.versions/large", strings.Repeat("x", chunkBytes)+"tail")
	first := s.cluster.files()
	same(t, "copied at first", s.create("s1").Copied, 302)

	s.cluster.remove("a/00007")
	s.cluster.save("a/00008", "changed")
	s.cluster.save("b.versions/large", strings.Repeat("x", chunkBytes)+"other tail")
	var reads atomic.Int64
	s.createShard("s2", Shard{}, func(r *http.Request) error {
		if isOfFile(r) {
			reads.Add(1)
		}
		return nil
	})
	same(t, "files read", reads.Load(), 2)
	same(t, "chunks in the vault", len(s.objects(dataFolder)), 302+2)
	same(t, "the first snapshot", s.contents("s1"), first)
	same(t, "the second snapshot", s.contents("s2"), s.cluster.files())

	s.create("s3")
	lists := len(s.objects(listsFolder))
	s.create("s4")
	same(t, "lists after a run with no change", len(s.objects(listsFolder)), lists)
}

func TestAChangeOfHeadersWithinAFilesSecondIsCopiedByTheNextRun(t *testing.T) {
	s, next := newSite(t), newFakeStore(3)
	for i, title := range []string{"draft", "latin-1: \xe9 & = %"} {
		header := http.Header{"Content-Disposition": {title}, "Content-Type": {"image/png"}}
		s.cluster.edit("a/k", func(f *fakeFile) { *f = s.cluster.fileOf("same", header) })
		same(t, "copied", s.create(fmt.Sprint("s", i)).Copied, 1)
	}
	s.restore(next, Restore{Snapshot: "s1"}, Shard{})
	same(t, "the headers", next.buckets["a"]["k"].header, s.cluster.buckets["a"]["k"].header)
	same(t, "chunks in the vault", len(s.objects(dataFolder)), 1)
}

func TestAFileIsCopiedAsItsOneDownloadFindsIt(t *testing.T) {
	s := newSite(t)
	s.fill("a", 10)
	var reads atomic.Int64
	created := s.createShard("s1", Shard{}, func(r *http.Request) error {
		if isOfFile(r) {
			s.cluster.save(r.URL.Path[1:], fmt.Sprint("autosave ", reads.Add(1)))
			s.cluster.remove("a/00003")
		}
		return nil
	})
	same(t, "reads", reads.Load(), 10)
	must(t, created.Failed.Err())
	same(t, "the snapshot", s.contents("s1"), s.cluster.files())
}

func TestABucketThatIsDeletedDuringABackupIsNoFailure(t *testing.T) {
	for name, isTime := range map[string]func(*http.Request) bool{
		"its first page": func(r *http.Request) bool { return r.URL.Query().Has("list-type") },
		"a later page":   func(r *http.Request) bool { return r.URL.Query().Has("continuation-token") },
		"a download":     isOfFile,
	} {
		t.Run("before "+name, func(t *testing.T) {
			s := newSite(t)
			s.fill("designs", 3)
			left := s.cluster.files()
			s.fill("brief", 150)
			all := s.cluster.files()
			s.create("s1")
			s.cluster.save("brief/00000", "changed")
			created := s.createShard("s2", Shard{}, func(r *http.Request) error {
				if strings.HasPrefix(r.URL.Path, "/brief") && isTime(r) {
					s.cluster.mu.Lock()
					defer s.cluster.mu.Unlock()
					delete(s.cluster.buckets, "brief")
				}
				return nil
			})
			same(t, "the cluster", s.cluster.files(), left)
			must(t, created.Failed.Err())
			same(t, "complete", created.Complete, true)
			// The bucket was there for part of the run, so the snapshot may have some of its files.
			others := s.contents("s2")
			maps.DeleteFunc(others, func(path, _ string) bool { return strings.HasPrefix(path, "brief/") })
			same(t, "the other bucket", others, left)
			same(t, "the snapshot before", s.contents("s1"), all)
		})
	}
}

func TestWhatCannotBeReadIsNamedAndKeepsItsEarlierEntry(t *testing.T) {
	s := newSite(t)
	s.fill("a", 3)
	s.fill("b", 250)
	want := s.cluster.files()
	for i := range 3 {
		s.createShard("s1", Shard{i, 3}, nil)
	}
	s.cluster.save("a/00000", "lost")
	s.cluster.edit("a/00000", func(f *fakeFile) { f.lost = true })
	s.cluster.save("a/00001", "sound")
	s.cluster.edit("a/00001", func(f *fakeFile) { f.body = "wrong" })
	s.cluster.save("a/00002", strings.Repeat("x", chunkBytes+1))
	s.cluster.edit("a/00002", func(f *fakeFile) { f.body = "y" + f.body[1:] })
	created := s.createShard("s2", Shard{}, func(r *http.Request) error {
		if r.URL.Query().Has("continuation-token") {
			return &remote.Error{Status: http.StatusServiceUnavailable}
		}
		return nil
	})
	same(t, "the failures", named(created.Failed), []string{"a/00000", "a/00001", "a/00002", "b/"})
	_, err := s.prune(Prune{})
	must(t, err)
	same(t, "the snapshot", s.contents("s2"), want)
}

func TestTheMetricIsOfTheLastSnapshotWithNoFailure(t *testing.T) {
	s, file := newSite(t), filepath.Join(t.TempDir(), "backup.prom")
	s.create("good")
	s.cluster.edit("a/k", func(f *fakeFile) { f.lost = true })
	s.create("failed")
	s.createShard("unfinished", Shard{0, 2}, nil)
	list, err := s.vault(nil).List(t.Context())
	must(t, errors.Join(err, s.vault(nil).WriteMetrics(file, list)))
	text, err := os.ReadFile(file)
	must(t, err)
	lastGood := fmt.Sprintf("timestamp_seconds{vault=\"vault\"} %d\n", list[0].Time.Unix())
	if !strings.Contains(string(text), lastGood) || !strings.Contains(string(text), "runs{vault=\"vault\"} 1\n") {
		t.Errorf("for %+v the metrics are\n%s", list, text)
	}
}

func TestARunThatIsCutShortAnywhereResumes(t *testing.T) {
	whole := newSite(t)
	whole.fill("a", 150)
	for cut, ended := int64(0), false; !ended; cut++ {
		s := whole.clone(t)
		ctx, kill := context.WithCancel(t.Context())
		var calls atomic.Int64
		_, err := s.vault(func(*http.Request) error {
			if calls.Add(1) > cut {
				kill()
			}
			return ctx.Err()
		}).Create(ctx, Create{Cluster: s.cluster.client(nil)}, s.options(Shard{}))
		kill()
		ended = err == nil
		var listed int64
		for _, path := range s.objects(listsFolder) {
			entries, _ := load[[]entry](t.Context(), s.vault(nil), object{Name: path[len("vault/"):]})
			if entries[0].Key != "" {
				listed += int64(len(entries))
			}
		}
		s.cluster.save("a/00000", "saved since")
		s.cluster.save("newer/k", "in a bucket that the plan lacks")
		created := s.create("")
		if most := 150 - listed + 2; created.Copied > most {
			t.Fatalf("cut after %d calls: %d files were copied, though only %d were left", cut, created.Copied, most)
		}
		same(t, "the snapshot", s.contents(created.Snapshot), s.cluster.files())
		pruned, err := s.prune(Prune{})
		must(t, err)
		same(t, "unfinished runs", pruned.Unfinished, []string{})
	}
}

func TestShardsShareUnequalBucketsEvenlyInAnyOrder(t *testing.T) {
	s := newSite(t)
	s.fill("giant", 3000)
	for i := range 10 {
		s.fill(fmt.Sprint("small", i), i)
	}
	s.cluster.buckets["empty"] = map[string]fakeFile{}
	for _, i := range []int{2, 0, 3, 1} {
		created := s.createShard("s1", Shard{i, 4}, nil)
		same(t, "whether the snapshot is complete", created.Complete, i == 1)
		if created.Files < 600 || created.Files > 900 {
			t.Errorf("shard %d has %d of 3045 files", i, created.Files)
		}
	}
	s.cluster.save("giant/new", "new")
	var copied int64
	for i := range 7 {
		copied += s.createShard("s2", Shard{i, 7}, nil).Copied
	}
	same(t, "copied with another number of shards", copied, 1)

	next := newFakeStore(3)
	for _, i := range []int{4, 1, 0, 3, 2} {
		restored := s.restore(next, Restore{Snapshot: "s1"}, Shard{i, 5})
		same(t, "whether the giant refuses deletes", next.restoring["giant"], i != 2)
		same(t, "whether the teams may come", restored.Ready, i == 2)
	}
	next.save("giant/new", "new")
	same(t, "the restored files", next.files(), s.cluster.files())
	same(t, "the restored buckets", len(next.buckets), len(s.cluster.buckets))
	same(t, "the second snapshot", s.contents("s2"), s.cluster.files())
}

func TestDamageToAnyObjectIsFoundAndTheNextRunMendsIt(t *testing.T) {
	whole := newSite(t)
	whole.fill("a", 3)
	whole.create("s1")
	for _, folder := range []string{dataFolder, listsFolder, endsFolder, exportsFolder} {
		for _, path := range whole.objects(folder) {
			for _, missing := range []bool{false, true} {
				s := whole.clone(t)
				s.store.edit(path, func(f *fakeFile) { f.body = f.body[:len(f.body)-1] + "??" })
				if missing {
					s.store.remove(path)
				}
				order := Create{Cluster: s.cluster.client(nil), Name: "s2", Again: map[api.File]bool{}}
				verified, err := s.vault(nil).Verify(t.Context(), "s1", Options{})
				if err == nil && len(verified.Failed) > 0 {
					err, order.Again[verified.Failed[0].File] = verified.Failed.Err(), true
				}
				fails(t, err, strings.TrimPrefix(path, "vault/"))
				_, err = s.vault(nil).Create(t.Context(), order, Options{})
				must(t, err)
				same(t, "the next snapshot", s.contents("s2"), s.cluster.files())
			}
		}
	}
}

func TestCreateRefuses(t *testing.T) {
	s := newSite(t)
	s.create("done")
	s.createShard("halves", Shard{0, 2}, nil)
	s.createShard("abandoned", Shard{0, 2}, nil)
	_, err := s.prune(Prune{Abandon: []string{"abandoned"}})
	must(t, err)
	for name, want := range map[string]string{
		"done": "complete already", "halves": "began with 2 shards", "abandoned": "cannot be used again",
		"": "needs --snapshot", "a/b": "letters, digits",
	} {
		order := Create{Cluster: s.cluster.client(nil), Name: name}
		_, err := s.vault(nil).Create(t.Context(), order, s.options(Shard{1, 3}))
		fails(t, err, want)
	}
	_, err = s.vault(nil).Create(t.Context(), Create{Cluster: s.store.client(nil)}, Options{})
	fails(t, err, "would be lost with it")
	hiding := s.vault(func(r *http.Request) error {
		r.URL.RawQuery = strings.Replace(r.URL.RawQuery, "prefix=ends", "prefix=nothing", 1)
		return nil
	})
	_, err = hiding.Create(t.Context(), Create{Cluster: s.cluster.client(nil), Name: "hidden"}, Options{})
	fails(t, err, "does not list")
}

func TestABackupDuringARestoreKeepsWhatHasYetToCome(t *testing.T) {
	s := newSite(t)
	s.fill("a", 5)
	s.create("whole")
	for _, path := range []string{"a/00000", "a/00002", "a/00004"} {
		s.cluster.remove(path)
	}
	s.cluster.restoring["a"], s.cluster.snapshots["a"] = true, "whole"
	s.cluster.save("a/00001", "saved since")
	s.cluster.save("a/00002x", "new")
	s.fill("foreign", 1)
	s.cluster.restoring["foreign"] = true
	same(t, "the failures", named(s.create("during").Failed), []string{"foreign/"})
	same(t, "the snapshot", s.contents("during"), map[string]string{
		"a/00000": "a0", "a/00001": "saved since", "a/00002": "a2", "a/00002x": "new", "a/00003": "a3", "a/00004": "a4",
		"foreign/00000": "foreign0",
	})
}

func TestABackupDuringARestoreHasTheSavesThatItsBaseLacks(t *testing.T) {
	etag := func(digit rune) string { return strings.Repeat(string(digit), 32) }
	e := entryOf([]entry{{Key: "k", Version: "first", ETag: etag('1')}, {Key: "k", Version: "second", ETag: etag('2')}})
	for history, keepsBase := range map[string]bool{"1": true, "12": false, "3": false, "13": false, "23": false} {
		var present listed
		for i, digit := range history {
			version := remote.Version{ID: fmt.Sprint(i), ETag: etag(digit)}
			version.XMLName.Local = "Version"
			present.versions = slices.Insert(present.versions, 0, version)
		}
		present.Look = present.versions[0].Look()
		same(t, "whether the base stands in for "+history, present.awaitsRestOf(e), keepsBase)
		present.versions = nil
		same(t, "whether it stands in for a file without versions", present.awaitsRestOf(e), false)
	}
}
