package pieces

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

// follower reads a group's arrivals as another holder does, one at a time.
type follower struct {
	cursor record.Position
	seen   map[record.BlobID]int
	voids  int
}

func (f follower) clone() follower {
	f.seen = maps.Clone(f.seen)
	return f
}

func (f *follower) note(id record.BlobID) {
	if f.seen == nil {
		f.seen = map[record.BlobID]int{}
	}
	f.seen[id]++
}

// step reports whether there is more.
func (f *follower) step(s *Store, g record.GroupID) (bool, error) {
	page, err := s.Since(g, f.cursor, 1)
	if errors.Is(err, ErrVoid) {
		f.cursor, f.voids = record.Position{}, f.voids+1
		return true, nil
	} else if err != nil {
		return false, err
	}
	for _, id := range page.IDs {
		f.note(id)
	}
	f.cursor = page.Next
	return page.More, nil
}

// catchUp fails unless the follower has been shown the pieces by the time that it is told of no more.
func (f *follower) catchUp(s *Store, g record.GroupID, want ...Piece) (err error) {
	for more := true; more; {
		if more, err = f.step(s, g); err != nil {
			return err
		}
	}
	for _, p := range want {
		if f.seen[p.ID] == 0 {
			return fmt.Errorf("a follower of group %d was never shown %x", g, p.ID)
		}
	}
	return nil
}

// compareMoving is compare for a group whose pieces may be moving, and so arriving again.
func (m groupModel) compareMoving(s *Store, g record.GroupID) error {
	var want, listed []record.BlobID
	for _, p := range m.pieces {
		want = append(want, p.ID)
		if has, err := s.Has(p.ID); err != nil || !has {
			return errors.Join(err, fmt.Errorf("group %d does not have %x", g, p.ID))
		}
	}
	slices.SortFunc(want, record.BlobID.Compare)
	for after := (record.BlobID{}); ; after = listed[len(listed)-1] {
		page, err := s.List(g, after, 3)
		if err != nil {
			return err
		}
		if len(page) == 0 {
			break
		}
		for _, e := range page {
			listed = append(listed, e.ID)
		}
	}
	if info, err := s.Group(g); err != nil || !slices.Equal(listed, want) || !bytes.Equal(info.Value, m.value) {
		return errors.Join(err, fmt.Errorf("group %d lists %x with value %q, want %x and %q", g, listed, info.Value, want, m.value))
	}
	return holds(s, m.pieces...)
}

// shuffle has groups change disks all the time, and leaves some moves half done.
func (r *rig) shuffle(groups int) {
	s, process := r.Store, r.process
	process.Go(func() {
		for {
			env.Sleep(process, r.world.UpTo(3*time.Millisecond))
			s.tidy()
			g := s.groups[record.GroupID(r.world.IntN(groups))]
			if g == nil {
				continue
			}
			m := move{g, g.parts[r.world.IntN(len(g.parts))].volume, s.volumes[r.world.IntN(len(s.volumes))]}
			if m.from != m.to && s.makeHome(m) == nil && r.world.IntN(4) > 0 {
				_, _ = s.moveBatch(m, record.BlobID{}) // the group may have gone, or moved on
			}
		}
	})
}

// movingWorkload is a workload on several disks.
type movingWorkload struct {
	*rig
	groups    [3]outcome
	followers [3]follower
	made      uint64
}

func (w *movingWorkload) step(g record.GroupID) (err error) {
	o := &w.groups[g]
	switch choice := w.world.IntN(24); {
	case choice == 0:
		o.after = groupModel{}
		err = w.DropGroup(g).Wait()
	case choice < 3:
		o.after.value = fmt.Append(nil, w.world.Uint64())
		err = w.SetValue(g, o.after.value)
	case choice < 6:
		err = errors.Join(o.before.compareMoving(w.Store, g), w.followers[g].catchUp(w.Store, g, o.before.pieces...))
	case choice < 12:
		_, err = w.followers[g].step(w.Store, g)
	case w.world.IntN(12) < len(o.before.pieces):
		id := o.before.pieces[w.world.IntN(len(o.before.pieces))].ID
		o.after = o.before.without(id)
		w.followers[g].note(id) // it is dead, so nobody needs it if a crash brings it back
		err = w.Drop(id).Wait()
	default:
		w.made++
		p := piece(g, w.made, 1+w.world.IntN(20_000))
		o.after.pieces = append(slices.Clone(o.before.pieces), p)
		err = w.Put(p)
	}
	if err == nil {
		o.before = o.after
	}
	return err
}

