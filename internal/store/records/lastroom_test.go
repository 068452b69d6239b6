package records

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
