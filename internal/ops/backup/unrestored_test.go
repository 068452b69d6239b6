package backup

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	knownbug "baton.example/baton/internal/check/known"
)

// halfRestore leaves the bucket as a restore of the snapshot does that is cut short.
func (s *site) halfRestore(snapshot string) {
	delete(s.cluster.buckets, "a")
	s.restore(s.cluster, Restore{Snapshot: snapshot, NoFiles: true}, Shard{})
	s.cluster.save("a/00000", "a0")
}

func TestEveryBackupFailsWhileItLacksWhatHasYetToBeRestored(t *testing.T) {
	for name, damage := range map[string]func(*fakeStore){
		"the bucket was deleted": func(c *fakeStore) { delete(c.buckets, "a") },
		"files were deleted":     func(c *fakeStore) { c.remove("a/00003") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.fill("a", 5)
			want := s.cluster.files()
			s.create("whole")
			damage(s.cluster)
			s.create("damaged")
			s.halfRestore("whole")
			for i := range 3 {
				same(t, "the failures", named(s.create(fmt.Sprint("during", i)).Failed), []string{"a/"})
				_, err := s.prune(Prune{})
				fails(t, err, "was being restored")
			}
			must(t, s.restore(s.cluster, Restore{Snapshot: "whole"}, Shard{}).Failed.Err())
			must(t, s.create("after").Failed.Err())
			pruned, err := s.prune(Prune{})
			must(t, err)
			same(t, "kept", pruned.Kept, []string{"after"})
			same(t, "the snapshot", s.contents("after"), want)
		})
	}
}

func TestBackupsGoOnFromTheSnapshotThatIsBeingRestored(t *testing.T) {
	s := newSite(t)
	s.fill("a", 50)
	want := s.cluster.files()
	s.create("whole")
	s.halfRestore("whole")
	for shards := 1; shards <= 3; shards++ {
		name := fmt.Sprint("during", shards)
		for i := range shards {
			must(t, s.createShard(name, Shard{i, shards}, nil).Failed.Err())
		}
		same(t, "the snapshot", s.contents(name), want)
	}
	_, err := s.prune(Prune{}) // the restore can go on with no other snapshot
	fails(t, err, "was being restored")
	pruned, err := s.prune(Prune{AcceptLoss: true})
	must(t, err)
	same(t, "kept", pruned.Kept, []string{"during3"})
}

// Each letter is a snapshot: r meets a restore, f has a failure, b finds a break, and w is whole.
func TestARestoresSourceStaysUntilItsClusterHasAWholeSnapshot(t *testing.T) {
	for story, want := range map[string]bool{
		"wfb": false, "wr": true, "wrw": false, "wrf": true, "wrfw": false, "wrbw": true, "wrwb": false, "wbrw": false, "wrwr": true,
	} {
		var snapshots []*head
		for i, letter := range strings.Split(story, "") {
			kinds := map[string]Snapshot{"r": {Restoring: "a"}, "f": {Failed: 1}, "b": {Break: "this is another cluster"}}
			snapshots = append(snapshots, &head{Snapshot: kinds[letter], Number: i, Sources: []string{"source"}})
		}
		source := &head{Snapshot: Snapshot{Name: "source"}}
		same(t, "whether the source stays after "+story, restoreNeeding(snapshots, source) != nil, want)
	}
}

func TestAPruneAsksToFinishARestoreOnlyIfThatWouldHelp(t *testing.T) {
	met := &head{Snapshot: Snapshot{Restoring: "a"}}
	broken := &head{Snapshot: Snapshot{Break: "this is another cluster"}, Number: 1}
	const finish = "finish the restore"
	same(t, "the advice while it is open", strings.Contains(adviceAfter([]*head{met}, met), finish), true)
	same(t, "the advice after a break", strings.Contains(adviceAfter([]*head{met, broken}, met), finish), false)
}

// halfRestoredFromOld returns a site whose vault also has the snapshot "new".
func halfRestoredFromOld(t *testing.T) *site {
	s := newSite(t)
	s.fill("a", 5)
	s.create("old")
	s.create("new")
	s.halfRestore("old")
	return s
}

// endsRestore restores from the snapshot "new", which may fail, and reports whether the bucket then takes deletes.
func (s *site) endsRestore(order Restore) bool {
	order.Snapshot, order.Cluster = "new", s.cluster.client(nil)
	_, _ = s.vault(nil).Restore(s.t.Context(), order, s.options(Shard{}))
	return !s.cluster.restoring["a"]
}

func TestARestoreWhoseSnapshotHasBeenPrunedEndsAtTheOperatorsWord(t *testing.T) {
	s, word := halfRestoredFromOld(t), Restore{Bucket: "a", AcceptLoss: true}
	same(t, "ended while its snapshot is there", s.endsRestore(word), false)
	_, err := s.prune(Prune{})
	must(t, err)
	same(t, "ended without --accept-loss", s.endsRestore(Restore{Bucket: "a"}), false)
	same(t, "ended without --bucket", s.endsRestore(Restore{AcceptLoss: true}), false)
	word.Snapshot = "new"
	same(t, "the files that it names", len(named(s.restore(s.cluster, word, Shard{}).Failed)), 4)
	same(t, "still being restored", s.cluster.restoring["a"], false)
}

func TestARestoreOfVersionsWhoseSnapshotHasBeenPrunedCanBeEnded(t *testing.T) {
	s := halfRestoredFromOld(t)
	_, err := s.prune(Prune{})
	must(t, err)
	s.cluster.versioned = true
	var broken error
	if !s.endsRestore(Restore{Bucket: "a", AcceptLoss: true}) {
		broken = errors.New("the bucket keeps its mark")
	}
	knownbug.Bug(t, broken)
}

// A pruned snapshot leaves only its name in the vault.
func TestAnotherVaultsPrunedSnapshotEndsNoRestore(t *testing.T) {
	s := halfRestoredFromOld(t)
	_, err := s.prune(Prune{})
	must(t, err)
	s.cluster.snapshots["a"] = "old" + markSeparator + "another vault's plan"
	var broken error
	if s.endsRestore(Restore{Bucket: "a", AcceptLoss: true}) {
		broken = errors.New("a restore that could have gone on has ended")
	}
	knownbug.Bug(t, broken)
}