func (w *movingWorkload) run(d time.Duration) error {
	for g := range record.GroupID(len(w.groups)) {
		w.process.Go(func() {
			for w.world.Err() == nil {
				w.failOn(w.step(g))
				env.Sleep(w.process, w.world.UpTo(time.Millisecond))
			}
		})
	}
	w.shuffle(len(w.groups))
	w.world.Run(d)
	return w.world.Err()
}

// resume boots after a crash, and finds out which way each change went.
func (w *movingWorkload) resume() error {
	if err := w.boot(); err != nil {
		return err
	}
	return w.do(func() error {
		for g := range record.GroupID(len(w.groups)) {
			o := &w.groups[g]
			dropping := len(o.after.pieces) == 0 && o.after.value == nil
			if dropping && o.before.compareMoving(w.Store, g) != nil { // it may be half dropped, and then has no value
				w.Rehome(g)
				if info, _ := w.Group(g); len(info.Value) > 0 {
					return fmt.Errorf("group %d has lost pieces, and kept its value", g)
				}
				w.failOn(w.DropGroup(g).Wait())
			}
			err := o.before.compareMoving(w.Store, g)
			if err == nil {
				o.after = o.before
			} else if other := o.after.compareMoving(w.Store, g); other != nil {
				return errors.Join(err, other)
			}
			o.before = o.after
			if err := w.followers[g].catchUp(w.Store, g, o.before.pieces...); err != nil {
				return err
			}
		}
		return nil
	})
}

// copyWith returns the workload on copies of the disks, whose power has been cut.
func (w *movingWorkload) copyWith() *movingWorkload {
	c := &movingWorkload{rig: newRig(w.t, w.world.Uint64(), 0), groups: w.groups}
	for g, f := range w.followers {
		c.followers[g] = f.clone()
	}
	for _, m := range w.mems {
		c.mems = append(c.mems, m.Clone(c.world.Rand))
		c.mems[len(c.mems)-1].PowerLoss()
	}
	c.tuning, c.within = w.tuning, w.within
	return c
}

// crashCopy also checks that the groups end on one disk each, and leave nothing behind.
func (w *movingWorkload) crashCopy() error {
	c := w.copyWith()
	defer c.world.Close()
	if err := c.resume(); err != nil {
		return err
	}
	for g := range record.GroupID(len(c.groups)) { // as a holder does with a piece that a crash tore
		c.must(func() error {
			torn, err := c.Lost(g, record.BlobID{}, MaxPage)
			torn = slices.DeleteFunc(torn, func(id record.BlobID) bool { return c.Store.groups[g].parts.have(id) })
			return errors.Join(err, c.Drop(torn...).Wait())
		})
	}
	c.world.Run(5 * tick)
	return c.do(func() (err error) {
		var held []record.GroupID
		for _, v := range c.volumes {
			held, err = append(held, v.groupIDs()...), errors.Join(err, v.audit())
		}
		slices.Sort(held)
		if !slices.Equal(held, c.Groups()) {
			return fmt.Errorf("the disks have parts of %v", held)
		}
		for g, o := range c.groups {
			err = errors.Join(err, o.before.compareMoving(c.Store, record.GroupID(g)))
		}
		return err
	})
}

func eachMovingSeed(t *testing.T, seeds int, test func(*testing.T, *movingWorkload)) {
	for seed := range uint64(seeds * *seedFactor) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			w := &movingWorkload{rig: newRig(t, seed, 3)}
			defer w.world.Close()
			w.within, w.tuning.QueueBytes = tick, 128<<10 // so that a move takes several batches
			for i, m := range w.mems {
				m.SetSyncTime(time.Millisecond << ((seed + uint64(i)) % 3))
			}
			test(t, w)
		})
	}
}

