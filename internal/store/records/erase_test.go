package records

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/check/remains"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
)

const testDeadline = 8 * time.Second

// eraseRig is a store on Pebble, whose raw files can be searched.
type eraseRig struct {
	*rig
	search  *remains.Search
	counter int
	live    map[string]record.Entry // by the label of the name
}

func startErasing(t *testing.T, seed uint64) *eraseRig {
	r := started(t, seed, func(r *rig) {
		r.pebble, r.deadline, r.tuning.SegmentSize = vfs.NewCrashableMem(), testDeadline, 16<<10
		// With frequent flushes Pebble would soon rewrite so small an index of its own accord.
		r.tuning.Checkpoint, r.tuning.Reserve = time.Hour, 256<<10
	})
	return &eraseRig{rig: r, search: remains.New(seed), live: map[string]record.Entry{}}
}

// next returns a new version of the file with a label, and takes it to be live.
func (r *eraseRig) next(label string, size int) record.Entry {
	k := r.live[label].Key
	if k.Name == "" {
		k = record.Key{Bucket: record.BucketID(1 + r.world.IntN(3)), Name: r.search.Name(label)}
	}
	r.counter++
	e := inlineEntry(k, ballot(r.counter), size)
	e.Record.Inline = r.search.Content(bodyLabel(&e), size)
	r.live[label] = e
	return e
}

func bodyLabel(e *record.Entry) string { return fmt.Sprint("body ", e.Record.Ballot.Counter) }

func (r *eraseRig) delete(label string) {
	k := r.live[label].Key
	delete(r.live, label)
	r.counter++
	r.commit(tombstone(k, ballot(r.counter)))
	r.must(r.Forget(k, 2))
	r.must(r.wait(r.Submit(Batch{})))
}

// found returns the file in which each label is found.
func (r *eraseRig) found() map[string]string {
	found := map[string]string{}
	look := func(name string, file interface {
		io.ReaderAt
		io.Closer
	}, err error) {
		if errors.Is(err, fs.ErrNotExist) {
			return
		}
		r.must(err)
		raw := make([]byte, 1<<20)
		n, _ := file.ReadAt(raw, 0) // it reaches the end
		for _, label := range r.search.In(raw[:n]) {
			found[label] = name
		}
		r.must(file.Close())
	}
	segments, err := r.disk.List()
	r.must(err)
	for _, name := range segments {
		file, err := r.disk.Open(name)
		look(name, file, err)
	}
	tables, err := r.pebble.List("")
	r.must(err)
	for _, name := range tables {
		file, err := r.pebble.Open(name)
		look(name, file, err)
	}
	return found
}

// leftovers returns what the files hold besides the live files, which they must hold.
func (r *eraseRig) leftovers() map[string]string {
	r.t.Helper()
	found := r.found()
	for label, e := range r.live {
		if found[bodyLabel(&e)] == "" || found[label] == "" {
			r.t.Fatalf("the search misses %s, which is live", label)
		}
		delete(found, label)
		delete(found, bodyLabel(&e))
	}
	return found
}

func (r *eraseRig) expectErased() {
	r.t.Helper()
	r.idle(testDeadline)
	// Pebble unlinks its old tables in real time, on a thread of its own. The store's clock stands still meanwhile.
	for giveUp := time.Now().Add(10 * time.Second); len(r.leftovers()) > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			r.t.Fatalf("not erased: %v", r.leftovers())
		}
	}
	for label, want := range r.live {
		got, err := r.Get(want.Key, true)
		if err != nil || !slices.Equal(got.Record.Inline, want.Record.Inline) {
			r.t.Fatalf("%s has lost its body: %v", label, err)
		}
	}
	r.must(audit(r.Store))
	if r.EraseIsLate() {
		r.t.Error("erasing is said to be late")
	}
}

