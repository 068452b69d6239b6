package pieces

import (
	"errors"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

// faults stands between the store and a disk, to count its reads and to delay or fail them.
type faults struct {
	Disk
	rig         *rig
	rows, reads int
	readTime    time.Duration
	flushTime   time.Duration
	badPage     page  // cannot be read, unless it is 0
	sizeLimit   int64 // no write goes beyond it, unless it is 0
	indexErr    error
	// directReads counts those that pass the page cache by, which fail with directErr. If hits is set, all is cached.
	directReads int
	directErr   error
	hits        bool
}

// wrap puts the faults on the first disk.
func (f *faults) wrap(r *rig) func(int, Disk) Disk {
	return func(i int, d Disk) Disk {
		if i != 0 {
			return d
		}
		f.Disk, f.rig = d, r
		return f
	}
}

func (f *faults) openFiles() (disk.FS, error) {
	dir, err := f.Disk.openFiles()
	return faultyDir{dir, f}, err
}

func (f *faults) openIndex(discard bool, user indexUser) (disk.Index, error) {
	index, err := f.Disk.openIndex(discard, user)
	return faultyIndex{index, f}, err
}

type faultyDir struct {
	disk.FS
	faults *faults
}

func (d faultyDir) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	return &faultyFile{File: f, faults: d.faults}, err
}

type faultyFile struct {
	disk.File
	faults *faults
	direct bool
}

func (f *faultyFile) BypassCache()           { f.direct = true }
func (f *faultyFile) MissesCache(int64) bool { return !f.faults.hits }

func (f *faultyFile) ReadAt(b []byte, off int64) (int, error) {
	f.faults.reads++
	if f.direct {
		f.faults.directReads++
		if err := f.faults.directErr; err != nil {
			return 0, err
		}
	}
	if d := f.faults.readTime; d > 0 {
		env.Sleep(f.faults.rig.process, d)
	}
	if bad := f.faults.badPage.bytes(); bad > 0 && off <= bad && bad < off+int64(len(b)) {
		return 0, disk.ErrIO
	}
	return f.File.ReadAt(b, off)
}

func (f *faultyFile) WriteAt(off int64, buffers ...[]byte) error {
	if limit := f.faults.sizeLimit; limit > 0 && off >= limit {
		return disk.ErrNoSpace
	}
	return f.File.WriteAt(off, buffers...)
}

type faultyIndex struct {
	disk.Index
	faults *faults
}

func (x faultyIndex) Get(key []byte, use func([]byte)) error {
	x.faults.rows++
	return errors.Join(x.faults.indexErr, x.Index.Get(key, use))
}

func (x faultyIndex) Begin() (disk.Txn, error) {
	t, err := x.Index.Begin()
	return faultyTxn{t, x.faults}, err
}

type faultyTxn struct {
	disk.Txn
	faults *faults
}

func (t faultyTxn) Get(key []byte, use func([]byte)) error {
	return errors.Join(t.faults.indexErr, t.Txn.Get(key, use))
}

func (x faultyIndex) Flush() error {
	if d := x.faults.flushTime; d > 0 {
		env.Sleep(x.faults.rig.process, d)
	}
	return x.Index.Flush()
}

func (x faultyIndex) Range(from, to []byte) disk.Range {
	return func(yield func(key, value []byte) bool) error {
		return x.Index.Range(from, to)(func(key, value []byte) bool {
			x.faults.rows++
			return yield(key, value)
		})
	}
}

// withFaults restarts the store with faults on its first disk.
func (r *rig) withFaults() *faults {
	f := &faults{}
	r.wrap = f.wrap(r)
	must(r.t, r.boot())
	return f
}

func (r *rig) firstPage(p Piece) (at page) {
	r.must(func() error {
		row, err := r.groups[p.ID.Group()].home().find(p.ID)
		at = row.Extents[0].Start
		return err
	})
	return at
}

