package reclaim

import (
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/env"
)

const (
	// askRoomEvery is how often the members of some waiting blobs are asked for their room.
	askRoomEvery = time.Second
	// hurryFor is how long grace is cut short after a disk was found full.
	hurryFor = 2 * takeOver
)

// pressure finds out whether blobs that are waiting out grace are on a full disk. With no such blobs it sends nothing.
type pressure struct {
	// sampled is the last note whose members were asked. It goes round the waiting notes.
	sampled   owner.NoteID
	nextAsk   time.Duration
	fullUntil atomic.Int64 // a time.Duration
}

// diskFull reports whether a member was lately found full, and asks some more. The notes after oldest are waiting.
func (p *pressure) diskFull(r *Reclaimer, oldest owner.NoteID) bool {
	now := r.Runtime.Elapsed()
	if now >= p.nextAsk {
		p.nextAsk = now + askRoomEvery
		for _, id := range inOrder(p.sample(r, oldest)) {
			r.calls.send(id, wire.Request{Drop: &wire.Drop{}}, func(reply *wire.Reply) {
				if reply != nil && reply.NoRoom {
					p.fullUntil.Store(int64(now + hurryFor))
				}
			})
		}
	}
	return now < time.Duration(p.fullUntil.Load())
}

// sample returns the holders of the next page of waiting blobs.
func (p *pressure) sample(r *Reclaimer, oldest owner.NoteID) map[config.ServerID]bool {
	if p.sampled.Written < oldest.Written {
		p.sampled = oldest
	}
	page, _ := r.page(p.sampled, env.Forever) // the walk that follows meets the same error, and reports it
	cfg, holders, blobs := r.Feed.Current(), map[config.ServerID]bool{}, 0
	for _, n := range page {
		p.sampled, blobs = n.ID, blobs+len(n.Blobs)
		for _, id := range n.Blobs {
			if g := cfg.Group(id.Group()); g != nil {
				for _, holder := range g.Holders {
					holders[holder] = true
				}
			}
		}
	}
	if blobs < pageBlobs {
		p.sampled = oldest
	}
	return holders
}
