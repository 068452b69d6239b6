package records

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/store/disk"
)

func (r *rig) fillUp(size int) (files []file) {
	for {
		f := file{len(files), 1, size}
		err := r.put(f)
		if errors.Is(err, ErrFull) {
			return files
		}
		r.must(err)
		files = append(files, f)
	}
}

// A delete marker writes again the body that it hides. Here that leaves under 5% of garbage in every segment.
func TestThinGarbageGivesWayToEssentialBatches(t *testing.T) {
	for _, size := range []int{4000, 9000} {
		r := started(t, 1, func(r *rig) {
			r.tuning.SegmentSize, r.tuning.Reserve = int64(32*size), int64(128*size)
			r.mem.SetCapacity(int64(9000 * size))
		})
		files := r.fillUp(size)
		for i := 0; i < len(files); i += 36 {
			files[i].version++
			r.must(r.do(func() error {
				r.AwaitEssentialRoom()
				return r.Submit(Batch{Commit: new(files[i].inline()), Essential: true}).Wait()
			}))
		}
		r.mem.PowerLoss()
		r.must(r.boot())
		for _, f := range files {
			r.must(f.check(r.Store))
		}
	}
}

func TestEssentialBatchesLeaveRoomToMoveASegment(t *testing.T) {
	r := started(t, 1, func(r *rig) {
		r.tuning.SegmentSize, r.tuning.Reserve = 16<<10, 256<<10
		r.mem.SetCapacity(1 << 20)
	})
	files := r.fillUp(1000)
	var err error
	for n := len(files); err == nil; n++ {
		err = r.wait(r.Submit(Batch{Commit: new(file{n, 1, 1000}.inline()), Essential: true}))
	}
	if left := 1<<20 - r.diskUse() + r.space.findBallast(); !errors.Is(err, ErrFull) || left < r.tuning.Reserve/4 {
		t.Fatalf("the batches end with %v, and leave %d bytes", err, left)
	}
	for i := 0; i < len(files); i += 2 {
		r.must(r.delete(files[i]))
	}
	r.idle(10 * time.Second)
	r.must(r.put(file{-1, 1, 1000}))
}

func TestAStoreWithNoRoomAtAllMakesSomeToStart(t *testing.T) {
	r := started(t, 1, func(r *rig) {
		r.key, r.pebble = testKey(), vfs.NewCrashableMem()
		r.tuning.SegmentSize, r.tuning.Reserve, r.tuning.Checkpoint = 512<<10, 2<<20, time.Hour
	})
	files := r.fill(400, 16000)
	r.must(r.do(r.checkpoint))
	for i := 0; i < len(files); i += 24 { // only the journal knows of these
		files[i].version++
		r.must(r.put(files[i]))
	}
	r.must(r.disk.Remove(ballastName))
	r.mem.SetCapacity(r.space.logBytes.Load())
	r.kill()

	p := r.world.NewProcess("start")
	mounted, _ := r.mem.Mount(p)
	log := slog.New(slog.DiscardHandler)
	index, err := disk.OpenDraft(disk.Encrypting(r.pebble, r.key), "", log)
	r.must(err)
	r.process = p
	r.must(r.do(func() error {
		return makeRoomToStart(Options{Runtime: p, Disk: mounted, Index: index, Log: log, Tuning: r.tuning, Key: r.key})
	}))
	r.must(r.boot())
	for _, f := range files {
		r.must(f.check(r.Store))
	}
	r.must(errors.Join(r.delete(files[1]), audit(r.Store)))
}

// The reserve allows segments of 512 KiB. Something else then leaves the device less than that.
func TestCompactionKeepsOnlyTheRoomThatItsSegmentsNeed(t *testing.T) {
	r := started(t, 1, func(r *rig) { r.tuning.SegmentSize, r.tuning.Reserve = 16<<10, 4<<20 })
	files := r.fill(100, 1000)
	capacity := r.diskUse() + 400<<10
	r.mem.SetCapacity(capacity)
	r.Measure()
	var err error
	n := len(files)
	for ; err == nil; n++ {
		err = r.wait(r.Submit(Batch{Commit: new(file{n, 1, 1000}.inline()), Essential: true}))
	}
	if taken := n - len(files) - 1; !errors.Is(err, ErrFull) || taken < 50 {
		t.Fatalf("after %d essential batches: %v", taken, err)
	}
	left := capacity - r.diskUse() + r.space.findBallast()
	for _, row := range r.segments.Values() {
		if row.Live > left {
			t.Fatalf("%d bytes are left to move a segment with %d", left, row.Live)
		}
	}
}