// lost checks the lost pieces of group 1.
func (r *rig) lost(want ...record.BlobID) {
	const g = 1
	r.t.Helper()
	r.must(func() error {
		ids, err := r.Lost(g, record.BlobID{}, 9)
		if info, _ := r.Group(g); !slices.Equal(ids, want) || info.Lost != int64(len(want)) {
			r.t.Errorf("lost %x, counted as %d, want %x", ids, info.Lost, want)
		}
		return err
	})
}

func TestAnExtentWaitsForItsReaders(t *testing.T) {
	r, old := started(t, 1, func(r *rig) { r.within = 10 * time.Millisecond }), piece(1, 1, 50_000)
	f := r.withFaults()
	r.put(old)
	f.readTime = time.Second
	result := errors.New("the read has not ended")
	r.process.Go(func() { result = holds(r.Store, old) })
	r.world.Run(time.Millisecond)
	r.must(func() error { return r.Drop(old.ID).Wait() })
	r.put(piece(1, 2, 50_000))
	r.world.Run(2 * time.Second)
	must(t, result)
	f.readTime = 0
	r.must(r.volumes[0].audit)
}

func TestADamagedPieceIsDiscardedAndRememberedAsLost(t *testing.T) {
	r := started(t, 1)
	read, scrubbed, sound := piece(1, 3, 9000), piece(1, 9, 9000), piece(1, 12, 9000)
	r.put(read, scrubbed, sound)
	for _, at := range []page{r.firstPage(read), r.firstPage(scrubbed) + 1} {
		must(t, r.volumes[0].data.files[0].WriteAt(at.bytes()+30, []byte("rot")))
	}
	r.getFails(ErrCorrupt, read)
	r.getFails(ErrNotFound, read)
	r.lost(read.ID)
	r.world.Run(2 * scrubDelay)
	r.mems[0].PowerLoss()
	r.withFaults()
	r.lost(read.ID, scrubbed.ID)
	r.put(read)
	r.must(func() error { return r.Drop(scrubbed.ID).Wait() })
	r.lost()
	r.holds(read, sound)
}

func TestAPieceThatTheDeviceFailsToReadIsKept(t *testing.T) {
	for name, meet := range map[string]func(*rig, Piece){
		"a read":       func(r *rig, p Piece) { r.getFails(ErrUnreadable, p) },
		"the scrubber": func(r *rig, _ Piece) { r.world.Run(2 * scrubDelay) },
		"a start":      func(r *rig, _ Piece) { must(t, r.boot()) },
	} {
		r, p := started(t, 1), piece(1, 1, 9000)
		f := r.withFaults()
		r.put(p)
		f.badPage = r.firstPage(p)
		meet(r, p)
		if got := r.Unreadable(); !slices.Equal(got, []record.BlobID{p.ID}) {
			t.Errorf("after %s, the unreadable pieces are %x", name, got)
		}
		f.badPage = 0
		r.lost()
		r.holds(p)
		if got := r.Unreadable(); len(got) > 0 {
			t.Errorf("after %s and a good read, the unreadable pieces are %x", name, got)
		}
	}
}

func TestAStartThatCannotReadWhatItNeedsErasesNothing(t *testing.T) {
	for name, badPage := range map[string]func(*rig, Piece) page{
		"the last frame": func(r *rig, _ Piece) page { return r.volumes[0].data.framePage(r.volumes[0].state.Applied) },
		"a header, in a rebuild": func(r *rig, p Piece) page {
			r.must(func() error { return createFile(r.volumes[0].dir, rebuildName, nil) })
			return r.firstPage(p)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, p := started(t, 1, func(r *rig) { r.within = time.Second }), piece(1, 1, 9000)
			r.put(p)
			f := &faults{badPage: badPage(r, p)}
			r.mems[0], r.wrap = r.mems[0].Synced(r.world.Rand), f.wrap(r)
			if err := r.boot(); !errors.Is(err, ErrDiskFailed) {
				t.Errorf("the start gave %v", err)
			}
			r.world.Run(time.Minute)
			f.badPage = 0
			must(t, r.boot())
			r.holds(p)
		})
	}
}

