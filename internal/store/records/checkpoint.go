package records

import (
	"errors"
	"io/fs"

	"baton.example/baton/internal/sys/env"
)

// A checkpoint is due when replay would take about half a second for either reason.
const (
	checkpointRows  = 128 << 10
	checkpointBytes = 512 << 20
)

// unflushed is the work that a crash would undo or repeat.
type unflushed struct{ rows, bytes int64 }

func (d unflushed) due() bool { return d.rows >= checkpointRows || d.bytes >= checkpointBytes }

// addUnflushed counts more such work, and wakes the checkpointer when there first is some and when a checkpoint falls due.
// The caller holds the apply lock.
func (s *Store) addUnflushed(more unflushed) {
	was := s.unflushed
	s.unflushed = unflushed{was.rows + more.rows, was.bytes + more.bytes}
	if was == (unflushed{}) || s.unflushed.due() && !was.due() {
		s.wakeCheckpoint.Notify()
	}
}

func (s *Store) unflushedNow() unflushed {
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	return s.unflushed
}

func (s *Store) runCheckpoints() {
	for deadline := env.Forever; !s.background.Stopped(); {
		d, now := s.unflushedNow(), s.rt.Elapsed()
		switch {
		case d == unflushed{}:
			deadline = env.Forever
			s.wakeCheckpoint.Wait(env.Forever)
		case d.due() || now >= deadline:
			deadline = env.Forever
			if s.checkpoint() != nil {
				return
			}
		default:
			deadline = min(deadline, now+s.tuning.Checkpoint)
			s.wakeCheckpoint.Wait(deadline - now)
		}
	}
}

// checkpoint flushes the index, and then unlinks the segments that the flushed index neither points into nor would
// replay.
func (s *Store) checkpoint() error {
	var dead []segmentID
	retention := s.retention()
	err := s.update(func(t *txn) {
		t.trimChanges(retention)
		s.segments.Scan(func(id segmentID, r segmentRow) bool {
			if r.Live == 0 && s.state.ended(id) {
				dead = append(dead, id)
			}
			return true
		})
		for _, id := range dead {
			r, _ := s.segments.Delete(id)
			s.space.logBytes.Add(-r.Size)
			t.delete(segments.number(uint64(id)))
		}
	})
	if err != nil {
		return err
	}
	s.applyMu.Lock()
	s.unflushed = unflushed{}
	applied, flushed, dropped := s.state.Applied, s.flushed, s.dropped
	s.dropped = droppedChunks{}
	s.applyMu.Unlock()
	for _, id := range dead {
		if id.number() < flushed[id.lane()].Segment() && s.space.crowdsCompaction() {
			s.punchDeadBodies(id) // the flush may need that room
		}
	}
	if err := s.index.Flush(); err != nil {
		return s.fail(err)
	}
	s.applyMu.Lock()
	s.flushed = applied
	s.applyMu.Unlock()
	for _, id := range dead {
		if err := s.files.remove(id); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return s.fail(err)
		}
	}
	s.punch(dropped.places...)
	s.space.measure()
	s.space.copied.Store(0)
	return nil
}
