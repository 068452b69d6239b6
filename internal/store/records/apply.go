package records

import (
	"slices"
	"time"

	"baton.example/baton/internal/sys/env"
)

// syncedGroup is what a lane hands to the applier. The zero value stops the applier.
type syncedGroup struct {
	lane   *lane
	writes []*write
}

// bulkSlice is how many frames of another lane the journal may have to wait for.
const bulkSlice = 32

// runApplier makes synced writes visible, each lane's in order. The lanes take turns.
func (s *Store) runApplier() {
	var waiting [laneCount][]*write
	for left, stopping := 0, false; left > 0 || !stopping; {
		var timeout time.Duration
		if left == 0 {
			timeout = env.Forever
		}
		for g, ok := s.synced.Take(timeout); ok; g, ok = s.synced.Take(0) {
			stopping = g.lane == nil
			if !stopping {
				waiting[g.lane.id], left = append(waiting[g.lane.id], g.writes...), left+len(g.writes)
			}
		}
		for _, l := range s.openLanes() {
			turn := waiting[l.id]
			if l.id != journalLane {
				turn = turn[:min(len(turn), bulkSlice)]
			}
			if len(turn) > 0 {
				l.apply(turn)
				waiting[l.id], left = slices.Delete(waiting[l.id], 0, len(turn)), left-len(turn)
			}
		}
	}
	s.applied.Open()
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
		case w.move != nil:
			t.applyMove(w.move, w.move.place(lane, &w.frame))
		}
		if w.ticket.refused {
			t.s.noteDrop() // the frame holds what the store never took
		}
	}
}
