package records

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

// The last room of a disk is compaction's, since that must write before it can free. Writes that would take it wait while
// the compactor goes after any garbage at all. Where even that has no room, dead bodies are punched out, which needs none.

const (
	essentialPatience = 2 * time.Second
	// journalPatience is short, since reads may wait for a fence.
	journalPatience = 500 * time.Millisecond
	demandPoll      = 2 * time.Millisecond
)

// demand is how writes that are short of room and the compactor hear of each other.
type demand struct {
	raised atomic.Bool   // since the compactor last planned
	heeded atomic.Bool   // the compactor is running, and not resting after a failure
	unmet  atomic.Uint64 // how often it has found nothing to free

	mu sync.Mutex
	// punchedAt has the live bytes of each segment at its last punching.
	punchedAt map[segmentID]int64
}

// AwaitEssentialRoom waits a little if an essential batch would be refused, for as long as garbage is giving way.
// It reports whether more is to come, so that a refusal now need not be the last word.
func (s *Store) AwaitEssentialRoom() (givingWay bool) {
	return s.demandRoom(essentialPatience, s.space.crowdsEssential)
}

// yieldToCompaction lets the compactor go before the journal's next group, unless it waits for that very group.
func (l *lane) yieldToCompaction() {
	l.s.demandRoom(journalPatience, func() bool {
		return l.id == journalLane && l.s.space.crowdsCompaction() && l.segmentLimit() > 0
	})
}

// demandRoom reports whether its patience has ended before the compactor's work.
func (s *Store) demandRoom(patience time.Duration, isShort func() bool) (impatient bool) {
	if !isShort() {
		return false
	}
	d := &s.demand
	unmet, deadline := d.unmet.Load(), s.rt.Elapsed()+patience
	for isShort() && d.heeded.Load() && d.unmet.Load() == unmet {
		if s.rt.Elapsed() >= deadline {
			return true
		}
		d.raised.Store(true)
		s.wakePack.Notify()
		env.Sleep(s.rt, demandPoll)
	}
	return false
}

// punchWhile gives the pages of dead bodies back to the device, for as long as that is short of room.
func (s *Store) punchWhile(isShort func() bool) {
	if !isShort() {
		return
	}
	s.applyMu.Lock()
	ids, rows := s.segments.KeyValues()
	flushed := s.flushed
	s.applyMu.Unlock()
	for i, id := range ids {
		if !isShort() || s.background.Stopped() {
			return
		}
		// A replay checks every frame's data, dead or not.
		if id.number() < flushed[id.lane()].Segment() && rows[i].Size-rows[i].Live >= disk.PageSize && s.demand.notePunch(id, rows[i].Live, len(ids)) {
			s.punchDeadBodies(id)
		}
	}
}

// notePunch reports whether anything in a segment has died since it was last punched.
func (d *demand) notePunch(id segmentID, live int64, segments int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.punchedAt == nil || len(d.punchedAt) > 2*segments {
		d.punchedAt = map[segmentID]int64{}
	}
	was, punched := d.punchedAt[id]
	d.punchedAt[id] = live
	return !punched || live < was
}

// punchDeadBodies is for a segment that no replay reads. An inline body dies only by a synced frame, so no crash revives it.
func (s *Store) punchDeadBodies(id segmentID) {
	var failure error
	err := s.segmentBodies(id, func(b body) bool {
		if b.row != (inline{}) || b.place.Len < disk.PageSize {
			return true
		}
		var live *moveOp
		if live, failure = s.moveOf(b); live == nil && failure == nil {
			failure = s.files.punch(b.place)
		}
		return failure == nil
	})
	if err := errors.Join(err, failure); err != nil && s.hasSegment(id) {
		s.log.Warn("cannot free the pages of deleted files", "segment", id.fileName(), "error", err)
	}
	s.space.measure()
}

// makeRoomToStart frees pages on a device that is too full for the index to open. o.Index is a draft, which it closes.
// It leaves o.Disk open, and any damage for Open to find.
func makeRoomToStart(o Options) error {
	s := newStore(o)
	s.closed.Store(true) // so no failure is fatal
	err := s.recover(o.Tuning)
	if err == nil {
		s.punchWhile(s.Full)
	}
	return errors.Join(err, s.closeFiles())
}
