package pieces

import (
	"testing"
	"time"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

// watchedPunches is a Disk that calls a function before it punches a hole.
type watchedPunches struct {
	Disk
	before func()
}

type punchWatchingFS struct {
	disk.FS
	before func()
}

type punchWatchingFile struct {
	disk.File
	before func()
}

func (d watchedPunches) openFiles() (disk.FS, error) {
	dir, err := d.Disk.openFiles()
	return punchWatchingFS{dir, d.before}, err
}

func (d punchWatchingFS) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	return punchWatchingFile{f, d.before}, err
}

func (f punchWatchingFile) Punch(off, length int64) error {
	f.before()
	return f.File.Punch(off, length)
}

// holed returns a store with 300 free extents that are erased, and a piece that is dropped and is not.
func holed(t *testing.T, beforePunch func()) *rig {
	r := started(t, 1, func(r *rig) {
		r.tuning.Slack = 1 << 30
		r.wrap = func(_ int, d Disk) Disk { return watchedPunches{d, beforePunch} }
	})
	r.scatter(300)
	r.must(func() error { return r.DropGroup(1).Wait() })
	r.world.Run(r.within)
	r.must(func() error { return r.Drop(piece(2, 2, 5000).ID).Wait() })
	return r
}

func (r *rig) restartErases() {
	r.t.Helper()
	r.kill()
	r.mems[0].PowerLoss()
	must(r.t, r.boot())
	r.world.Run(time.Minute)
	r.must(r.volumes[0].audit)
}

func TestAStartAfterAStopErasesOnlyWhatWasLeft(t *testing.T) {
	var punches int
	r := holed(t, func() { punches++ })
	for _, want := range []int{1, 0} {
		r.must(r.Close)
		punches = 0
		r.restartErases()
		if punches != want {
			t.Errorf("the start punched %d holes, want %d", punches, want)
		}
	}
}

func TestAStartAfterACrashTrustsNoEarlierStop(t *testing.T) {
	r := holed(t, func() {})
	r.must(r.Close)
	r.restartErases()
	r.must(func() error { return r.Drop(piece(2, 100, 5000).ID).Wait() })
	r.restartErases()
}

func TestAStopHandsOnTheErasingThatItCutShort(t *testing.T) {
	for _, crash := range []bool{false, true} {
		r := holed(t, func() {})
		for n := uint64(20); n <= 600; n += 20 {
			r.must(func() error { return r.Drop(piece(2, n, 5000).ID).Wait() })
		}
		if !crash {
			r.must(r.Close)
		}
		// The next run stops during its first punch.
		r.wrap = func(_ int, d Disk) Disk { return watchedPunches{d, func() { env.Sleep(r.process, time.Second) }} }
		must(t, r.boot())
		r.world.Run(time.Millisecond)
		r.must(r.Close)
		r.wrap = nil
		r.restartErases()
	}
}

func TestAStopInTheMidstOfWritesLeavesNothingUnerased(t *testing.T) {
	for stopAfter := range 40 {
		r := holed(t, func() {})
		r.mems[0].SetSyncTime(time.Millisecond)
		for n := range uint64(8) {
			r.process.Go(func() {
				for p := piece(3, n+1, 20_000); r.Put(p) == nil; {
					_ = r.Drop(p.ID).Wait() // once this fails, so does the next put
				}
			})
		}
		r.world.Run(time.Duration(stopAfter) * 300 * time.Microsecond)
		r.must(r.Close)
		r.restartErases()
	}
}
