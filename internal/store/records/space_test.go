package records

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

func (r *rig) delete(f file) error {
	return r.do(func() error { return replace(r.Store, tombstone(key(f.n), ballot(f.version+1))) })
}

func TestAFullDiskRefusesBytesAndRecovers(t *testing.T) {
	eachSeed(t, 24, func(t *testing.T, seed uint64) {
		r := started(t, seed, func(r *rig) { r.mem.SetCapacity(256 << 10) })
		var files []file
		for n := 0; n < 1000; n++ {
			f := file{n, 1, 200 + r.world.IntN(1000)}
			if err := r.put(f); errors.Is(err, ErrFull) {
				if !r.Full() {
					t.Fatal("a write was refused before Full said so")
				}
			} else {
				r.must(err)
				files = append(files, f)
			}
		}
		if len(files) < 150 || len(files) > 400 {
			t.Fatalf("%d files of about 700 bytes fit in 256 KiB", len(files))
		}
		r.must(r.boot())
		r.must(r.wait(r.Submit(Batch{Values: []Value{{"fence", []byte{1}}}, Merge: []record.Entry{{Key: key(-1), Promise: ballot(1)}}})))
		for i, f := range files {
			r.must(f.check(r.Store))
			if i%3 == 0 {
				r.must(r.delete(f))
			}
		}
		r.idle(10 * time.Second)
		for n := range 20 {
			r.must(r.put(file{1000 + n, 1, 1000}))
		}
		for i, f := range files {
			if i%3 != 0 {
				r.must(f.check(r.Store))
			}
		}
	})
}

func TestADiskThatSomethingElseFillsLosesNothing(t *testing.T) {
	r := started(t, 1)
	files := r.fill(40, 500)
	r.idle(time.Second)
	r.mem.SetCapacity(r.diskUse())
	if err := r.put(file{99, 1, 2000}); !errors.Is(err, ErrFull) {
		t.Fatalf("a write on a full device gives %v", err)
	}
	r.must(r.boot())
	for _, f := range files[:20] {
		r.must(r.delete(f)) // in the room that the ballast held
	}

	r.mem.SetCapacity(0)
	fence := r.Submit(Batch{Values: []Value{{"fence", make([]byte, 5000)}}})
	r.idle(time.Minute)
	if fence.Done() {
		t.Fatal("a write ended with no room for it")
	}
	for _, f := range files[20:] {
		r.must(f.check(r.Store))
	}
	r.mem.SetCapacity(1 << 20)
	r.must(r.wait(fence))
	r.idle(10 * time.Second)
	r.must(r.put(file{99, 1, 2000}))
	if _, err := r.disk.Open(ballastName); err != nil || len(r.fatals) > 0 {
		t.Fatalf("the ballast gives %v, and the fatal errors are %v", err, r.fatals)
	}
}

// An owner that waits for a batch takes the fences before it to be synced too.
func TestNothingOvertakesABatchThatCloseGivesUp(t *testing.T) {
	for name, behind := range map[string]Batch{"a barrier": {}, "a promise": {Merge: []record.Entry{{Key: key(1), Promise: ballot(1)}}}} {
		r := started(t, 1)
		r.mem.SetCapacity(0)
		fence := r.Submit(Batch{Values: []Value{{"fence", make([]byte, 5000)}}})
		r.idle(time.Minute)
		later := r.Submit(behind)
		r.must(r.do(r.Close))
		if fenceErr, laterErr := r.wait(fence), r.wait(later); fenceErr == nil || laterErr == nil {
			t.Errorf("a fence with no room gives %v, and %s behind it gives %v", fenceErr, name, laterErr)
		}
	}
}

// TestOverwritesStayWithinBounds overwrites the live data ten times. Write amplification is the bytes appended to both
// lanes over those appended to the journal.
func TestOverwritesStayWithinBounds(t *testing.T) {
	const count, size = 1000, 2000
	for name, pick := range map[string]func(*rand.Rand) int{
		"uniform": func(r *rand.Rand) int { return r.IntN(count) },
		"skewed":  func(r *rand.Rand) int { return r.IntN([]int{count / 5, count / 5, count / 5, count}[r.IntN(4)]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := started(t, 1, func(r *rig) { r.tuning.SegmentSize = 16 << 10 })
			files, peak := r.fill(count, size), int64(0)
			r.must(r.do(func() error {
				for i := range 10 * count {
					f := &files[pick(r.world.Rand)]
					f.version++
					if err := f.put(r.Store); err != nil {
						return err
					}
					env.Sleep(r.process, 10*time.Millisecond)
					if i%16 == 0 {
						peak = max(peak, r.diskUse())
					}
				}
				return nil
			}))
			for _, f := range files {
				r.must(f.check(r.Store))
			}
			r.must(audit(r.Store))
			written := func(l laneID) float64 { return float64(r.state.Applied[l].Segment()) }
			space, amplification := float64(peak)/(count*size), 1+written(movedLane)/written(journalLane)
			t.Logf("peak space %.2f, write amplification %.2f", space, amplification)
			if space > 1.5 || amplification > 2 {
				t.Error("out of bounds")
			}
			for _, f := range files {
				r.must(r.delete(f))
			}
			r.idle(time.Minute)
			if r.diskUse() > 8*r.tuning.SegmentSize {
				t.Errorf("%d bytes are in use with every file deleted", r.diskUse())
			}
		})
	}
}

func TestEssentialBatchesUseTheReserveAndLeaveRoomForDeletes(t *testing.T) {
	r := started(t, 1)
	files := r.fill(40, 500)
	r.idle(time.Second)
	r.mem.SetCapacity(r.diskUse() + r.tuning.Reserve/2)
	r.idle(2 * packInterval)
	submit := func(n int, essential bool) error {
		small := record.Record{Ballot: ballot(1), Live: true, Size: 1000, Inline: make([]byte, 1000)}
		return r.wait(r.Submit(Batch{Commit: &record.Entry{Key: key(n), Record: small}, Essential: essential}))
	}
	if err := submit(100, false); !errors.Is(err, ErrFull) {
		t.Fatalf("a new file in the reserve gives %v", err)
	}
	taken := 0
	for taken < 100 && submit(100+taken, true) == nil {
		taken++
	}
	if taken < 10 || taken > 24 {
		t.Fatalf("16 KiB and the ballast took %d essential batches of 1,000 bytes", taken)
	}
	for _, f := range files[:10] {
		r.must(r.delete(f))
	}
}
