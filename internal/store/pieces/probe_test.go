package pieces

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
)

func TestAnIdleDiskThatLosesItsPiecesFailsWithinSeconds(t *testing.T) {
	for name, damage := range map[string]func(*rig, *volume) error{
		"cut short": func(_ *rig, v *volume) error { return v.data.files[0].Truncate(v.data.files[0].least.Load() - 1) },
		"cut to 0":  func(_ *rig, v *volume) error { return v.data.files[0].Truncate(0) },
		"zeroed":    func(_ *rig, v *volume) error { return v.data.files[0].Punch(0, 1<<20) },
		"removed":   func(_ *rig, v *volume) error { return v.dir.Remove(dataName(0)) },
		"replaced": func(_ *rig, v *volume) error {
			_, err := v.dir.Create(dataName(0))
			return err
		},
		"failing": func(r *rig, _ *volume) error {
			r.mems[0].FailSync()
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := started(t, 2)
			r.put(piece(1, 1, 9000), piece(2, 2, 9000))
			r.world.Run(time.Minute)
			must(t, errors.Join(r.Disks()[0].Err, damage(r, r.volumes[0])))
			r.world.Run(3 * time.Second)
			if !slices.Equal(slices.Concat(r.losses...), []record.GroupID{1}) {
				t.Fatalf("told of %v: %+v", r.losses, r.Disks())
			}
		})
	}
}

func TestAnOlderDataFileOfTheSameSizeIsAFault(t *testing.T) {
	for _, busy := range []bool{false, true} {
		r, gap, later := started(t, 1), piece(1, 1, 9000), piece(1, 3, 9000)
		r.put(gap, piece(1, 2, 9000))
		r.must(func() error { return r.Drop(gap.ID).Wait() })
		file := r.volumes[0].data.files[0]
		old := make([]byte, file.least.Load())
		_, err := file.ReadAt(old, 0)
		r.put(later)
		r.world.Run(2 * probeEvery)
		mark := r.Shelves()[0].Mark
		must(t, errors.Join(err, file.WriteAt(0, old)))
		if busy {
			r.put(piece(1, 4, 9000))
		}
		r.world.Run(2 * probeEvery)
		if !slices.Equal(slices.Concat(r.losses...), []record.GroupID{1}) {
			t.Fatalf("told of %v: %+v", r.losses, r.Disks())
		}
		must(t, r.boot())
		r.getFails(ErrNotFound, later)
		if r.Shelves()[0].Continues(mark) {
			t.Fatal("after a restart the disk passes for whole")
		}
	}
}

func TestOneBadPageDoesNotFailADisk(t *testing.T) {
	r := started(t, 1)
	r.put(piece(1, 1, 9000))
	data := &r.volumes[0].data
	for _, at := range []page{0, data.framePage(r.volumes[0].state.Applied)} {
		must(t, data.files[0].WriteAt(at.bytes(), []byte("rot")))
		r.world.Run(3 * probeEvery)
		must(t, r.Disks()[0].Err)
	}
}

func TestAWriteDoesNotHideACut(t *testing.T) {
	r, p := started(t, 1), piece(1, 1, 9000)
	r.put(p, piece(1, 2, 9000))
	must(t, r.volumes[0].data.files[0].Truncate(r.firstPage(p).bytes()))
	r.fails(ErrDiskFailed, func() error { return r.Put(piece(1, 3, 9000)) })
}

// A write into a free extent beyond the cut would leave a hole, in which a start would not miss the pieces.
func TestAWriteInTheMiddleDoesNotHideACut(t *testing.T) {
	r, p, gap := started(t, 1), piece(1, 1, 9000), piece(1, 2, 9000)
	r.put(p, gap, piece(1, 3, 9000))
	r.must(func() error { return r.Drop(gap.ID).Wait() })
	must(t, r.volumes[0].data.files[0].Truncate(r.firstPage(p).bytes()))
	mark := r.Shelves()[0].Mark
	r.put(piece(1, 4, 9000))
	must(t, r.boot())
	r.getFails(ErrNotFound, p)
	r.holds(piece(1, 4, 9000))
	if r.Shelves()[0].Continues(mark) {
		t.Fatal("the disk passes for whole")
	}
}

