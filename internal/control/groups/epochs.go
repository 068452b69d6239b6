package groups

import (
	"maps"
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/config"
)

// Review completes epochs (rule B7), and begins new ones when a fault comes or goes.
// A group stays dirty until a review finds nothing to do, so a write that fails loses nothing.
func (d *Draft) Review() {
	t := d.tracker
	t.holdings.collect(t.dirty)
	if len(d.Delta.Boots) > 0 {
		return // a boot begins epochs, which this draft cannot see
	}
	for _, id := range slices.Sorted(maps.Keys(t.dirty)) {
		if _, claimed := d.claimedGroups[id]; claimed {
			continue
		}
		if d.Config.Group(id) == nil {
			delete(t.dirty, id)
			continue
		}
		switch g := t.holdings.of(d.Config.Group(id)); {
		case d.reviewFaults(g):
		case g.isMoving() && core.CountFunc(g.Servers(), d.Resting) > 1 && !g.CanSpare(d.AllResting(), g.SlotsOf):
			// They may all be stopped, so the former holders must keep their pieces for now.
		case d.mayComplete(g):
			d.Delta.CompleteGroups = append(d.Delta.CompleteGroups, config.GroupEpoch{Group: id, Epoch: g.Epoch})
		case len(g.Faults()) == 0: // no report need follow a member's return or a salvage
			delete(t.dirty, id)
		}
	}
}

func (d *Draft) mayComplete(g Group) bool {
	return !g.IsComplete() && g.countFinished() == len(g.Holders) && !g.isBlocked()
}

// countFinished counts the slots whose holders have finished the latest epoch.
func (g Group) countFinished() (n int) {
	for _, id := range g.Holders {
		if g.On(id).Finished == g.Epoch {
			n++
		}
	}
	return n
}
