package backup

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func TestWhichSnapshotsHaveExpired(t *testing.T) {
	for name, c := range map[string]struct {
		ended     []int64
		now, keep int64
		want      string
	}{
		"none":                          {nil, 100, 0, ""},
		"the newest stays":              {[]int64{1}, 100, 0, ""},
		"nothing is kept":               {[]int64{1, 2, 3}, 100, 0, "01"},
		"the newest at the span's edge": {[]int64{10, 20, 95, 100}, 100, 10, "0"},
		"a job that has stopped":        {[]int64{10, 20, 30}, 1000, 15, ""},
		"a snapshot from the future":    {[]int64{90, 95, 9000}, 100, 10, ""},
		"a clock that was behind":       {[]int64{95, 1, 100}, 100, 10, ""},
	} {
		var snapshots []*head
		for i, ended := range c.ended {
			snapshots = append(snapshots, &head{Snapshot: Snapshot{Name: fmt.Sprint(i), Ended: time.Unix(ended, 0)}})
		}
		var got string
		for _, h := range expired(snapshots, time.Unix(c.now, 0), time.Duration(c.keep)*time.Second) {
			got += h.Name
		}
		same(t, "expired, with "+name, got, c.want)
	}
}

func TestAPruneThatIsCutShortAnywhereIsEndedByTheNext(t *testing.T) {
	whole := newSite(t)
	whole.fill("a", 3)
	whole.fill("deleted.bucket", 2)
	whole.create("s1")
	whole.cluster.save("a/00000", "for the abandoned run")
	whole.createShard("abandoned", Shard{0, 2}, nil)
	whole.cluster.save("a/00000", "changed")
	whole.cluster.remove("a/00001")
	delete(whole.cluster.buckets, "deleted.bucket")
	whole.create("s2")
	order := Prune{Abandon: []string{"abandoned"}}
	for cut, ended := int64(0), false; !ended; cut++ {
		s := whole.clone(t)
		ctx, kill := context.WithCancel(t.Context())
		var calls atomic.Int64
		_, err := s.vault(func(*http.Request) error {
			if calls.Add(1) > cut {
				kill()
			}
			return ctx.Err()
		}).Prune(ctx, order, s.options(Shard{}))
		kill()
		ended = err == nil
		for i := range 2 {
			_, err = s.vault(nil).Prune(t.Context(), order, s.options(Shard{i, 2}))
			must(t, err)
		}
		same(t, "the snapshot", s.contents("s2"), s.cluster.files())
		// Two chunks, a segment, an index, a plan, an export, a receipt, a head, and two marks of removal.
		same(t, fmt.Sprint("objects among ", s.objects("")), len(s.objects("")), 10)
	}
}

func TestAnUnfinishedRunKeepsItsBaseHoweverOld(t *testing.T) {
	s := newSite(t)
	s.fill("a", 20)
	want := s.cluster.files()
	s.create("base")
	s.createShard("slow", Shard{0, 2}, nil)
	wiped := *s
	wiped.cluster = newFakeStore(1)
	wiped.create("wiped")
	pruned, err := s.prune(Prune{})
	must(t, err)
	same(t, "kept", pruned.Kept, []string{"base", "wiped"})
	s.createShard("slow", Shard{1, 2}, nil)
	same(t, "the snapshot", s.contents("slow"), want)
	_, err = s.prune(Prune{Abandon: []string{"slow"}})
	fails(t, err, "no unfinished run")
}

func TestPruneStopsAtABreak(t *testing.T) {
	for want, breakIt := range map[string]func(*fakeStore){
		"another cluster": func(c *fakeStore) { c.id++ },
		"salvaged":        func(c *fakeStore) { c.salvages = "7" },
	} {
		for _, inMidRun := range []bool{false, true} {
			s := newSite(t)
			s.fill("a", 1)
			s.create("s1")
			s.create("s2")
			s.cluster.remove("a/00000")
			if !inMidRun {
				breakIt(s.cluster)
			}
			s.createShard("s3", Shard{}, func(r *http.Request) error {
				if inMidRun && r.URL.Query().Has("list-type") {
					breakIt(s.cluster)
				}
				return nil
			})
			same(t, "the break in the run after", s.create("s4").Break, "")
			pruned, err := s.prune(Prune{})
			fails(t, err, want)
			same(t, "kept", pruned.Kept, []string{"s2", "s3", "s4"})
			same(t, "the lost file", s.contents("s2"), map[string]string{"a/00000": "a0"})
			pruned, err = s.prune(Prune{AcceptLoss: true})
			must(t, err)
			same(t, "kept", pruned.Kept, []string{"s4"})
		}
	}
}

func TestPruneDeletesNothingOfABucketWhoseListsItCannotRead(t *testing.T) {
	s := newSite(t)
	s.fill("a", 2)
	s.create("s1")
	s.cluster.remove("a/00000")
	s.create("s2")
	for _, path := range s.objects(listsFolder + "a/s2/") {
		s.store.remove(path)
	}
	pruned, err := s.prune(Prune{})
	must(t, err)
	same(t, "chunks", len(s.objects(dataFolder)), 2)
	same(t, "the failures", named(pruned.Failed), []string{"a/"})
}
