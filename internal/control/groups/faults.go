package groups

import (
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// This file counts a group's faults: its members that are given up or have lost its disk (rules D2 to D4).

// reviewFaults changes what the config shows of one member, if that is due, and reports whether it did.
// Each such change begins an epoch, so no comparison that came before it completes the group.
func (d *Draft) reviewFaults(g Group) bool {
	for _, id := range g.Members() {
		member := config.GroupMember{Group: g.ID, Server: id}
		switch r := g.On(id); {
		case g.hasUnrecordedLoss(id):
			d.Delta.LostDisks = append(d.Delta.LostDisks, member)
		case slices.Contains(g.GivenUp, id) && d.Health[id] == place.Up:
			d.Delta.RecallMembers = append(d.Delta.RecallMembers, member)
		case slices.Contains(g.Wiped, id) && r.Whole && r.boot == d.Config.Server(id).Boot && !d.mayComplete(g):
			d.Delta.HealMembers = append(d.Delta.HealMembers, member)
		default:
			continue
		}
		return true
	}
	return false
}

// isBlocked reports whether a group has more faults than it survives, so that no epoch of it may complete (rule D3).
func (g Group) isBlocked() bool { return !g.Survives(g.Faults()) && !g.Waived }

// reportsLoss reports whether a member has said that it lost a disk since the last complete epoch began, and has not healed.
func (g Group) reportsLoss(id config.ServerID) bool { return g.On(id).Lost >= g.Complete }

// HasLostDisk reports whether a member answers nothing for the group until it has a new epoch.
func (g Group) HasLostDisk(id config.ServerID) bool { return g.On(id).Lost >= g.Epoch }

// hasUnrecordedLoss reports whether the config has yet to show a member's lost disk. Only the config outlasts this controller.
func (g Group) hasUnrecordedLoss(id config.ServerID) bool {
	return g.HasLostDisk(id) || g.reportsLoss(id) && !slices.Contains(g.Wiped, id)
}

// isWiped reports whether a member has lost a disk and not healed, by the config or by its own word.
func (g Group) isWiped(id config.ServerID) bool {
	return slices.Contains(g.Wiped, id) || g.reportsLoss(id)
}

// wipedBut returns the other members that are wiped.
func (g Group) wipedBut(but config.ServerID) []config.ServerID {
	return slices.DeleteFunc(g.Members(), func(id config.ServerID) bool { return id == but || !g.isWiped(id) })
}

// survives reports whether the group can do without the members that pass a test.
func (g Group) survives(faulty func(config.ServerID) bool) bool {
	return g.Survives(slices.DeleteFunc(g.Members(), func(id config.ServerID) bool { return !faulty(id) }))
}

// sparesUnasked is survives, for members of which some would have to be given up. Several never take the last spare shard:
// any that is left may turn out to be rotten, and they may well come back.
func (g Group) sparesUnasked(faulty func(config.ServerID) bool) bool {
	var slots config.Slots
	for _, id := range g.Members() {
		if faulty(id) {
			slots |= g.SlotsHeld(id)
		}
	}
	return g.survives(faulty) && (core.CountFunc(g.Members(), faulty) <= 1 || slots.Count() < g.Code.M)
}

// hasTooManyFaults reports whether a group cannot complete until a server or a disk is back, or it is salvaged.
// A member that is down counts, since the controller may not give up on it beside too many other faults (rule B7).
func (g Group) hasTooManyFaults(alive func(config.ServerID) bool) bool {
	awaited := func(id config.ServerID) bool { return !alive(id) && !slices.Contains(g.GivenUp, id) }
	faulty := func(id config.ServerID) bool { return !alive(id) || g.isWiped(id) }
	if slices.ContainsFunc(g.Members(), awaited) {
		return !g.sparesUnasked(faulty)
	}
	return !g.survives(faulty) && !g.Waived
}
