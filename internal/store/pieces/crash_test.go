package pieces

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

var seedFactor = flag.Int("seeds", 1, "run this many times the usual number of seeds")

// groupModel is what a group should hold. It is never changed in place.
type groupModel struct {
	pieces []Piece // in order of arrival
	value  []byte
	shown  record.Position // a Head that it has had
}

func (m groupModel) without(ids ...record.BlobID) groupModel {
	m.pieces = slices.DeleteFunc(slices.Clone(m.pieces), func(p Piece) bool { return slices.Contains(ids, p.ID) })
	return m
}

// compare checks every way of looking at a group against the model.
func (m groupModel) compare(s *Store, g record.GroupID) error {
	var ids, arrived []record.BlobID
	var infos, listed []Info
	var size int64
	for _, p := range m.pieces {
		ids, infos = append(ids, p.ID), append(infos, Info{p.ID, p.Key, p.Data.Len()})
		size += int64(p.Data.Len())
	}
	slices.SortFunc(infos, func(a, b Info) int { return a.ID.Compare(b.ID) })
	page := Arrivals{More: true}
	for page.More {
		var err error
		if page, err = s.Since(g, page.Next, 3); err != nil {
			return err
		}
		arrived = append(arrived, page.IDs...)
	}
	for after := (record.BlobID{}); ; after = listed[len(listed)-1].ID {
		more, err := s.ListKeys(g, after, 3)
		if err != nil {
			return err
		}
		if len(more) == 0 {
			break
		}
		listed = append(listed, more...)
	}
	info, err := s.Group(g)
	switch {
	case err != nil:
		return err
	case !slices.Equal(arrived, ids) || !slices.Equal(listed, infos):
		return fmt.Errorf("group %d has arrivals %x and lists %d, want %x", g, arrived, len(listed), ids)
	case info.Pieces != int64(len(ids)) || info.Bytes != size || !bytes.Equal(info.Value, m.value) || info.Head != page.Next:
		return fmt.Errorf("group %d is %+v, want %d pieces, %d bytes and value %q", g, info, len(ids), size, m.value)
	case m.shown != record.Position{} && !s.Continues(g, m.shown):
		return fmt.Errorf("group %d has forgotten %v", g, m.shown)
	}
	return holds(s, m.pieces...)
}

// outcome is a group before and after the change that is under way. A crash must leave one of the two.
type outcome struct{ before, after groupModel }

// workload has one task for each group, so that the groups share commits and space while each has a simple model.
type workload struct {
	*rig
	groups [4]outcome
	made   uint64
}

func (w *workload) step(g record.GroupID) error {
	o := &w.groups[g]
	var change func() error
	switch choice := w.world.IntN(20); {
	case choice == 0:
		o.after = groupModel{}
		change = func() error { return w.DropGroup(g).Wait() }
	case choice == 1:
		o.after.value = fmt.Append(nil, w.world.Uint64())
		change = func() error { return w.SetValue(g, o.after.value) }
	case choice == 2 && len(o.before.pieces) > 0:
		change = func() error { return w.Put(o.before.pieces[0]) }
	case choice == 3:
		env.Sleep(w.process, w.world.UpTo(100*time.Millisecond))
		return o.before.compare(w.Store, g)
	case w.world.IntN(8) < len(o.before.pieces):
		id := o.before.pieces[w.world.IntN(len(o.before.pieces))].ID
		o.after = o.before.without(id)
		change = func() error { return w.Drop(id).Wait() }
	default:
		w.made++
		p := piece(g, w.made, 1+w.world.IntN(80_000>>w.world.IntN(5)))
		o.after.pieces = append(slices.Clone(o.before.pieces), p)
		change = func() error { return w.Put(p) }
	}
	if err := change(); err != nil {
		return err
	}
	head, err := w.Head(g)
	if err == nil {
		o.after.shown = head
	}
	o.before = o.after
	return err
}

// run lets every group take steps for a while, and returns the first failure.
func (w *workload) run(d time.Duration) (failure error) {
	for g := range record.GroupID(len(w.groups)) {
		w.process.Go(func() {
			for failure == nil {
				err := w.step(g)
				if failure == nil {
					failure = err
				}
			}
		})
	}
	w.world.Run(d)
	return errors.Join(failure, w.world.Err())
}

// resume boots after a crash, and finds out which way each change went.
func (w *workload) resume() error {
	if err := w.boot(); err != nil {
		return err
	}
	return w.do(func() error {
		for g := range record.GroupID(len(w.groups)) {
			o := &w.groups[g]
			err := o.before.compare(w.Store, g)
			if err == nil {
				o.after = o.before
			} else if other := o.after.compare(w.Store, g); other != nil {
				return errors.Join(err, other)
			}
			o.before = o.after
		}
		return nil
	})
}