func TestGroupsThatKeepMovingActAsAMap(t *testing.T) {
	eachMovingSeed(t, 6, func(t *testing.T, w *movingWorkload) {
		for range 4 {
			must(t, w.resume())
			must(t, w.run(time.Second))
		}
	})
}

func TestCrashAtEverySyncOfAMove(t *testing.T) {
	eachMovingSeed(t, 3, func(t *testing.T, w *movingWorkload) {
		syncs := 0
		for _, m := range w.mems {
			m.OnSync(func() {
				syncs++
				w.failOn(w.crashCopy())
			})
		}
		for range 2 {
			must(t, w.resume())
			must(t, w.run(120*time.Millisecond))
			w.kill()
			for _, m := range w.mems {
				m.PowerLoss()
			}
		}
		t.Logf("%d syncs, %d pieces", syncs, w.made)
	})
}

// A value vouches for the pieces that came before it. It must not outlive any of them, whichever disk they were on.
func TestAGroupThatLacksPiecesAfterADiskIsMissingOrRolledBackHasNoValue(t *testing.T) {
	eachMovingSeed(t, 6, func(t *testing.T, w *movingWorkload) {
		must(t, w.boot())
		var vouched [][]Piece // by value
		var all []Piece
		w.process.Go(func() {
			for n := uint64(1); n < 250; n++ {
				vouched = append(vouched, all)
				all = append(slices.Clone(all), piece(0, n, 100))
				w.failOn(errors.Join(w.SetValue(0, []byte{byte(len(vouched) - 1)}), w.Put(all[len(all)-1])))
				env.Sleep(w.process, w.world.UpTo(10*time.Millisecond))
			}
		})
		w.shuffle(1)
		lost := 0
		for range 60 {
			victim := w.world.IntN(len(w.mems))
			old := w.mems[victim].Synced(w.world.Rand)
			w.world.Run(w.world.UpTo(20 * time.Millisecond))
			c := w.copyWith()
			c.mems[victim] = old.Clone(c.world.Rand)
			if w.world.IntN(3) == 0 {
				c.mems[victim] = disk.NewMem(c.world.Rand)
			}
			must(t, c.boot())
			lost += len(c.LostGroups())
			c.Rehome(0)
			if info, _ := c.Group(0); len(info.Value) > 0 {
				c.holds(vouched[info.Value[0]]...)
			}
			c.world.Close()
		}
		if lost == 0 {
			t.Fatal("no group was ever found lost")
		}
	})
}

func (r *rig) fillWith(g func(n uint64) record.GroupID, size int) (all []Piece) {
	r.t.Helper()
	r.fails(ErrFull, func() error {
		for n := uint64(1); ; n++ {
			p := piece(g(n), n, size)
			if err := r.Put(p); err != nil {
				return err
			}
			all = append(all, p)
		}
	})
	return all
}

func sized(mib ...int64) func(*rig) {
	return func(r *rig) {
		for i, size := range mib {
			r.mems[i].SetCapacity(size << 20)
		}
	}
}

func TestNoPutFailsWhileADiskHasRoom(t *testing.T) {
	for _, groups := range []uint64{1, 7} {
		r := started(t, 3, sized(2, 6, 4))
		all := r.fillWith(func(n uint64) record.GroupID { return record.GroupID(n % groups) }, 50_000)
		for _, d := range r.Disks() {
			if d.Room > 60_000 {
				t.Fatalf("with %d groups, a put failed beside %+v", groups, d)
			}
		}
		r.put(all[0]) // which it has
		must(t, r.boot())
		r.holds(all...)
	}
}

func (r *rig) fills() (fills []float64) {
	for _, d := range r.Disks() {
		fills = append(fills, float64(d.Used)/float64(d.Used+d.Room))
	}
	return fills
}

