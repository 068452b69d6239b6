package records

import (
	"errors"
	"time"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/seglog"
	"baton.example/baton/internal/sys/env"
)

// What the store drops stays in its files at first: in the frames that brought it, in the change log, and in the index's
// old tables. A pass of the eraser removes it from all three. A pass begins when the oldest drop is half as old as the
// deadline, so a store that drops nothing does nothing.

// SetEraseDeadline sets how soon what is deleted or replaced must be in none of the store's files.
// Nothing is erased before the first call. Time for which the store was closed does not count.
func (s *Store) SetEraseDeadline(d time.Duration) {
	if s.eraseDeadline.Swap(int64(d)) != int64(d) {
		s.wakeEraser.Notify()
	}
}

// EraseIsLate reports whether the files may hold something that was dropped longer ago than the deadline,
// or a note that is as old. That keeps a name here, and blobs on their holders.
func (s *Store) EraseIsLate() bool {
	first, deadline := s.firstDrop(), time.Duration(s.eraseDeadline.Load())
	if deadline == 0 {
		return false
	}
	due := s.clock() - deadline
	late := first != 0 && first < due
	err := s.Notes(NoteID{}, due, func(Note) bool {
		late = true
		return false
	})
	return late || err != nil
}

func (s *Store) firstDrop() time.Duration {
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	return s.state.FirstDrop
}

// noteDrop records that the files hold a name or bytes that the store no longer does. The caller holds the apply lock.
func (s *Store) noteDrop() {
	// During a replay the batches' clock is ahead of the store's.
	s.state.LastDrop = max(s.clock(), s.state.Clock, 1)
	if s.state.FirstDrop == 0 {
		s.state.FirstDrop = s.state.LastDrop
		s.wakeEraser.Notify()
	}
}

func (s *Store) runEraser() {
	s.index.Accept() // a crash may have left the tables that the last pass had rewritten
	var notBefore time.Duration
	for !s.background.Stopped() && s.failed() == nil {
		first, deadline := s.firstDrop(), time.Duration(s.eraseDeadline.Load())
		if first == 0 || deadline == 0 {
			s.wakeEraser.Wait(env.Forever)
			continue
		}
		if wait := max(first+deadline/2, notBefore+deadline/16) - s.clock(); wait > 0 {
			s.wakeEraser.Wait(wait)
			continue
		}
		pass := erasePass{s: s, hurryFrom: first + deadline/4*3, rested: s.clock()}
		err := pass.run(min(s.tuning.Retention, deadline/4))
		if err != nil && !s.background.Stopped() && s.failed() == nil {
			s.log.Warn("erasing deleted files is held up", "error", err)
		}
		notBefore = s.clock()
	}
}

// erasePass is one pass of the eraser. Its times are by the store's clock.
type erasePass struct {
	s *Store
	// Until hurryFrom it gives way to requests. rested is when it last did.
	hurryFrom, rested time.Duration
}

// run erases what was dropped before it began, except that the change log keeps its last keptLog.
// Without that, every peer that follows the log would have to read its routes whole.
func (p *erasePass) run(keptLog time.Duration) error {
	s := p.s
	erasedUpTo := s.clock() - keptLog - tickLength
	// The log's newest tick is never trimmed, so an empty batch begins another.
	if err := s.journal(&write{batch: &journalOp{}}).Wait(); err != nil {
		return err
	}
	if err := s.endSegments(); err != nil {
		return err
	}
	ended := s.endedSegments()
	err := s.update(func(t *txn) {
		t.trimChanges(keptLog)
		t.refreshScrubCursor()
	})
	if err != nil {
		return err
	}
	// From here on no replay reads those segments, so they may be changed.
	if err := s.checkpoint(); err != nil {
		return err
	}
	// A step that fails holds up no other.
	err = errors.Join(p.blankDeadBodies(), p.sweepAll(ended), s.checkpoint(), s.index.Purge(p.goOn))
	if err != nil {
		return err
	}
	return s.update(func(*txn) {
		if s.state.LastDrop < erasedUpTo {
			s.state.FirstDrop = 0
		} else {
			s.state.FirstDrop = max(s.state.FirstDrop, erasedUpTo)
		}
	})
}

// goOn rests between two steps, and reports whether the store is still open.
func (p *erasePass) goOn() bool {
	now := p.s.clock()
	if rest := min(p.s.Pacer.Rest(now-p.rested), p.hurryFrom-now); rest > 0 {
		p.s.background.Sleep(rest)
	}
	p.rested = p.s.clock()
	return !p.s.background.Stopped()
}

// endSegments ends each lane's open segment, unless it has no frames.
func (s *Store) endSegments() error {
	for _, l := range s.openLanes() {
		s.applyMu.Lock()
		end := s.state.Applied[l.id]
		s.applyMu.Unlock()
		if end.Offset() == seglog.HeaderSize {
			continue
		}
		if err := l.roll(end.Segment()).Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) endedSegments() (ended []segmentID) {
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	s.segments.Scan(func(id segmentID, _ segmentRow) bool {
		if s.state.ended(id) {
			ended = append(ended, id)
		}
		return true
	})
	return ended
}

func (p *erasePass) sweepAll(ids []segmentID) (first error) {
	for _, id := range ids {
		r, known := p.s.segment(id)
		if !known || r.Swept {
			continue
		}
		if !p.goOn() {
			return disk.ErrInterrupted
		}
		err := p.s.sweepOrCompact(id, r)
		if first == nil {
			first = err
		}
	}
	return first
}