func TestWhatIsDroppedLeavesTheFiles(t *testing.T) {
	eachSeed(t, 6, func(t *testing.T, seed uint64) {
		r := startErasing(t, seed)
		for range 8 {
			// The first rounds leave swept segments, and later ones delete a few files from those.
			for range max(world.Pick(r.world, 1, 1, 40), 100-r.counter) {
				r.step()
			}
			if r.world.Chance(0.4) {
				r.idle(r.world.UpTo(testDeadline))
				r.kill()
				r.mem.PowerLoss()
				r.must(r.boot())
			}
			r.expectErased()
		}
	})
}

func (r *eraseRig) step() {
	w := r.world
	fresh := func() string { return fmt.Sprint("name ", r.counter) }
	size := func() int { return 8 + w.IntN(3000) }
	if len(r.live) < 30 {
		r.commit(r.next(fresh(), size()))
		return
	}
	label := world.Pick(w, slices.Sorted(maps.Keys(r.live))...)
	switch w.IntN(20) {
	case 0, 1, 2:
		r.delete(label)
	case 3, 4:
		r.commit(r.next(label, size()))
	case 5: // a write that arrives after the one that replaced it
		late := r.next(label, size())
		r.commit(r.next(label, size()))
		r.idle(testDeadline)
		r.commit(late)
	case 6: // a commit that a promise refuses
		kept := r.live[label]
		refused := r.next(label, size())
		r.live[label] = kept
		r.counter++
		r.must(r.wait(r.Submit(Batch{Merge: []record.Entry{{Key: kept.Key, Promise: ballot(r.counter)}}, Commit: &refused})))
	case 7, 8, 9:
		r.must(r.wait(r.Submit(Batch{Merge: []record.Entry{r.next(fresh(), size()), r.next(fresh(), size())}})))
	case 10:
		span := record.Span{Bucket: r.live[label].Key.Bucket, To: 1 << 62}
		maps.DeleteFunc(r.live, func(_ string, e record.Entry) bool { return span.Has(e.Key) })
		r.must(r.wait(r.Submit(Batch{RangeDeletes: []record.Span{span}})))
	case 11:
		r.idle(w.UpTo(testDeadline / 2))
	default:
		r.commit(r.next(fresh(), size()))
	}
}

func (r *eraseRig) fill(files int) {
	for i := range files {
		r.commit(r.next(fmt.Sprint("name ", i), 2000))
		r.idle(100 * time.Millisecond) // or one segment would take them all
	}
}

// syncsIn counts the syncs of the segments while the store idles.
func (r *eraseRig) syncsIn(span time.Duration) (syncs int) {
	r.mem.OnSync(func() { syncs++ })
	defer r.mem.OnSync(nil)
	r.idle(span)
	return syncs
}

func TestErasingCostsInProportionToWhatWasDeleted(t *testing.T) {
	r := startErasing(t, 1)
	r.fill(400)
	r.idle(time.Second)
	if n := r.syncsIn(10 * testDeadline); n > 0 {
		t.Errorf("%d syncs, though nothing was deleted", n)
	}
	r.delete("name 0")
	r.expectErased()

	before, segments := r.found(), r.segments.Len()
	r.delete("name 200")
	if len(r.leftovers()) != 2 {
		t.Fatalf("before the deadline the search finds %v", r.leftovers())
	}
	if n := r.syncsIn(testDeadline); n > segments/2 {
		t.Errorf("%d syncs for one delete, in %d segments", n, segments)
	}
	r.expectErased()
	after, moved := r.found(), 0
	for _, e := range r.live {
		if before[bodyLabel(&e)] != after[bodyLabel(&e)] {
			moved++
		}
	}
	if moved > 0 {
		t.Errorf("%d live bodies were written again", moved)
	}
	if n := r.syncsIn(10 * testDeadline); n > 0 {
		t.Errorf("%d syncs after everything was erased", n)
	}
}

// A pass leaves the end of the change log, and may have passed a body before it dies. Another pass must follow.
func TestWhatIsDroppedAroundAPassIsErasedByTheNext(t *testing.T) {
	r := startErasing(t, 1)
	r.fill(100)
	r.delete("name 0")
	r.idle(testDeadline/2 - 100*time.Millisecond)
	r.delete("name 1")
	// Each sweep ends with a sync, and at each sync one more file is deleted.
	next := 2
	r.mem.OnSync(func() {
		label := fmt.Sprint("name ", next)
		if next < 100 {
			r.counter++
			e := tombstone(r.live[label].Key, ballot(r.counter))
			r.Submit(Batch{Commit: &e})
			r.must(r.Forget(e.Key, 2))
			delete(r.live, label)
			next += 3
		}
	})
	r.idle(time.Second)
	r.mem.OnSync(nil)
	r.expectErased()
}

