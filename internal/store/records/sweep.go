package records

import (
	"cmp"
	"encoding/binary"
	"errors"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/seglog"
	"baton.example/baton/internal/sys/env"
)

// The eraser sweeps each segment once: it blanks every frame but those that hold just one live body. From then on each
// body that dies there gets a row in the table deadBodies, so later passes cost in proportion to the deletes.

// takeSegmentTurn keeps compaction from reading a frame that is being blanked. It returns the function that ends the turn.
func (s *Store) takeSegmentTurn() (end func()) {
	s.segmentTurn.Take(env.Forever)
	return func() { s.segmentTurn.Put(struct{}{}) }
}

func (s *Store) segment(id segmentID) (r segmentRow, known bool) {
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	return s.segments.Get(id)
}

// unsweep makes the next pass look at the whole segment again.
func (s *Store) unsweep(id segmentID) error {
	return s.update(func(t *txn) {
		if r, _ := s.segments.Get(id); r.Swept {
			r.Swept = false
			t.setSegment(id, r)
		}
	})
}

// sweepOrCompact takes the way that writes less. It also gathers the small segments that frequent passes leave.
func (s *Store) sweepOrCompact(id segmentID, r segmentRow) error {
	hasRoom := r.Live == 0 || r.Live <= s.roomForMoves()
	if !hasRoom || r.Live > r.Size/2 && r.Size >= s.tuning.SegmentSize/8 {
		err := s.sweep(id)
		if !hasRoom || !isBadSegment(err) {
			return err
		}
	}
	if err := s.compact(id); err != nil || !s.background.Stopped() {
		return err
	}
	return disk.ErrInterrupted
}

// sweeper sorts the frames of one segment.
type sweeper struct {
	mover
	lane laneID
	dead []seglog.Pos
	kept int64 // counted as segmentRow.Live is
	// noRoom says that a frame stays as it is, since the disk has no room for its live bodies.
	noRoom bool
}

func (s *Store) sweep(id segmentID) error {
	defer s.takeSegmentTurn()()
	r, err := seglog.OpenReader(s.disk, id.lane().String(), id.number())
	if err != nil {
		return err
	}
	w := sweeper{mover: mover{s: s}, lane: id.lane()}
	err = r.Frames(w.sort)
	w.wait()
	if s.background.Stopped() {
		w.err = disk.ErrInterrupted
	}
	if err = cmp.Or(w.err, err); err == nil {
		err = s.blank(r, w.dead)
	}
	if err := errors.Join(err, r.Close()); err != nil {
		return err
	}
	if w.noRoom {
		return ErrFull
	}
	return s.update(func(t *txn) {
		// If a body that was kept has died meanwhile, it has no row. Its death calls for another pass, which sweeps again.
		if row, known := s.segments.Get(id); known && row.Live == w.kept {
			row.Swept = true
			t.setSegment(id, row)
		}
	})
}

// sort keeps a frame or lists it as dead, and reports whether to go on. It moves the live bodies out of a frame that
// holds anything else, since one name cannot be blanked without the rest.
func (w *sweeper) sort(f seglog.Frame) bool {
	decoded, err := w.s.decodeFrame(w.lane, f)
	if err != nil {
		w.err = err
		return false
	}
	bodies := decoded.bodies(w.lane)
	alone := len(bodies) == 1 && (decoded.batch == nil || len(decoded.batch.Values) == 0)
	for _, p := range bodies {
		if p.place.Len == 0 {
			continue
		}
		move, err := w.s.moveOf(p)
		switch {
		case err != nil:
			w.err = err
			return false
		case move == nil:
		case alone:
			w.kept += liveSize(p.key, p.place)
			return true
		case int64(p.place.Len) > w.s.roomForMoves():
			w.noRoom = true
			return true
		case !w.move(p):
			return false
		}
	}
	w.dead = append(w.dead, f.Pos)
	return !w.s.background.Stopped()
}

func (s *Store) blank(r *seglog.Reader, frames []seglog.Pos) error {
	for _, at := range frames {
		if err := r.Blank(at); err != nil {
			return err
		}
	}
	if err := disk.Insist(s.awaitRoom, r.Sync); err != nil {
		return s.fail(err) // a second try would find zeros in the page cache, and write nothing
	}
	return nil
}

func deadBodyKey(p place) []byte {
	return binary.BigEndian.AppendUint64(deadBodies.number(uint64(p.Lane)), uint64(p.Pos))
}

// blankDeadBodies works off the table deadBodies, which is in order of segment.
func (p *erasePass) blankDeadBodies() error {
	for from := deadBodies.start(); from != nil; {
		var page []place
		var err error
		from, err = scanPage(p.s.index, from, deadBodies.end(), func(_ []byte, body *place) { page = append(page, *body) })
		if err != nil {
			return p.s.checked(err)
		}
		for len(page) > 0 {
			n := 1
			for n < len(page) && page[n].segment() == page[0].segment() {
				n++
			}
			if !p.goOn() {
				return disk.ErrInterrupted
			}
			if err := p.s.eraseBodies(page[:n]); err != nil {
				return err
			}
			page = page[n:]
		}
	}
	return nil
}

// eraseBodies blanks the frames of some dead bodies of one segment, and deletes their rows.
func (s *Store) eraseBodies(bodies []place) error {
	err := s.blankBodies(bodies)
	if isBadSegment(err) {
		err = s.unsweep(bodies[0].segment()) // it is gone, or the sweep will find the damage and compact it
	}
	if err != nil {
		return err
	}
	return s.update(func(t *txn) {
		for _, body := range bodies {
			t.delete(deadBodyKey(body))
		}
	})
}

func (s *Store) blankBodies(bodies []place) error {
	defer s.takeSegmentTurn()()
	id := bodies[0].segment()
	r, err := seglog.OpenReader(s.disk, id.lane().String(), id.number())
	if err != nil {
		return err
	}
	frames := make([]seglog.Pos, len(bodies))
	for i := 0; i < len(bodies) && err == nil; i++ {
		frames[i], err = r.FrameOf(bodies[i].Pos, bodies[i].Len)
	}
	if err == nil {
		err = s.blank(r, frames)
	}
	return errors.Join(err, r.Close())
}