func TestAStartFindsADataFileThatWasCutShort(t *testing.T) {
	// The power goes at each sync of the start in turn.
	for allowed, done := 0, false; !done; allowed++ {
		r := started(t, 1)
		var all []Piece
		for n := range uint64(8) {
			all = append(all, piece(record.GroupID(1+n%2), n, 9000))
		}
		r.put(all...)
		r.must(func() error { return r.SetValue(1, []byte("has them all")) })
		head, err := r.Head(1)
		file := r.volumes[0].data.files[0]
		must(t, errors.Join(err, file.Truncate(r.firstPage(all[5]).bytes()+1)))
		r.must(file.Sync)
		left := allowed
		r.mems[0].OnSync(func() {
			left--
			if left < 0 {
				r.mems[0].PowerLoss()
			}
		})
		done = r.boot() == nil
		if done && r.Disks()[0].Damaged != 3 {
			t.Fatalf("%+v", r.Disks())
		}
		r.mems[0].OnSync(nil)
		must(t, r.boot())
		r.must(func() error {
			return errors.Join(groupModel{pieces: []Piece{all[0], all[2], all[4]}}.compare(r.Store, 1), groupModel{pieces: []Piece{all[1], all[3]}}.compare(r.Store, 2))
		})
		if r.Continues(1, head) {
			t.Fatal("a position still claims the pieces that were cut off")
		}
		r.world.Run(tick)
		r.must(r.volumes[0].audit)
	}
}

func TestARealDiskThatIsEmptiedFails(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := openReal(t, Small(), time.Hour, dir)
	must(t, errors.Join(s.Put(piece(1, 1, 9)), os.RemoveAll(filepath.Join(dir, piecesDir))))
	for deadline := time.Now().Add(time.Minute); len(s.LostGroups()) == 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%+v", s.Disks())
		}
	}
}

func TestDirectoriesOnOneFileSystemCountItOnce(t *testing.T) {
	s := openReal(t, Small(), time.Hour, t.TempDir(), t.TempDir(), t.TempDir())
	free, capacity, err := s.volumes[0].dir.Space()
	must(t, err)
	var sum DiskStatus
	for _, d := range s.Disks() {
		sum.Capacity, sum.Free, sum.Room = sum.Capacity+d.Capacity, sum.Free+d.Free, sum.Room+d.Room
	}
	if sum.Capacity > capacity || sum.Capacity < capacity-3 || sum.Free > free*3/2 || sum.Room > sum.Free {
		t.Fatalf("a file system of %d bytes with %d free adds up to %+v", capacity, free, sum)
	}
}

func TestDamageAndTheScrubbersProgressAreCounted(t *testing.T) {
	r := started(t, 1)
	for n := range uint64(2 * pageRows) {
		r.put(piece(record.GroupID(1+n/pageRows), n, 10))
	}
	must(t, r.volumes[0].data.files[0].WriteAt(r.firstPage(piece(2, pageRows, 10)).bytes(), []byte("rot")))
	r.world.RunUntil(time.Hour, func() bool { return r.ScrubProgress()[0] > 0 })
	half := r.ScrubProgress()[0]
	r.world.Run(time.Minute)
	if d := r.Disks()[0]; half != 0.5 || d.Damaged != 1 || d.Scrubbed != 10*(2*pageRows-1) {
		t.Fatalf("half-way is %v, and at the end: %+v", half, d)
	}
}

func TestErasingThatIsLateIsReported(t *testing.T) {
	r, p := started(t, 1, func(r *rig) { r.within = 2 * time.Second }), piece(1, 1, 9000)
	r.put(p)
	r.must(func() error { return r.Drop(p.ID).Wait() })
	r.mems[0].SetSyncTime(8 * time.Second)
	for i, want := range []bool{false, true} {
		r.world.Run(1500 * time.Millisecond)
		if r.Disks()[0].EraseLate != want {
			t.Fatalf("after %d steps: %+v", i+1, r.Disks())
		}
	}
	r.world.Run(30 * time.Second)
	if r.Disks()[0].EraseLate {
		t.Fatal("it is still late")
	}
}