// crashCopy cuts the power of a copy of the disk, and checks what is left. Some copies are crashed again as they recover.
func (w *workload) crashCopy(again bool) error {
	c := &workload{rig: newRig(w.t, w.world.Uint64(), 0), groups: w.groups}
	defer c.world.Close()
	m := w.mems[0].Clone(c.world.Rand)
	c.mems, c.tuning, c.within = []*disk.Mem{m}, w.tuning, w.within
	m.ScramblingPowerLoss()
	if again {
		m.OnSync(func() { c.failOn(c.crashCopy(false)) })
	}
	if err := c.resume(); err != nil {
		return err
	}
	c.world.Run(c.within)
	return c.do(c.volumes[0].audit)
}

func (r *rig) failOn(err error) {
	if err != nil {
		r.world.Fail(err)
	}
}

// audit checks that every page is either free or in exactly one piece, and that the free ones are erased.
func (v *volume) audit() error {
	all, used := newExtentSet(), page(0)
	var faults error
	add := func(e extent) {
		if !all.add(e) {
			faults = errors.Join(faults, fmt.Errorf("%+v has two uses", e))
		}
	}
	var free []extent
	for n := range v.data.files {
		more, err := freeExtents(v.index, v.data.usable(n))
		free, faults = append(free, more...), errors.Join(faults, err)
	}
	for _, e := range free {
		add(e)
		file, sizeErr := v.data.written(int(e.Start / v.data.FilePages))
		b, err := v.data.read(extent{e.Start, min(e.Pages, max(file.end(), e.Start)-e.Start)})
		if err := errors.Join(sizeErr, err); err != nil || bytes.Count(b, []byte{0}) != len(b) {
			faults = errors.Join(faults, err, fmt.Errorf("%+v is free and not erased", e))
		}
	}
	err := scanRows(v.index, pieceTable.start(), pieceTable.end(), func(_ []byte, row pieceRow) bool {
		for _, e := range row.Extents {
			add(e)
		}
		used += totalPages(row.Extents)
		return true
	})
	for _, e := range v.space.cold.byStart.Items() {
		if isFree, err := allFree(v.index, e); !isFree {
			faults = errors.Join(faults, err, fmt.Errorf("%+v is cold and used", e))
		}
	}
	if all.count() != len(v.data.files) || all.pages != v.data.usablePages() || used != v.state.Used || v.space.known() != v.space.cold.pages || v.state.Dropped != 0 {
		faults = errors.Join(faults, fmt.Errorf("pages have leaked: %v, %+v", all.byStart.Items(), v.state))
	}
	return errors.Join(faults, err)
}

func eachSeed(t *testing.T, seeds int, test func(t *testing.T, w *workload)) {
	for seed := range uint64(seeds * *seedFactor) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			w := &workload{rig: newRig(t, seed, 1)}
			defer w.world.Close()
			w.within = 50 * time.Millisecond
			w.tuning.Slack = 64 << 10
			w.tuning.Scrub = 20 * time.Millisecond
			if seed%2 == 1 {
				w.tuning.FileSize = 256 << 10
				w.mems[0].SetCapacity(2 << 20)
			}
			test(t, w)
		})
	}
}

func TestTheStoreActsAsAMap(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, w *workload) {
		w.mems = append(w.mems, w.mems[0].Clone(w.world.Rand))
		for range 5 {
			must(t, w.resume())
			must(t, w.run(300*time.Millisecond))
		}
	})
}

func TestCrashAtEverySync(t *testing.T) {
	eachSeed(t, 6, func(t *testing.T, w *workload) {
		m, syncs := w.mems[0], 0
		m.OnSync(func() {
			syncs++
			w.failOn(w.crashCopy(syncs%16 == 0))
		})
		for life := range 6 {
			must(t, w.resume())
			must(t, w.run(w.world.Between(20*time.Millisecond, 60*time.Millisecond)))
			w.kill()
			switch life % 3 {
			case 0:
				m.ScramblingPowerLoss()
			case 1:
				must(t, w.resume())
				m.FailSync()
				if err := w.run(time.Second); !errors.Is(err, ErrDiskFailed) {
					t.Fatalf("after a failed sync: %v", err)
				}
			}
		}
		t.Logf("%d syncs, %d pieces", syncs, w.made)
	})
}
