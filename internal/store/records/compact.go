package records

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"time"

	"baton.example/baton/internal/store/seglog"
	"baton.example/baton/internal/sys/env"
)

const (
	// spaceTarget is the ratio of stored to live bytes above which compaction runs.
	spaceTarget = 1.32
	// maxLiveShare is the share of live bytes above which a segment is not worth rewriting.
	maxLiveShare = 0.95
	// maxLiveShareOnDemand takes its place while a write waits for the last room.
	maxLiveShareOnDemand = 0.99
	// packInterval is how often an idle store looks at its garbage and at the free space.
	packInterval = 2 * time.Second
	// skipFailedFor is how long a segment is left alone after its compaction has failed, so that others get their turn.
	skipFailedFor = 10 * time.Minute
	// moveBytes is how much compaction reads before it waits for its writes.
	moveBytes = 4 << 20
)

// plan is what the compactor should do next.
type plan struct {
	victim segmentID // zero if there is none
	ended  bool      // whether the victim has ended
	// flush says that enough segments are empty to be worth a checkpoint, which unlinks them.
	flush bool
	// needsBallast says that the victim's live bodies fit only in the ballast's room.
	needsBallast bool
}

// runCompactor keeps the garbage in the segments within bounds.
func (s *Store) runCompactor() {
	failedAt := map[segmentID]time.Duration{}
	defer s.demand.heeded.Store(false)
	for !s.background.Stopped() && s.failed() == nil {
		maps.DeleteFunc(failedAt, func(_ segmentID, at time.Duration) bool { return s.clock()-at > skipFailedFor })
		s.space.measure()
		s.demand.heeded.Store(true)
		demanded := s.demand.raised.Swap(false)
		if demanded {
			s.punchWhile(s.space.crowdsEssential)
		}
		pressed := demanded && s.space.crowdsEssential()
		var err error
		switch p := s.plan(failedAt, pressed); {
		case p.flush:
			err = s.checkpoint()
		case p.victim == 0:
			if pressed {
				s.demand.unmet.Add(1)
			}
			err = s.space.keepBallast()
			s.wakePack.Wait(env.UntilTick(s.rt, packInterval))
		case p.needsBallast:
			err = s.disk.Remove(ballastName)
		case !p.ended:
			err = s.lanes[p.victim.lane()].roll(p.victim.number()).Wait()
		default:
			err = s.compact(p.victim)
			if err != nil && !errors.Is(err, ErrFull) && !errors.Is(err, ErrBusy) {
				failedAt[p.victim] = s.clock()
			}
		}
		if err != nil && s.failed() == nil {
			s.log.Warn("compaction is held up", "error", err)
			s.demand.heeded.Store(false)
			s.background.Sleep(packInterval)
		}
	}
}

// plan picks the segment with the most garbage for the cost of moving the rest. It weights that by age, since a young
// segment's bytes are likely to die by themselves. On a nearly full disk it does not wait for that.
func (s *Store) plan(skipped map[segmentID]time.Duration, pressed bool) (p plan) {
	low, now := s.space.low(), s.clock()
	room, mostLive, ballast := s.roomForMoves(), maxLiveShare, int64(0)
	if pressed {
		mostLive, ballast = maxLiveShareOnDemand, s.space.ballast.Load()
	}
	var stored, live, empty, fullest int64
	var best float64
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	s.segments.Scan(func(id segmentID, r segmentRow) bool {
		fullest = max(fullest, r.Live)
		ended := s.state.ended(id)
		switch {
		case ended && r.Live == 0:
			empty += r.Size
			return true
		case ended:
			stored, live = stored+r.Size, live+min(r.Live, r.Size)
		case !low || r.Size-r.Live < s.tuning.SegmentSize/4:
			return true
		}
		share := float64(r.Live) / float64(r.Size)
		score := (1 - share) / (1 + share)
		if !low {
			score *= math.Sqrt(float64(max(now-r.Written, 1)))
		}
		_, skip := skipped[id]
		if !skip && share <= mostLive && score > best && r.Live <= room+ballast {
			best, p.victim, p.ended, p.needsBallast = score, id, ended, r.Live > room
		}
		return true
	})
	s.space.fullest.Store(fullest)
	if !low && float64(stored) <= spaceTarget*float64(live) {
		p.victim = 0
	}
	p.flush = empty > 0 && low || empty > max(2*s.tuning.SegmentSize, live/32)
	return p
}

