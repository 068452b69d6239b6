package control

import (
	"slices"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// This file counts a group's faults: its members that are given up or have lost its disk (rules D2 to D4).

// faultsFormat is the first format whose config can heal, recall and salvage.
const faultsFormat = 3

// reviewFaults changes what the config shows of one member, if that is due, and reports whether it did.
// Each such change begins an epoch, so no comparison that came before it completes the group.
func (d *draft) reviewFaults(g group) bool {
	for _, id := range g.Members() {
		member := config.GroupMember{Group: g.ID, Server: id}
		switch r := g.on(id); {
		case g.hasUnrecordedLoss(id):
			d.delta.LostDisks = append(d.delta.LostDisks, member)
		case d.config.Format < faultsFormat:
			continue
		case slices.Contains(g.GivenUp, id) && d.health[id] == place.Up:
			d.delta.RecallMembers = append(d.delta.RecallMembers, member)
		case slices.Contains(g.Wiped, id) && r.Whole && r.boot == d.config.Server(id).Boot && !d.mayComplete(g):
			d.delta.HealMembers = append(d.delta.HealMembers, member)
		default:
			continue
		}
		return true
	}
	return false
}

// isBlocked reports whether a group has two faults, so that no epoch of it may complete (rule D3).
func (d *draft) isBlocked(g group) bool {
	if d.config.Format < faultsFormat {
		// Nothing could release a group from the faults in this config. Losses that members report end with the upgrade at the latest.
		return len(g.GivenUp) == 0 && countFunc(g.Members(), g.reportsLoss) > 1
	}
	return len(g.Faults()) > 1 && !g.Waived
}

// reportsLoss reports whether a member has said that it lost a disk since the last complete epoch began, and has not healed.
func (g group) reportsLoss(id config.ServerID) bool { return g.on(id).Lost >= g.Complete }

// hasLostDisk reports whether a member answers nothing for the group until it has a new epoch.
func (g group) hasLostDisk(id config.ServerID) bool { return g.on(id).Lost >= g.Epoch }

// hasUnrecordedLoss reports whether the config has yet to show a member's lost disk. Only the config outlasts this controller.
func (g group) hasUnrecordedLoss(id config.ServerID) bool {
	return g.hasLostDisk(id) || g.reportsLoss(id) && !slices.Contains(g.Wiped, id)
}

// isWiped reports whether a member has lost a disk and not healed, by the config or by its own word.
func (g group) isWiped(id config.ServerID) bool {
	return slices.Contains(g.Wiped, id) || g.reportsLoss(id)
}

// wipedBut returns the other members that are wiped.
func (g group) wipedBut(but config.ServerID) []config.ServerID {
	return slices.DeleteFunc(g.Members(), func(id config.ServerID) bool { return id == but || !g.isWiped(id) })
}

// hasTwoFaults reports whether a group cannot complete until a server or a disk is back, or it is salvaged.
// A member that is down counts, since the controller may not give up on it beside another fault (rule B7).
func (g group) hasTwoFaults(alive func(config.ServerID) bool) bool {
	awaited := func(id config.ServerID) bool { return !alive(id) && !slices.Contains(g.GivenUp, id) }
	faulty := func(id config.ServerID) bool { return !alive(id) || g.isWiped(id) }
	return countFunc(g.Members(), faulty) > 1 && (!g.Waived || slices.ContainsFunc(g.Members(), awaited))
}
