package reclaim

import (
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/env"
)

// roomyFor is how long the controller's word that every disk has room is believed. It outlasts an election.
const roomyFor = 5 * time.Second

// grace is how long a note waits. Downloads are protected by their holds, and the wait is only a margin. So it is
// given up unless every disk is known to have room to spare.
type grace struct {
	roomyUntil atomic.Int64 // a time.Duration
	// ended is the last note whose wait is over.
	ended atomic.Pointer[owner.NoteID]
}

func (g *grace) length(cfg *config.Config, now time.Duration) time.Duration {
	if now >= time.Duration(g.roomyUntil.Load()) {
		return wire.HoldHeard
	}
	return max(cfg.Settings.GracePeriod(), wire.HoldHeard)
}

// HearRoomy takes the controller's word on whether every disk has room to spare.
func (r *Reclaimer) HearRoomy(roomy bool) {
	var until time.Duration
	if roomy {
		until = r.Runtime.Elapsed() + roomyFor
	}
	r.grace.roomyUntil.Store(int64(until))
}

// Releasing reports whether any note is still waiting. One that is held up by a download or a dead server is not.
func (r *Reclaimer) Releasing() bool { return r.hasNotes(*r.grace.ended.Load()) }

// hasNotes reports whether there are notes after one, or may be.
func (r *Reclaimer) hasNotes(after owner.NoteID) (has bool) {
	err := r.Owner.Notes(after, env.Forever, func(owner.Note) bool {
		has = true
		return false
	})
	return has || err != nil
}