func TestTheScrubbersCursorKeepsNoDeletedName(t *testing.T) {
	r := startErasing(t, 1)
	r.fill(3)
	r.idle(scrubDelay) // its first pass is over
	cursor := entries.key(r.live["name 1"].Key)
	r.must(r.update(func(t *txn) { t.setScrubCursor(cursor) }))
	r.delete("name 1")
	r.expectErased()
	r.must(r.update(func(t *txn) { t.setScrubCursor(cursor) }))
	r.must(r.do(r.checkpoint))
	r.expectErased()
}

func TestAStoreOfFormat1ErasesWhatItHadDropped(t *testing.T) {
	r := startErasing(t, 1)
	r.SetEraseDeadline(0)
	r.fill(20)
	r.delete("name 7")
	r.must(r.update(func(*txn) { r.state.FirstDrop, r.state.LastDrop, r.state.NotesDrops = 0, 0, false }))
	r.must(r.do(r.checkpoint))
	r.must(r.boot())
	r.expectErased()
}

func TestAFullDiskErasesWhatItCanAndSaysThatItIsLate(t *testing.T) {
	r := startErasing(t, 1)
	r.fill(50)
	r.must(r.wait(r.Submit(Batch{Merge: []record.Entry{r.next("shares a frame", 9000), r.next("with this", 9000)}})))
	r.delete("name 7")
	r.delete("shares a frame")
	// With a ballast or holes, the store would make the room.
	r.must(r.disk.Remove(ballastName))
	r.mem.ForbidHoles()
	r.mem.SetCapacity(r.diskUse() + r.tuning.SegmentSize)
	r.idle(2 * testDeadline)
	if left := r.leftovers(); left["name 7"] != "" || left["shares a frame"] == "" || !r.EraseIsLate() {
		t.Errorf("late is %v, and left are %v", r.EraseIsLate(), left)
	}
	r.mem.SetCapacity(1 << 30)
	r.expectErased()
}

func TestANoteThatStaysMakesErasingLate(t *testing.T) {
	r := startErasing(t, 1)
	note := Note{NoteID{Written: r.Clock()}, record.Note{Key: record.Key{Bucket: 1, Name: r.search.Name("noted")}}}
	r.must(r.UpdateNotes(nil, []Note{note}))
	r.idle(2 * testDeadline)
	if !r.EraseIsLate() || r.found()["noted"] == "" {
		t.Errorf("late is %v, and the files hold %v", r.EraseIsLate(), r.found())
	}
	r.must(r.UpdateNotes([]NoteID{note.ID}, nil))
	r.expectErased()
}

// The eraser changes segments in place, which must never cost an acknowledged write.
func TestCrashAtEverySyncWhileErasing(t *testing.T) {
	eachSeed(t, 12, func(t *testing.T, seed uint64) {
		r := newRig(t, seed)
		r.deadline = world.Pick(r.world, 20*time.Millisecond, time.Second)
		runCrashes(r, 200)
	})
}

// A crash can come between the end of a pass and Pebble's unlinking of the tables that the pass has rewritten.
func TestATableThatACrashHasLeftIsErased(t *testing.T) {
	r := startErasing(t, 1)
	r.kill()
	table, err := r.pebble.Create("000001.sst", vfs.WriteCategoryUnspecified)
	r.must(err)
	_, err = table.Write(r.search.Content("a deleted file", 100))
	r.must(errors.Join(err, table.Close()))
	r.must(r.boot())
	r.idle(testDeadline)
	for giveUp := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if _, err := r.pebble.Stat("000001.sst"); err != nil {
			return
		} else if time.Now().After(giveUp) {
			t.Fatal("the table is still there")
		}
	}
}
