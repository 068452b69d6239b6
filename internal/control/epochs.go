package control

import (
	"maps"
	"slices"

	"baton.example/baton/internal/proto/config"
)

// reviewGroups completes epochs (rule B7), and begins new ones for members that have lost a disk.
// A group stays dirty until a review finds nothing to do, so a write that fails loses nothing.
func (d *draft) reviewGroups() {
	t := d.term
	d.endAbandonedExcuses()
	t.holdings.collect(t.dirtyGroups)
	if len(d.delta.Boots) > 0 {
		return // a boot begins epochs, which this draft cannot see
	}
	for _, id := range slices.Sorted(maps.Keys(t.dirtyGroups)) {
		if _, claimed := d.claimedGroups[id]; claimed {
			continue
		}
		g := t.holdings.of(d.config.Group(id))
		switch lost := slices.IndexFunc(g.Members(), g.hasUnrecordedLoss); {
		case lost >= 0:
			d.delta.LostDisks = append(d.delta.LostDisks, config.GroupMember{Group: id, Server: g.Members()[lost]})
		case len(g.Former) > 0 && countFunc(g.Holders, d.resting) > 1:
			// Both may be stopped, so the former holders must keep their pieces for now.
		case !g.IsComplete() && g.countFinished() == len(g.Holders):
			d.delta.CompleteGroups = append(d.delta.CompleteGroups, config.GroupEpoch{Group: id, Epoch: g.Epoch})
		default:
			delete(t.dirtyGroups, id)
		}
	}
}

// hasLostDisk reports whether a member answers nothing for the group until it has a new epoch.
func (g group) hasLostDisk(id config.ServerID) bool { return g.on(id).Lost >= g.Epoch }

// hasUnrecordedLoss reports whether the config has yet to show a member's lost disk. Only the config outlasts this controller.
func (g group) hasUnrecordedLoss(id config.ServerID) bool {
	return g.hasLostDisk(id) || g.on(id).Lost >= g.Complete && !slices.Contains(g.Wiped, id)
}

// countFinished counts the holders that have finished the latest epoch.
func (g group) countFinished() (n int) {
	for _, id := range g.Holders {
		if g.on(id).Finished == g.Epoch {
			n++
		}
	}
	return n
}