// besideAnotherProgram returns a store whose segments have grown to 256 KiB. Its device has only 150 KiB left.
func besideAnotherProgram(t *testing.T) (*rig, []file) {
	r := started(t, 1, func(r *rig) { r.tuning.SegmentSize, r.tuning.Reserve = 16<<10, 4<<20 })
	files := r.fill(600, 1000)
	if move := r.space.largestMove(); move < 200<<10 {
		t.Fatalf("the fullest segment has %d bytes", move)
	}
	r.mem.SetCapacity(r.diskUse() + 150<<10)
	r.Measure()
	return r, files
}

func TestWhatReadsWaitForMayUseCompactionsRoom(t *testing.T) {
	r, files := besideAnotherProgram(t)
	var err error
	n := len(files)
	for ; err == nil; n++ {
		err = r.wait(r.Submit(Batch{Commit: new(file{n, 1, 1000}.inline()), Essential: true, ForReads: true}))
	}
	if taken := n - len(files) - 1; !errors.Is(err, ErrFull) || taken < 50 {
		t.Fatalf("after %d batches: %v", taken, err)
	}
	r.must(r.delete(files[0]))
}

// On a small disk no segment is larger than the smallest, so compaction has no room to lend.
func TestWhatReadsWaitForHasRoomOnceMarkersHaveUsedTheirs(t *testing.T) {
	const size = 500
	r := started(t, 1, func(r *rig) {
		r.tuning.SegmentSize, r.tuning.Reserve = 200*size, 800*size
		r.mem.SetCapacity(1200 * size)
	})
	files := r.fillUp(size)
	n := len(files)
	takeAll := func(forReads bool) (taken int) {
		for ; ; taken++ {
			n++
			err := r.wait(r.Submit(Batch{Commit: new(file{n, 1, size}.inline()), Essential: true, ForReads: forReads}))
			if errors.Is(err, ErrFull) {
				return taken
			}
			r.must(err)
		}
	}
	if markers, writeBacks := takeAll(false), takeAll(true); markers == 0 || writeBacks < 10 {
		t.Fatalf("the store takes %d markers, and then %d write-backs", markers, writeBacks)
	}
	r.must(r.delete(files[0]))
}

// rewrite stores a file's body once more, as its delete marker does.
func (r *rig) rewrite(f *file) (givingWay bool, err error) {
	next := file{f.n, f.version + 1, f.size}
	err = r.do(func() error {
		givingWay = r.AwaitEssentialRoom()
		return r.Submit(Batch{Commit: new(next.inline()), Essential: true}).Wait()
	})
	if err == nil {
		*f = next
	} else if !errors.Is(err, ErrFull) {
		r.must(err)
	}
	return givingWay, err
}

func TestAMarkerIsTakenThoughAnotherProgramHasCompactionsRoom(t *testing.T) {
	r, files := besideAnotherProgram(t)
	_, err := r.rewrite(&files[0])
	known.Bug(t, err)
}

// What markers may use is under 1% of the records, as it is once those take over 100 GiB. No body fills a page.
func TestMarkersOfSmallFilesOutlastGarbageThatIsSpreadThin(t *testing.T) {
	const size = 2000
	r := started(t, 1, func(r *rig) {
		r.tuning.SegmentSize, r.tuning.Reserve = 200*size, 800*size
		r.mem.SetCapacity(12_000 * size)
	})
	files := r.fillUp(size)
	r.mem.SetCapacity(r.diskUse() + r.space.largestMove() - r.tuning.SegmentSize/2 + 20*size)
	r.Measure()
	var err error
	for i := 0; i < len(files) && err == nil; i += 200 {
		_, err = r.rewrite(&files[i])
	}
	known.Bug(t, err)
}

func TestASlowCompactorIsNoReasonForALastRefusal(t *testing.T) {
	const size = 4000
	r := started(t, 1, func(r *rig) {
		r.tuning.SegmentSize, r.tuning.Reserve = 32*size, 128*size
		r.mem.SetCapacity(9000 * size)
	})
	files := r.fillUp(size)
	r.mem.SetSyncTime(time.Second)
	refusals := 0
	for i := 0; i < len(files); {
		switch givingWay, err := r.rewrite(&files[i]); {
		case err == nil:
			i += 36
		case givingWay && refusals < len(files):
			refusals++
		default:
			t.Fatalf("file %d: %v", i, err)
		}
	}
	if refusals == 0 {
		t.Error("the compactor has kept up")
	}
}
