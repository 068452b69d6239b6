package reclaim

import (
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// A key of a deleted bucket has no owners to ask about downloads, so this server goes by the holds that it has heard of itself.
// Having heard of none proves something only if it has been listening.

// listen notes until when this server's table of holds may be wrong, because it was paused.
func (r *Reclaimer) listen() {
	for r.Tasks.Tick(tick) {
		now := r.Runtime.Elapsed()
		if now-time.Duration(r.listened.Load()) > wire.HoldHeard {
			r.deafUntil.Store(int64(now + wire.HoldHeard))
		}
		r.listened.Store(int64(now))
	}
}

func (r *Reclaimer) unreadInDeletedBucket(k record.Key) bool {
	unread := r.Owner.UnreadInDeletedBucket(k)
	listened, now := time.Duration(r.listened.Load()), r.Runtime.Elapsed()
	return unread && now-listened <= wire.HoldHeard && now >= time.Duration(r.deafUntil.Load())
}
