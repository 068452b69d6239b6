package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/ops/remote"
)

func TestOtherBytesOfTheSameSecondAreOlderOnlyIfThatHadEnded(t *testing.T) {
	present := remote.Listed{Look: remote.Look{ETag: "other", Modified: 7}, Changed: 7e9}
	same(t, "a ripe entry is later", (&entry{ETag: "a", Modified: 7}).isLaterThan(present), true)
	same(t, "an unripe one is", (&entry{ETag: "a", Modified: 7, Unripe: true}).isLaterThan(present), false)
	same(t, "a version is", (&entry{ETag: "a", Modified: 7, Version: "v"}).isLaterThan(present), false)
}

func TestASaveOnAWholeHistoryLeavesNothingToRestore(t *testing.T) {
	etag := func(digit rune) string { return strings.Repeat(string(digit), 32) }
	e := entryOf([]entry{{ETag: etag('1')}, {ETag: etag('2')}})
	for has, lacks := range map[string]bool{"12a": false, "12ab": false, "1a": true, "2a": true, "1a2": true, "12a1": true} {
		var l listed
		for _, digit := range has {
			l.versions = slices.Insert(l.versions, 0, remote.Version{ID: string(digit), ETag: etag(digit)})
			l.versions[0].XMLName.Local = "Version"
		}
		l.Look = l.versions[0].Look()
		same(t, has+" lacks some", l.lacksSomeOf(e), lacks)
	}
}

func TestAComparisonNamesAnOldVersionThatHasLostItsTags(t *testing.T) {
	s, etag := newSite(t), strings.Repeat("a", 32)
	e := entryOf([]entry{
		{Key: "k", Version: "old", ETag: etag, Modified: 1, Tags: "hold", Changed: 5},
		{Key: "k", Version: "new", ETag: etag, Modified: 2, Changed: 2},
	})
	for name, test := range map[string]struct {
		tags    string
		changed int64
		named   int
	}{"lost": {"", 1, 1}, "kept": {"hold", 5, 0}, "removed since": {"", 6, 0}} {
		present := listed{versions: []remote.Version{
			{ID: "new", ETag: etag, LastModified: time.Unix(2, 0), BatonChanged: 2},
			{ID: "old", ETag: etag, LastModified: time.Unix(1, 0), BatonTags: test.tags, BatonChanged: test.changed},
		}}
		for i := range present.versions {
			present.versions[i].XMLName.Local = "Version"
		}
		present.Look = present.versions[0].Look()
		tally, err := s.vault(nil).run(t.Context(), s.options(Shard{}), func(ctx context.Context, j *job) error {
			(&filling{restoration: &restoration{job: j, snapshot: &contents{head: new(head)}}}).compare(ctx, e, present)
			return nil
		})
		must(t, err)
		same(t, "the failures if the tags were "+name, len(tally.Failed), test.named)
	}
}

func TestAComparisonWithAnOldSnapshotNamesLostTags(t *testing.T) {
	s, etag, taken := newSite(t), strings.Repeat("a", 32), time.Unix(10_000, 0)
	e := &entry{Key: "k", ETag: etag, Modified: 1, Tags: "hold"}
	for name, test := range map[string]struct {
		tags    string
		changed time.Time
		named   int
	}{
		"never set": {"", time.Unix(1, 5), 1}, "set earlier": {"draft", time.Unix(50, 0), 1},
		"kept": {"hold", time.Unix(60, 0), 0}, "changed since": {"", taken.Add(time.Second), 0},
	} {
		var present listed
		present.Look, present.Changed = remote.Look{ETag: etag, Modified: 1, Tags: test.tags}, test.changed.UnixNano()
		tally, err := s.vault(nil).run(t.Context(), s.options(Shard{}), func(ctx context.Context, j *job) error {
			r := &restoration{job: j, snapshot: &contents{head: &head{Snapshot: Snapshot{Name: "old", Time: taken}}}}
			(&filling{restoration: r, state: remote.RestoreState{Snapshot: "another"}}).compare(ctx, e, present)
			return nil
		})
		must(t, err)
		same(t, "the failures if the tags were "+name, len(tally.Failed), test.named)
	}
}

func TestAComparisonNamesAHistoryThatWasRestoredTwice(t *testing.T) {
	s, etag := newSite(t), func(digit rune) string { return strings.Repeat(string(digit), 32) }
	e := entryOf([]entry{{Key: "k", Version: "first", ETag: etag('1')}, {Key: "k", Version: "second", ETag: etag('2')}})
	snapshot := &contents{head: &head{Snapshot: Snapshot{Name: "old"}}, planID: "plan"}
	for _, test := range []struct {
		history, mark string
		named         int
	}{{"1212", "old", 1}, {"121", "old", 1}, {"12", "old", 0}, {"1223", "old", 0}, {"1212", snapshot.mark(), 0}} {
		var present listed
		for i, digit := range test.history {
			version := remote.Version{ID: fmt.Sprint(i), ETag: etag(digit), LastModified: time.Unix(100, 0)}
			version.XMLName.Local = "Version"
			present.versions = slices.Insert(present.versions, 0, version)
		}
		present.Look = present.versions[0].Look()
		tally, err := s.vault(nil).run(t.Context(), s.options(Shard{}), func(ctx context.Context, j *job) error {
			r := &restoration{job: j, snapshot: snapshot}
			(&filling{restoration: r, state: remote.RestoreState{Snapshot: test.mark}}).compare(ctx, e, present)
			return nil
		})
		must(t, err)
		same(t, "the failures for "+test.history+" under the mark "+test.mark, len(tally.Failed), test.named)
	}
}
