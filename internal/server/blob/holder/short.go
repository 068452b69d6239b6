package holder

import (
	"cmp"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/buffer"
)

// This file keeps coding going on disks that are short of room, since it frees more than it takes.
//
// Copies are then coded early, and a coder's shards may use a part of each disk's reserve. Blobs with only some of their shards
// free nothing, and could fill that part for good. So among full holders a server codes one batch at a time, and asks them all first.
// A batch has several blobs only if each holder has room for such a batch from every server at once.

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

func (h *Holder) isDue(c *config.Group, age time.Duration) bool {
	return age >= h.Peers.Feed.Current().Settings.CodingAge() || age >= earlyAge && h.isShort(c)
}

// isSteady reports whether a group's epoch lets coding go on. A full holder may be unable to finish the epoch that made the group
// wide, until the copies that it lacks are coded.
func (h *Holder) isSteady(c *config.Group) bool {
	return c.IsComplete() || len(c.Former)+len(c.Past)+len(c.GivenUp)+len(c.Wiped) == 0 && h.hasFullHolder(c)
}

// hasFullHolder reports whether the controller takes a holder to be full. One that it takes to be down does not count:
// on an overloaded machine that happens often, and coding carefully for a minute each time would stall the server.
func (h *Holder) hasFullHolder(c *config.Group) bool { return slices.ContainsFunc(c.Holders, h.isFull) }

func (h *Holder) isFull(id config.ServerID) bool {
	return h.Peers.Health(id, wire.Coding).Named && !slices.Contains(h.Peers.Fleet().Down, id)
}

// takesShards reports whether a holder is likely to store a shard.
func (h *Holder) takesShards(id config.ServerID) bool {
	health := h.Peers.Health(id, wire.Coding)
	return !health.Unanswered && (!health.Named || h.isFull(id))
}

func (h *Holder) noteFullHolder() { h.carefulUntil.Store(int64(h.Runtime.Elapsed() + carefulFor)) }

// isCareful reports whether a group's holders are asked for room before each batch.
func (h *Holder) isCareful(c *config.Group) bool {
	if h.hasFullHolder(c) {
		h.noteFullHolder()
	}
	return h.Runtime.Elapsed() < time.Duration(h.carefulUntil.Load())
}

// fittingBatches cuts some copies into batches, which are smaller if the holders lack the room for whole ones.
func (h *Holder) fittingBatches(c *config.Group, jobs []job) [][]job {
	for most := h.Batch; ; most = max(most/4, 1) {
		all := batches(jobs, most, wire.BatchBytes, func(j job) int { return j.shardSize })
		if len(all) == len(jobs) || !h.isCareful(c) {
			return all
		}
		if h.askForRoom(c, slices.MaxFunc(all, func(a, b []job) int { return h.roomFor(a) - h.roomFor(b) })) == nil {
			return all
		}
	}
}

// roomFor returns what each holder must have to spare for a batch.
func (h *Holder) roomFor(batch []job) int {
	if len(batch) == 1 {
		return batch[0].shardSize
	}
	return (shardBytes(batch) + 2*buffer.PageSize*len(batch)) * h.Peers.Feed.Current().ServerCount() // with headers and padding
}

// awaitShardRoom returns nil if each holder may be sent a batch's shards. The caller calls end once they have been,
// whatever the error.
func (h *Holder) awaitShardRoom(c *config.Group, batch []job) (end func(), _ error) {
	if !h.isCareful(c) {
		return func() {}, nil
	}
	end = h.codingCarefully.lock(h.Runtime, struct{}{})
	return end, h.askForRoom(c, batch)
}

func (h *Holder) askForRoom(c *config.Group, batch []job) error {
	question := wire.Request{ShardRoom: &wire.ShardRoom{Group: c.ID, Size: h.roomFor(batch)}}
	outcomes := make([]error, len(c.Holders))
	eachIndex(h.Runtime, len(c.Holders), len(c.Holders), func(slot int) {
		_, outcomes[slot] = h.courier.call(c.Holders[slot], question, fetchTimeout)
	})
	return cmp.Or(outcomes...)
}

// spareFor keeps half of the spare room for the groups whose copies this server has, since only those give it any back.
// It holds for every coder's shards, since a coder asks first only once it has heard of a full holder.
func (h *Holder) spareFor(c *config.Group) pieces.Spare {
	if c.SlotsOf(h.Peers.Self).HasCopy() {
		return pieces.AllSpare
	}
	return pieces.HalfSpare
}

func (h *Holder) shardRoom(q *wire.ShardRoom) *wire.Reply {
	c := h.Peers.Feed.Current().Group(q.Group)
	if c == nil {
		return replyTo(errBehind)
	}
	if !h.Pieces.HasSpareRoom(q.Group, q.Size, h.spareFor(c)) {
		return replyTo(pieces.ErrFull)
	}
	return replyTo(nil)
}
