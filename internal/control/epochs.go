package control

import (
	"maps"
	"slices"

	"baton.example/baton/internal/proto/config"
)

// reviewGroups completes epochs (rule B7), and begins new ones when a fault comes or goes.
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
		if d.config.Group(id) == nil {
			delete(t.dirtyGroups, id)
			continue
		}
		switch g := t.holdings.of(d.config.Group(id)); {
		case d.reviewFaults(g):
		case len(g.Former) > 0 && countFunc(g.Holders, d.resting) > 1:
			// Both may be stopped, so the former holders must keep their pieces for now.
		case d.mayComplete(g):
			d.delta.CompleteGroups = append(d.delta.CompleteGroups, config.GroupEpoch{Group: id, Epoch: g.Epoch})
		case len(g.Faults()) == 0: // no report need follow a member's return or a salvage
			delete(t.dirtyGroups, id)
		}
	}
}

func (d *draft) mayComplete(g group) bool {
	return !g.IsComplete() && g.countFinished() == len(g.Holders) && !d.isBlocked(g)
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