func TestAnAddedDiskTakesItsShareAndThenNothingMoves(t *testing.T) {
	r := started(t, 1, sized(8))
	all := r.fillWith(func(n uint64) record.GroupID { return record.GroupID(n % 30) }, 50_000)
	r.mems = append(r.mems, disk.NewMem(r.world.Rand))
	r.mems[1].SetCapacity(24 << 20)
	must(t, r.boot())
	r.world.Run(time.Minute)
	before := r.volumes[1].state.Applied
	r.world.Run(time.Minute)
	if fills := r.fills(); slices.Max(fills)-slices.Min(fills) > evenWithin || r.volumes[1].state.Applied != before {
		t.Fatalf("the disks are %v full, and have gone from frame %d to %d", fills, before, r.volumes[1].state.Applied)
	}
	r.holds(all...)
}

func TestPiecesLeaveRoomForTheRecordsWhileOtherDisksHaveSome(t *testing.T) {
	r := started(t, 2, sized(8, 8))
	for n := range uint64(150) {
		r.put(piece(record.GroupID(n%30), n+1, 50_000))
	}
	r.options.KeepFree = func() int64 { return 5 << 20 }
	r.world.Run(time.Minute)
	if first := r.Disks()[0]; first.Room < 5<<20 {
		t.Fatalf("%+v", first)
	}
}

// spread returns a store whose group 1 is half-way from the first disk to the second.
func spread(t *testing.T) (r *rig, all []Piece) {
	r = started(t, 2, func(r *rig) { r.tuning.QueueBytes = 4 * 5 * 9000 })
	for n := range uint64(10) {
		all = append(all, piece(1, 3*(n+1), 9000))
	}
	r.put(all...)
	r.must(func() error {
		m := move{r.groups[1], r.volumes[0], r.volumes[1]}
		err := errors.Join(r.SetValue(1, []byte("value")), r.makeHome(m))
		_, moveErr := r.moveBatch(m, record.BlobID{})
		return errors.Join(err, moveErr)
	})
	return r, all
}

func TestAPositionOutlivesAMoveAndItsRestarts(t *testing.T) {
	r, all := spread(t)
	var f follower
	for _, wait := range []time.Duration{0, 0, time.Minute, 0} {
		r.world.Run(wait)
		must(t, r.boot())
		r.must(func() error { return f.catchUp(r.Store, 1, all...) })
	}
	if f.voids > 0 || slices.Max(slices.Collect(maps.Values(f.seen))) > 2 || len(r.groups[1].parts) != 1 {
		t.Fatalf("%+v", f)
	}
}

func TestAGroupThatLosesOneOfItsDisksGoesOnWithTheRest(t *testing.T) {
	for victim := range 2 {
		r, all := spread(t)
		left, gone := all[:5], all[5:]
		if victim == 1 {
			left, gone = gone, left
		}
		r.must(func() error {
			r.volumes[victim].fail(disk.ErrIO)
			return nil
		})
		r.holds(left...)
		r.getFails(ErrDiskFailed, gone[0])
		r.fails(ErrDiskFailed, func() error { return r.Put(gone[0]) })
		r.fails(ErrDiskFailed, func() error { return new(follower).catchUp(r.Store, 1) })
		r.Rehome(1)
		r.must(func() error { return groupModel{pieces: left}.compareMoving(r.Store, 1) })

		var f follower
		r.must(func() error { return errors.Join(r.Put(piece(1, 99, 9)), f.catchUp(r.Store, 1, left...)) })
		counted := r.withFaults()
		if counted.reads > 10 {
			t.Errorf("a start with the disk back took %d reads", counted.reads)
		}
		r.must(func() error { return f.catchUp(r.Store, 1, all...) })
	}
}

func TestAPieceThatWasLostOnOneDiskIsReplacedOnAnother(t *testing.T) {
	r, all := spread(t)
	r.must(func() error {
		row, err := r.volumes[0].find(all[9].ID)
		return errors.Join(err, r.volumes[0].data.files[0].WriteAt(row.Extents[0].Start.bytes(), []byte("rot")))
	})
	r.getFails(ErrCorrupt, all[9])
	r.world.Run(time.Minute)
	r.lost(all[9].ID)
	if parts := r.groups[1].parts; len(parts) != 1 {
		t.Fatalf("the loss keeps the group on %d disks", len(parts))
	}
	r.put(all[9])
	r.lost()
	r.holds(all...)

	r, all = spread(t) // and again, while the loss is listed on the disk that is being left
	r.must(func() error {
		row, err := r.volumes[0].find(all[9].ID)
		return errors.Join(err, r.volumes[0].submit(&change{op: loseOp(all[9].ID, row)}).Wait(), r.Put(all[9]))
	})
	r.world.Run(time.Minute)
	r.lost()
	r.holds(all...)
}