func TestTheScrubberIsPacedAndGoesOnAfterARestart(t *testing.T) {
	r := started(t, 1, func(r *rig) { r.tuning.Scrub = time.Second })
	for n := range uint64(2 * pageRows) {
		r.put(piece(1, n, 10))
	}
	f := r.withFaults()
	began := r.world.Elapsed()
	r.world.RunUntil(time.Minute, func() bool { return f.reads > pageRows+20 })
	if took := r.world.Elapsed() - began; took < time.Second {
		t.Fatalf("%d reads took only %v", f.reads, took)
	}
	f = r.withFaults()
	r.world.RunUntil(time.Minute, func() bool { return len(r.volumes[0].state.Scrubbed) == 0 })
	if f.reads < pageRows || f.reads > pageRows+20 {
		t.Fatalf("the rest of the pass took %d reads", f.reads)
	}
}

func TestBesideUploadsAPassOfTheScrubberTakesItsWholePeriod(t *testing.T) {
	const count, period = 200, 100 * time.Second
	r := started(t, 1, func(r *rig) { r.tuning.Scrub = period })
	for n := range uint64(count) {
		r.put(piece(1, n, 10))
	}
	read := func() int64 { return r.Disks()[0].Scrubbed / 10 }
	var began time.Duration
	for read() < count/2 {
		r.put(piece(1, 0, 10))
		r.world.Run(busyFor / 2)
		if read() == 0 {
			began = r.world.Elapsed()
		}
	}
	if took := r.world.Elapsed() - began; took < period*4/10 || took > period*6/10 {
		t.Errorf("half of a pass took %v", took)
	}
	r.world.Run(3 * busyFor)
	if read() != count {
		t.Errorf("once the uploads had ended, it came to %d pieces", read())
	}
}

func TestTheLogWaitsForASlowIndex(t *testing.T) {
	r := started(t, 1)
	r.withFaults().flushTime = time.Second
	for n := range uint64(30) {
		r.put(piece(1, n, 9))
	}
	head, err := r.Head(1)
	r.mems[0], r.wrap = r.mems[0].Synced(r.world.Rand), nil
	must(t, errors.Join(err, r.boot()))
	if !r.Continues(1, head) {
		t.Fatal("frames that the index needed were overwritten")
	}
}

func TestWhatAFailedSyncLeftInThePageCacheIsStoredBeforeItIsShown(t *testing.T) {
	r, p := started(t, 1), piece(1, 1, 9000)
	r.put(piece(1, 2, 9)) // a disk's first put syncs the file's length before its frame
	r.world.Run(tick)
	r.mems[0].FailSync()
	r.fails(ErrDiskFailed, func() error { return r.Put(p) })
	must(t, r.boot())
	r.holds(p)
	r.mems[0].PowerLoss()
	must(t, r.boot())
	r.holds(p)
}

func TestALostGroupNamesTheDiskThatFailed(t *testing.T) {
	r := started(t, 2)
	r.withFaults()
	r.put(piece(1, 1, 9000), piece(2, 2, 9000))
	r.mems[0].FailSync()
	r.fails(ErrDiskFailed, func() error { return r.Put(piece(1, 4, 9)) })
	marks := r.MissingParts(1)
	r.world.Run(time.Second)
	r.withFaults()
	if shelves := r.Shelves(); len(marks) != 1 || !shelves[0].Continues(marks[0]) || shelves[1].Continues(marks[0]) {
		t.Errorf("it awaits %v, and the disks are %+v", marks, shelves)
	}
}

func TestADiskThatWasNeverLoadedHasTheZeroMark(t *testing.T) {
	if mark := new(volume).markLocked(); mark != (record.Position{}) {
		t.Error(mark)
	}
}

