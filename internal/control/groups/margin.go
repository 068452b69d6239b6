package groups

import (
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/config"
)

// This file works out how many more servers a group can lose. It orders repair and informs operators, and no blob's safety rests on it.

// stalledAfter is how long a holder may miss pieces, and gain none, before they are taken to be more than the latest writes'.
const stalledAfter = 5 * time.Second

// sound returns a test for the members that are alive, and lack at most the pieces that are being written or coded.
func (g Group) sound(alive func(config.ServerID) bool, now time.Duration) func(config.ServerID) bool {
	return func(id config.ServerID) bool {
		r := g.On(id)
		return alive(id) && (r.Missing == 0 || r.Finished == g.Epoch && now-r.progressed < stalledAfter)
	}
}

// margin returns how many more servers may fail, besides those that are not alive, without the loss of the group's weakest blob.
// It is negative if that blob cannot be read now.
func (g Group) margin(alive func(config.ServerID) bool) int {
	switch {
	case g.ShardBytes == 0:
		return g.wholeCopies(alive) - 1
	case g.CopyBytes == 0:
		return g.codedMargin(alive)
	}
	return min(g.wholeCopies(alive)-1, g.codedMargin(alive))
}

// wholeCopies counts the members that are alive, and have about all of the group's copies.
func (g Group) wholeCopies(alive func(config.ServerID) bool) int {
	if g.IsWide() {
		// The holders drop their copies at different times, so their bytes say little.
		return len(slices.DeleteFunc(g.keepers(alive)[:config.Copies], func(id config.ServerID) bool { return id == 0 }))
	}
	return core.CountFunc(g.Members(), func(id config.ServerID) bool {
		// Reports come at different times, so those of a small group that is being written to differ widely.
		settled := g.HasHolder(id) && !g.isWiped(id) && (!g.isMoving() || g.On(id).Finished == g.Epoch)
		return alive(id) && (settled || g.hasMostBytes(id))
	})
}

func (g Group) hasMostBytes(id config.ServerID) bool { return g.On(id).Bytes >= g.Bytes*9/10 }

// codedMargin is the margin of the coded blobs, if the servers with the most shards fail first.
func (g Group) codedMargin(alive func(config.ServerID) bool) (servers int) {
	spare, shards := -g.Code.K, map[config.ServerID]int{}
	for _, id := range g.keepers(alive) {
		if id != 0 {
			shards[id]++
			spare++
		}
	}
	if spare < 0 {
		return -1
	}
	for _, n := range slices.Backward(slices.Sorted(maps.Values(shards))) {
		spare -= n
		if spare < 0 {
			break
		}
		servers++
	}
	return servers
}

// keepers returns, for each slot of a wide group, a member that is alive and has its pieces, or 0.
// That is the holder once it has finished, and until then whoever had the slot in the last complete epoch.
func (g Group) keepers(alive func(config.ServerID) bool) []config.ServerID {
	keepers := make([]config.ServerID, len(g.Holders))
	for slot, holder := range g.Holders {
		first := holder
		if i := slices.IndexFunc(g.Past, func(p config.SlotHolder) bool { return p.Slot == slot }); i >= 0 {
			first = g.Past[i].Server
		}
		switch {
		case alive(holder) && g.On(holder).Finished == g.Epoch && !g.HasLostDisk(holder):
			keepers[slot] = holder
		case alive(first) && !g.isWiped(first):
			keepers[slot] = first
		}
	}
	return keepers
}

// isShort reports whether a group lacks copies or shards on the servers that are alive.
func (g Group) isShort(alive func(config.ServerID) bool, now time.Duration) bool {
	switch {
	case g.ShardBytes > 0:
		return slices.Contains(g.keepers(g.sound(alive, now)), 0)
	case g.IsWide():
		return g.Bytes > 0 && g.wholeCopies(g.sound(alive, now)) < config.Copies
	}
	whole := func(id config.ServerID) bool { return alive(id) && g.On(id).Missing == 0 && g.hasMostBytes(id) }
	return g.Bytes > 0 && core.CountFunc(g.Members(), whole) < config.Copies
}

// isUnreadable reports whether no member for copies is alive, or too few for shards.
func (g Group) isUnreadable(alive func(config.ServerID) bool) bool {
	var slots config.Slots
	for _, id := range g.Members() {
		if alive(id) {
			slots |= g.SlotsHeld(id)
		}
	}
	return !slots.HasCopy() && (g.CopyBytes > 0 || g.ShardBytes == 0) || g.ShardBytes > 0 && slots.Count() < g.Code.K
}