// roomForMoves leaves some room for deletes.
func (s *Store) roomForMoves() int64 { return max(s.space.room()-s.tuning.SegmentSize/2, 0) }

// compact moves a segment's live bodies to the moved lane. The next checkpoint unlinks it.
func (s *Store) compact(id segmentID) error {
	defer s.takeSegmentTurn()()
	// Otherwise each move would leave a row in deadBodies.
	if err := s.unsweep(id); err != nil {
		return err
	}
	m := mover{s: s}
	err := s.segmentBodies(id, m.move)
	m.wait()
	if m.err != nil || s.background.Stopped() || s.isEmpty(id) {
		return m.err
	}
	if err != nil && !isBadSegment(err) {
		return err
	}
	// The segment's own account of its bodies is damaged, but each body has its checksum in the index.
	s.log.Error("searching the index for what a damaged segment holds", "segment", id.fileName(), "error", err)
	err = s.indexedBodies(id, m.move)
	m.wait()
	if m.err == nil && err == nil && !s.background.Stopped() && !s.isEmpty(id) {
		return errors.New(id.fileName() + " counts live bytes that nothing points to")
	}
	return cmp.Or(m.err, err)
}

func (s *Store) isEmpty(id segmentID) bool {
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	r, _ := s.segments.Get(id)
	return r.Live == 0
}

// segmentBodies yields every body that was ever written to a segment, live or not.
func (s *Store) segmentBodies(id segmentID, yield func(body) bool) error {
	r, err := seglog.OpenReader(s.disk, id.lane().String(), id.number())
	if err != nil {
		return err
	}
	var bad error
	err = r.Frames(func(f seglog.Frame) bool {
		var w *write
		if w, bad = s.decodeFrame(id.lane(), f); bad != nil {
			return false
		}
		for _, p := range w.bodies(id.lane()) {
			if p.place.Len > 0 && !yield(p) {
				return false
			}
		}
		return true
	})
	return errors.Join(err, bad, r.Close())
}

// indexedBodies yields a segment's live bodies, at the cost of reading the whole index.
func (s *Store) indexedBodies(id segmentID, yield func(body) bool) error {
	for from := []byte(nil); ; {
		page, next, err := s.bodyPage(from)
		for _, p := range page {
			if p.place.segment() == id && !yield(p) {
				return err
			}
		}
		from = next
		if from == nil || err != nil || s.background.Stopped() {
			return err
		}
	}
}

func (w *write) bodies(lane laneID) (all []body) {
	if op := w.move; op != nil {
		return []body{{op.Key, op.place(lane, &w.frame), op.row()}}
	}
	for i, carried := 0, 0; w.batch != nil && i < len(w.batch.Entries); i++ {
		e := &w.batch.Entries[i]
		all = append(all, body{e.Key, w.batch.body(i, &w.frame), inline{}})
		if row := e.Record.Carried(); row != nil {
			all = append(all, body{e.Key.Row(row.Origin), w.batch.CarriedBodies[carried].in(&w.frame), inline{}})
			carried++
		}
	}
	return all
}

// mover copies bodies to the moved lane, a bounded number of bytes at a time.
type mover struct {
	s       *Store
	tickets []*Ticket
	bytes   int
	err     error
}

// move copies a body if it is live, and reports whether to go on.
func (m *mover) move(p body) bool {
	op, err := m.s.moveOf(p)
	if op != nil {
		var data []byte
		if data, err = m.s.readBody(p); err == nil {
			m.s.space.copied.Add(int64(len(data) + moveOverhead))
			m.tickets = append(m.tickets, m.s.submitMove(movedLane, op, data))
			m.bytes += len(data) + moveOverhead
		} else if errors.Is(err, errMoved) || errors.Is(err, ErrCorrupt) {
			err = nil // the index no longer points at it
		}
	}
	m.err = err
	if m.bytes >= moveBytes {
		m.wait()
	}
	return m.err == nil && !m.s.background.Stopped()
}

func (m *mover) wait() {
	for _, t := range m.tickets {
		m.err = cmp.Or(m.err, t.Wait())
	}
	m.tickets, m.bytes = nil, 0
}

// moveOf returns the frame that would move a body, or nil if the index does not point at it.
func (s *Store) moveOf(p body) (*moveOp, error) {
	at, op, err := p.row.lookUp(s, p.key)
	if err != nil || at != p.place {
		return nil, err
	}
	return op, nil
}
