package store

import (
	"baton.example/baton/internal/env"
)

// syncedGroup is what a lane hands to the applier. The zero value stops the applier.
type syncedGroup struct {
	lane   *lane
	writes []*write
}

// runApplier makes synced writes visible, each lane's in order.
func (s *Store) runApplier() {
	for {
		g, _ := s.synced.Take(env.Forever)
		if g.lane == nil {
			s.applied.Open()
			return
		}
		g.lane.finish(s.update(func(t *txn) { t.apply(g.lane.id, g.writes) }), g.writes...)
	}
}

// apply is the one path by which frames change the index, in service and in replay.
func (t *txn) apply(lane laneID, writes []*write) {
	for _, w := range writes {
		if w.barrier {
			continue
		}
		t.appended(lane, &w.frame)
		switch {
		case w.batch != nil:
			w.ticket.refused = t.applyBatch(w.batch, &w.frame)
		case w.piece != nil:
			w.ticket.refused = t.applyPiece(w.piece, w.piece.place(lane, &w.frame))
		}
	}
}