func TestAFailedDiskCostsOnlyItsGroups(t *testing.T) {
	for name, breakDisk := range map[string]func(*rig, *faults){
		"failed sync":   func(r *rig, _ *faults) { r.mems[0].FailSync() },
		"hung sync":     func(r *rig, _ *faults) { r.mems[0].SetSyncTime(1000 * time.Hour) },
		"damaged index": func(_ *rig, f *faults) { f.indexErr = ErrCorrupt },
	} {
		t.Run(name, func(t *testing.T) {
			r := started(t, 2)
			f := r.withFaults()
			old, other, fresh := piece(1, 1, 9000), piece(2, 2, 9000), piece(1, 3, 20_000)
			r.put(old, other)
			before, _ := r.Head(1)
			breakDisk(r, f)
			r.fails(ErrDiskFailed, func() error { return r.Put(piece(1, 4, 9)) })
			if !slices.Equal(slices.Concat(r.losses...), []record.GroupID{1}) || !slices.Equal(r.LostGroups(), []record.GroupID{1}) {
				t.Fatalf("told of %v, and lists %v", r.losses, r.LostGroups())
			}
			r.getFails(ErrDiskFailed, old)
			r.fails(ErrDiskFailed, func() error { return r.Put(fresh) })
			r.fails(ErrDiskFailed, func() error { return r.DropGroup(1).Wait() })
			r.holds(other)
			r.Rehome(1)
			r.put(fresh)
			r.getFails(ErrNotFound, old)
			if info, _ := r.Group(1); r.Continues(1, before) || r.Disks()[0].Err == nil || info.Disk != "disk1" {
				t.Fatalf("%+v", r.Disks())
			}

			r.world.Run(time.Second)
			r.mems[0].SetSyncTime(time.Millisecond)
			r.withFaults()
			r.holds(old, other, fresh)
			r.world.Run(3 * tick)
			r.holds(old, other, fresh)
			if groups := r.volumes[0].groupIDs(); len(groups) != 0 {
				t.Fatalf("the disk that came back still has %v", groups)
			}
		})
	}
}

func TestAStalledDiskRefusesAtOnceAndComesBack(t *testing.T) {
	r, slow, other := started(t, 2), piece(1, 1, 9), piece(2, 2, 9)
	f := r.withFaults()
	r.put(slow, other)
	f.readTime = 20 * time.Second
	r.getFails(ErrBusy, slow)
	r.world.Run(2 * tick)
	began := r.world.Elapsed()
	r.getFails(ErrBusy, slow)
	r.fails(ErrBusy, func() error { return r.Put(piece(1, 3, 9)) })
	r.put(piece(2, 4, 9), piece(3, 5, 9))
	r.holds(other)
	if took := r.world.Elapsed() - began; took > tick/10 || !r.Disks()[0].Stalled {
		t.Fatalf("took %v: %+v", took, r.Disks())
	}
	f.readTime = 0
	r.world.Run(20 * time.Second)
	r.holds(slow)
}

func TestADiskThatHangsAtOpenIsLeftOut(t *testing.T) {
	r := started(t, 2, func(r *rig) { r.mems[0].SetSyncTime(1000 * time.Hour) })
	r.put(piece(1, 1, 9))
	r.must(r.Close)
	r.mems[1].FailSync()
	if err := r.boot(); !errors.Is(err, ErrDiskFailed) {
		t.Fatalf("with no disk: %v", err)
	}
}

func TestGroupsSpreadByRoom(t *testing.T) {
	r := started(t, 2, func(r *rig) { r.mems[0].SetCapacity(1 << 38) })
	for g := range record.GroupID(50) {
		r.put(piece(g, 1, 9))
	}
	if small := len(r.volumes[0].groupIDs()); small < 9 || small > 11 {
		t.Fatalf("a disk with a fifth of the room has %d of 50 groups", small)
	}
}

func TestNothingMovesToANewDiskBeforeTheMoverIsStarted(t *testing.T) {
	r := started(t, 1, func(r *rig) { r.mems[0].SetCapacity(8 << 20) })
	for n := range uint64(40) {
		r.put(piece(record.GroupID(1+n%8), n, 100_000))
	}
	added := disk.NewMem(r.world.Rand)
	added.SetCapacity(8 << 20)
	r.mems, r.unbooted = append(r.mems, added), true
	must(t, r.boot())
	r.world.Run(time.Minute)
	if groups := r.Shelves()[1].Groups; len(groups) > 0 {
		t.Fatalf("the new disk has taken %v", groups)
	}
	r.StartMover()
	r.world.Run(time.Minute)
	if len(r.Shelves()[1].Groups) == 0 {
		t.Fatal("the new disk has taken nothing")
	}
}
