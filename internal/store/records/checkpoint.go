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

// debt is the work that a crash would undo or repeat.
type debt struct{ rows, bytes int64 }

func (d debt) due() bool { return d.rows >= checkpointRows || d.bytes >= checkpointBytes }

// owe adds to the debt, and wakes the checkpointer when there first is some and when a checkpoint falls due.
// The caller holds the apply lock.
func (s *Store) owe(more debt) {
	was := s.debt
	s.debt = debt{was.rows + more.rows, was.bytes + more.bytes}
	if was == (debt{}) || s.debt.due() && !was.due() {
		s.wakeCheckpoint.Notify()
	}
}

func (s *Store) owed() debt {
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	return s.debt
}

func (s *Store) runCheckpoints() {
	for deadline := env.Forever; !s.background.Stopped(); {
		d, now := s.owed(), s.rt.Elapsed()
		switch {
		case d == debt{}:
			deadline = env.Forever
			s.wakeCheckpoint.Wait(env.Forever)
		case d.due() || now >= deadline:
			if deadline = env.Forever; s.checkpoint() != nil {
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
	err := s.update(func(t *txn) {
		t.trimChanges()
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
	s.debt = debt{}
	s.applyMu.Unlock()
	if err := s.index.Flush(); err != nil {
		return s.fail(err)
	}
	for _, id := range dead {
		if err := s.files.remove(id); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return s.fail(err)
		}
	}
	s.space.measure()
	s.space.copied.Store(0)
	return nil
}
