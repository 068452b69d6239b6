package redeploy

import (
	"cmp"
	"fmt"
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/groups"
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
	all := r.groups.All()
	if slices.ContainsFunc(all, func(g groups.Group) bool {
		return core.CountFunc(batch, g.HasHolder) > 1 && !g.CanSpare(batch, g.SlotsOf)
	}) {
		r.set(batch, config.Waiting) // slots have moved, so it makes way for a batch that is chosen afresh
		return false
	}
	if i := slices.IndexFunc(all, func(g groups.Group) bool { return g.ShardBytes > 0 && !g.CanSpare(batch, g.SlotsOf) }); i >= 0 {
		r.waitFor("more servers to join: without %s, group %d (%s) would have no shard to spare for one more fault", r.names(batch), all[i].ID, all[i].Code)
		return false
	}
	if !r.hasStandInGroup(all, batch) {
		return false
	}
	if r.excuse(batch) {
		r.waitFor("writers to pass %s over", r.names(batch))
		return false
	}
	return r.lastBatchIsWhole(all) && r.othersHaveFinished(all, batch)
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
func (r *rollout) hasStandInGroup(all []groups.Group, batch []config.ServerID) bool {
	space := r.Term.Heartbeats.Spaces(r.Config.ServerCount())
	usable := func(id config.ServerID) bool {
		return !slices.Contains(batch, id) && r.Health[id] == place.Up && !r.Leaving(id) && !space[id].Full()
	}
	if g := r.Config.Group(r.StandIn); g != nil && !g.Closed && core.CountFunc(g.Holders[:config.Copies], usable) == config.Copies {
		return true
	}
	r.waitFor("three servers other than %s to have room for new files", r.names(batch))
	all = slices.DeleteFunc(slices.Clone(all), func(g groups.Group) bool { return core.CountFunc(g.Holders[:config.Copies], usable) < config.Copies })
	if i := slices.IndexFunc(all, func(g groups.Group) bool { return !g.Closed }); i >= 0 {
		r.StandIn = all[i].ID
		return true
	}
	if len(all) > 0 {
		smallest := slices.MinFunc(all, func(a, b groups.Group) int { return cmp.Compare(a.Bytes, b.Bytes) })
		r.groups.SetClosed(smallest, false)
		r.StandIn = smallest.ID
	} else if holders, ok := mostApart(r.Copysets(), usable); ok {
		r.groups.CreateGroup(holders)
		r.StandIn = r.Config.LastGroup + record.GroupID(len(r.Delta.CreateGroups))
	} else {
		r.set(batch[1:], config.Waiting) // servers may have left or filled up since it was chosen, and one alone may still do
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
// It passes over a group that is being moved or repaired, which may take hours: othersHaveFinished waits for that where it must.
func (r *rollout) lastBatchIsWhole(all []groups.Group) bool {
	restarted := r.at(config.Restarted)
	for _, g := range all {
		for _, id := range g.Holders {
			if slices.Contains(restarted, id) && !r.isMending(g, id) && max(g.Complete, g.On(id).Finished) < config.Epoch(r.Config.Server(id).Boot) {
				r.waitFor("%s to fetch the pieces that it missed (%s)", r.Config.Server(id).Name, r.whyUnfinished(g, id))
				return false
			}
		}
	}
	return true
}

// isMending reports whether a holder that has restarted waits for more than the pieces that it missed meanwhile.
func (r *rollout) isMending(g groups.Group, id config.ServerID) bool {
	s := r.Config.Server(id)
	return len(g.Former)+len(g.Past) > 0 || slices.ContainsFunc(g.Holders, r.isDown) || slices.Contains(g.Wiped, id) && s.Lost != s.Boot
}

// lacking returns the holders outside a batch that a group cannot rely on yet, unless it can do without them and the batch.
// A holder that has finished the latest epoch has its piece of every blob, whatever the others have yet to fetch.
func (r *rollout) lacking(g groups.Group, batch []config.ServerID) []config.ServerID {
	lacking := slices.DeleteFunc(g.Servers(), func(id config.ServerID) bool {
		return slices.Contains(batch, id) || g.On(id).Finished == g.Epoch && g.On(id).Missing == 0 && !g.HasLostDisk(id) && !r.isDown(id)
	})
	if !slices.ContainsFunc(batch, g.HasMember) || g.CanSpare(slices.Concat(batch, lacking), g.SlotsOf) {
		return nil
	}
	return lacking
}

// othersHaveFinished reports whether every blob of the batch's groups would outlast one more fault on the holders that stay.
func (r *rollout) othersHaveFinished(all []groups.Group, batch []config.ServerID) bool {
	left, why := 0, ""
	for _, g := range all {
		if lacking := r.lacking(g, batch); len(lacking) > 0 {
			left++
			if why == "" {
				why = r.whyUnfinished(g, lacking[0])
			}
		}
	}
	if left > 0 {
		r.waitFor("two other servers to hold every blob that %s has (groups left: %d; %s)", r.names(batch), left, why)
	}
	return left == 0
}

func (r *rollout) whyUnfinished(g groups.Group, id config.ServerID) string {
	name, missing := r.Config.Server(id).Name, g.On(id).Missing
	switch down := slices.IndexFunc(g.Holders, r.isDown); {
	case down >= 0:
		return fmt.Sprintf("%s, which is down, has yet to be replaced in group %d", r.names(g.Holders[down:down+1]), g.ID)
	case g.HasLostDisk(id):
		return fmt.Sprintf("%s has lost the disk of group %d", name, g.ID)
	case missing > 0 && r.Term.Heartbeats.Spaces(r.Config.ServerCount())[id].Full():
		return fmt.Sprintf("%s lacks %d pieces of group %d, and is full", name, missing, g.ID)
	case missing > 0:
		return fmt.Sprintf("%s lacks %d pieces of group %d", name, missing, g.ID)
	}
	return fmt.Sprintf("%s has yet to compare group %d with its other members", name, g.ID)
}

// EndAbandonedExcuses lets the servers of a redeploy that nobody resumes take copies again.
func EndAbandonedExcuses(d *core.Draft) {
	if d.Delta.Redeploy != nil || len(d.Config.Excused()) == 0 || len(d.AllResting()) > 0 {
		return
	}
	r := *d.Config.Redeploy
	r.Turns = slices.Clone(r.Turns)
	for i := range r.Turns {
		r.Turns[i].Excused = false
	}
	d.Delta.Redeploy = &r
}
