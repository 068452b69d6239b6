package control

import (
	"cmp"
	"fmt"
	"slices"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// This file is a redeploy's part in the groups. No slot moves and no old blob is copied for it.
//
// A server is first excused: it acknowledges no copies, from a new epoch of each of its groups on. So a blob of that epoch
// or a later one is on both of the other holders when it is acknowledged. They have every earlier blob once they have
// finished the epoch (rule B7), and no writer can add one, however old its config is (rule B1).

// groupsCanSpare takes the batch's groups one step further, and reports whether they can bear one more fault without it.
func (r *rollout) groupsCanSpare(batch []config.ServerID) bool {
	groups := r.term.holdings.all(r.config)
	if slices.ContainsFunc(groups, func(g group) bool { return countFunc(batch, g.HasHolder) > 1 }) {
		r.set(batch, config.Waiting) // slots have moved, so it makes way for a batch that is chosen afresh
		return false
	}
	if !r.hasStandInGroup(groups, batch) {
		return false
	}
	if r.excuse(batch) {
		r.waitFor("writers to pass %s over", r.names(batch))
		return false
	}
	return r.lastBatchIsWhole(groups) && r.othersHaveFinished(groups, batch)
}

// excuse reports whether any of the batch was not excused yet.
func (r *rollout) excuse(batch []config.ServerID) (changed bool) {
	for i := range r.Turns {
		if t := &r.Turns[i]; slices.Contains(batch, t.Server) && !t.Excused {
			t.Excused, changed = true, true
		}
	}
	return changed
}

// hasStandInGroup reports whether writers have a group without the batch, and otherwise opens one.
// The batch's own groups need both of their other holders, so one more fault could stop all of them.
func (r *rollout) hasStandInGroup(groups []group, batch []config.ServerID) bool {
	space := r.term.member.heartbeats.spaces(r.config.ServerCount())
	usable := func(id config.ServerID) bool {
		return !slices.Contains(batch, id) && r.health[id] == place.Up && !r.leaving(id) && !space[id].full()
	}
	if g := r.config.Group(r.StandIn); g != nil && !g.Closed && countFunc(g.Holders, usable) == len(g.Holders) {
		return true
	}
	r.waitFor("three servers other than %s to have room for new files", r.names(batch))
	groups = slices.DeleteFunc(slices.Clone(groups), func(g group) bool { return countFunc(g.Holders, usable) < len(g.Holders) })
	if i := slices.IndexFunc(groups, func(g group) bool { return !g.Closed }); i >= 0 {
		r.StandIn = groups[i].ID
		return true
	}
	if len(groups) > 0 {
		smallest := slices.MinFunc(groups, func(a, b group) int { return cmp.Compare(a.bytes, b.bytes) })
		r.setClosed(smallest, false)
		r.StandIn = smallest.ID
	} else if holders, ok := mostApart(r.copysets(), usable); ok {
		r.createGroup(holders)
		r.StandIn = r.config.LastGroup + record.GroupID(len(r.delta.CreateGroups))
	} else {
		return false
	}
	r.waitFor("a group without %s to open", r.names(batch))
	return false
}

// mostApart returns three usable servers that share as few zones and hosts as it can find.
func mostApart(sets *place.Copysets, usable func(config.ServerID) bool) (best config.Owners, ok bool) {
	servers := slices.DeleteFunc(slices.Clone(sets.Servers), func(id config.ServerID) bool { return !usable(id) })
	if copy(best[:], servers) < len(best) {
		return best, false
	}
	for slot := range best {
		for _, id := range servers {
			other := best
			other[slot] = id
			if !best.Has(id) && sets.Clashes(other) < sets.Clashes(best) {
				best = other
			}
		}
	}
	return best, true
}

// lastBatchIsWhole reports whether the servers that have restarted have fetched the pieces that they missed.
func (r *rollout) lastBatchIsWhole(groups []group) bool {
	restarted := r.at(config.Restarted)
	for _, g := range groups {
		for _, id := range g.Holders {
			if slices.Contains(restarted, id) && max(g.Complete, g.on(id).Finished) < config.Epoch(r.config.Server(id).Boot) {
				r.waitFor("%s to fetch the pieces that it missed (%s)", r.config.Server(id).Name, r.whyUnfinished(g, id))
				return false
			}
		}
	}
	return true
}

// othersHaveFinished reports whether every blob of the batch's groups is on two holders that stay.
func (r *rollout) othersHaveFinished(groups []group, batch []config.ServerID) bool {
	left, why := 0, ""
	for _, g := range groups {
		lacks := func(id config.ServerID) bool {
			return !slices.Contains(batch, id) && (g.on(id).Finished != g.Epoch || g.on(id).Missing > 0 || g.hasLostDisk(id))
		}
		if i := slices.IndexFunc(g.Holders, lacks); i >= 0 && slices.ContainsFunc(batch, g.HasMember) {
			left++
			if why == "" {
				why = r.whyUnfinished(g, g.Holders[i])
			}
		}
	}
	if left > 0 {
		r.waitFor("two other servers to hold every blob that %s has (groups left: %d; %s)", r.names(batch), left, why)
	}
	return left == 0
}

func (r *rollout) whyUnfinished(g group, id config.ServerID) string {
	name, missing := r.config.Server(id).Name, g.on(id).Missing
	switch {
	case g.hasLostDisk(id):
		return fmt.Sprintf("%s has lost the disk of group %d", name, g.ID)
	case missing > 0 && r.term.member.heartbeats.spaces(r.config.ServerCount())[id].full():
		return fmt.Sprintf("%s lacks %d pieces of group %d, and is full", name, missing, g.ID)
	case missing > 0:
		return fmt.Sprintf("%s lacks %d pieces of group %d", name, missing, g.ID)
	}
	return fmt.Sprintf("%s has yet to compare group %d with its other members", name, g.ID)
}

// isStandIn reports whether a redeploy needs the group to stay open, and where it is.
func (d *draft) isStandIn(g group) bool {
	r := cmp.Or(d.delta.Redeploy, d.config.Redeploy)
	return r != nil && r.StandIn == g.ID && len(d.allResting()) > 0
}

// endAbandonedExcuses lets the servers of a redeploy that nobody resumes take copies again.
func (d *draft) endAbandonedExcuses() {
	if d.delta.Redeploy != nil || len(d.config.Excused()) == 0 || len(d.allResting()) > 0 {
		return
	}
	r := *d.config.Redeploy
	r.Turns = slices.Clone(r.Turns)
	for i := range r.Turns {
		r.Turns[i].Excused = false
	}
	d.delta.Redeploy = &r
}