func TestARetiredDiskIsEmptiedAndErasedThroughRestarts(t *testing.T) {
	r := started(t, 3, sized(6, 10, 6))
	var all []Piece
	for n := range uint64(160) { // in groups that fit on no other disk whole
		all = append(all, piece(record.GroupID(n/150), n+1, 50_000))
	}
	r.put(all...)
	r.world.Run(time.Minute)
	r.fails(ErrInvalid, func() error { return r.Retire("disk0", true) })
	r.fails(ErrInvalid, func() error { return r.Retire("disk9", true) })
	r.must(func() error {
		return errors.Join(r.Retire("disk2", true), r.Retire("disk2", false), r.Retire("disk1", true))
	})
	for life := time.Second; !errors.Is(r.Disks()[1].Err, ErrRetired); life += 20 * time.Millisecond {
		if life > 10*time.Second {
			t.Fatalf("%+v", r.Disks())
		}
		must(t, r.boot())
		r.world.Run(life)
	}
	if size := r.mems[1].FolderSize(); size > r.tuning.LogSize+2*pageSize || len(r.losses) > 0 {
		t.Fatalf("%d bytes are left on it, and %v were lost", size, r.losses)
	}
	r.mems = slices.Delete(r.mems, 1, 2)
	must(t, r.boot())
	r.holds(all...)
	if lost := r.LostGroups(); len(lost) > 0 {
		t.Fatal(lost)
	}
}

func TestAPieceThatIsDroppedAsItMovesStaysDropped(t *testing.T) {
	r, p := started(t, 2), piece(1, 1, 9000)
	f := r.withFaults()
	r.put(p)
	f.readTime = tick / 2
	r.process.Go(func() { r.carryOut(move{r.groups[1], r.volumes[0], r.volumes[1]}) })
	r.world.Run(tick / 4)
	r.must(func() error { return r.Drop(p.ID).Wait() })
	r.world.Run(tick)
	r.getFails(ErrNotFound, p)
}

func TestAReadFollowsAPieceThatMovesPastIt(t *testing.T) {
	r, p := started(t, 2), piece(1, 1, 9000)
	r.put(p)
	r.must(func() error {
		moved := false
		has, err := r.has(1, func(v *volume) (pieceRow, error) {
			if !moved { // between the choice of disks and the look at the first
				moved = r.carryOut(move{r.groups[1], r.volumes[0], r.volumes[1]})
			}
			return v.find(p.ID)
		})
		if err == nil && !has {
			return ErrNotFound
		}
		return err
	})
}

func TestAStartMissesTheDiskOntoWhichAGroupHasOverflowed(t *testing.T) {
	r := started(t, 2)
	r.put(piece(1, 1, 9000))
	r.mems[0].SetCapacity(0)
	r.put(piece(1, 2, 9000))
	r.mems[0].SetCapacity(1 << 40)
	r.mems = r.mems[:1]
	must(t, r.boot())
	if lost := r.LostGroups(); !slices.Equal(lost, []record.GroupID{1}) {
		t.Fatalf("the lost groups are %v", lost)
	}
}

func TestAStartFinishesTellingThePartsOfEachOther(t *testing.T) {
	r := started(t, 2)
	r.put(piece(1, 1, 9000))
	before := r.mems[0].Synced(r.world.Rand)
	r.must(func() error { return r.makeHome(move{r.groups[1], r.volumes[0], r.volumes[1]}) })
	r.mems[0] = before // as if the power had gone when only the new home had the layout
	must(t, r.boot())
	r.put(piece(1, 2, 9000))
	r.mems = r.mems[:1]
	must(t, r.boot())
	if lost := r.LostGroups(); !slices.Equal(lost, []record.GroupID{1}) {
		t.Fatalf("the lost groups are %v", lost)
	}
}
