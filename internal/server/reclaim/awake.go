package reclaim

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// A key of a deleted bucket has no owners to ask about downloads, so this server goes by the holds that it has heard of itself.
// Having heard of none proves something only if it has been listening, and the blobs' holders have heard of none either.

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

// askHoldersOfDeleted takes back the finding that a deleted bucket's blobs are unread if any of their holders knows of a download.
// The download's server may be cut off from this one, but it reaches some holder, or it would fail anyway.
func (r *Reclaimer) askHoldersOfDeleted(cfg *config.Config, all []*inquiry) {
	about, requests := map[config.ServerID][]*inquiry{}, map[config.ServerID]wire.Request{}
	for _, q := range all {
		if !q.unread || q.State == record.Dead || !bucketDeleted(cfg, q.Key.Bucket) {
			continue
		}
		// Every server is told of these holds, so the holders of one blob can speak for those of the rest.
		g := cfg.Group(q.Blobs[len(q.Blobs)-1].Group())
		if g == nil {
			continue
		}
		for _, id := range g.Members() {
			if about[id] == nil {
				requests[id] = wire.Request{Downloads: &wire.Downloads{}}
			}
			in := requests[id].Downloads
			in.Asked, about[id] = append(in.Asked, q.Key), append(about[id], q)
		}
	}
	if len(requests) == 0 {
		return
	}
	for id, reply := range r.gather(requests) {
		if reply.Inspect == nil || len(reply.Inspect.Findings) != len(about[id]) {
			continue
		}
		for i, q := range about[id] {
			q.unread = q.unread && !reply.Inspect.Findings[i].Held
		}
	}
}
