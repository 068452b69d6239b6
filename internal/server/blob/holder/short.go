package holder

import (
	"cmp"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/env"
)

// This file keeps coding going on disks that are short of room, since it frees more than it takes.
//
// Copies are then coded early, and a coder's shards may use a part of each disk's reserve. Blobs with only some of their shards
// free nothing, and could fill that part for good. So among full holders a server codes one blob at a time, and asks them all first.

const (
	// earlyAge is the most that code-after counts for while the zone of a holder of the copies is short of room.
	earlyAge = 2 * time.Second
	// carefulFor is how long a server goes on asking first, since full disks have a little room after each blob.
	carefulFor = time.Minute
)

func (h *Holder) isShort(c *config.Group) bool {
	copyHolders := c.CopyHolders()
	return slices.ContainsFunc(h.Peers.Fleet().Short, copyHolders.Has)
}

func (h *Holder) isDue(c *config.Group, stored time.Time) bool {
	age := h.age(stored)
	return age >= h.Peers.Feed.Current().Settings.CodingAge() || age >= earlyAge && h.isShort(c)
}

// isSteady reports whether a group's epoch lets coding go on. A full holder may be unable to finish the epoch that made the group
// wide, until the copies that it lacks are coded.
func (h *Holder) isSteady(c *config.Group) bool {
	return c.IsComplete() || len(c.Former)+len(c.Past)+len(c.GivenUp)+len(c.Wiped) == 0 && h.hasFullHolder(c)
}

// hasFullHolder also reports one that is down.
func (h *Holder) hasFullHolder(c *config.Group) bool {
	return slices.ContainsFunc(c.Holders, func(id config.ServerID) bool { return h.Peers.Health(id, wire.Coding).Named })
}

// takesShards reports whether a holder is likely to store a shard.
func (h *Holder) takesShards(id config.ServerID) bool {
	health := h.Peers.Health(id, wire.Coding)
	merelyFull := !slices.Contains(h.Peers.Fleet().Down, id)
	return !health.Failing && (!health.Named || merelyFull)
}

func (h *Holder) noteFullHolder() { h.carefulUntil.Store(int64(h.Runtime.Elapsed() + carefulFor)) }

// awaitShardRoom returns nil if a blob's shards of this size may be sent. The caller calls end once they have been, whatever the error.
func (h *Holder) awaitShardRoom(c *config.Group, size int) (end func(), _ error) {
	if h.hasFullHolder(c) {
		h.noteFullHolder()
	}
	if h.Runtime.Elapsed() >= time.Duration(h.carefulUntil.Load()) {
		return func() {}, nil
	}
	end = lock(h, h.codingCarefully, struct{}{})
	outcomes := make([]error, len(c.Holders))
	env.Each(h.Runtime, c.Holders, len(c.Holders), func(id config.ServerID) {
		_, outcomes[slices.Index(c.Holders, id)] = h.call(id, wire.Request{ShardRoom: &wire.ShardRoom{Group: c.ID, Size: size}}, fetchTimeout)
	})
	return end, cmp.Or(outcomes...)
}

// shardRoom keeps half of the spare room for the groups whose copies this server has, since only those give it any back.
func (h *Holder) shardRoom(q *wire.ShardRoom) *wire.Reply {
	c := h.Peers.Feed.Current().Group(q.Group)
	if c == nil {
		return replyTo(errBehind)
	}
	if !h.Pieces.HasSpareRoom(q.Group, q.Size, !c.SlotsOf(h.Peers.Self).HasCopy()) {
		return replyTo(pieces.ErrFull)
	}
	return replyTo(nil)
}
