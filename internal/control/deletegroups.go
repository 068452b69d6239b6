package control

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
)

// deleteEmptyGroups is the controller's part of rule D5. It seals a closed group that has been empty for grace,
// and deletes it once the sealed epoch has shown that it still is. One that has gained a blob stays until that is dead.
func (d *groupDraft) deleteEmptyGroups() {
	if d.config.Format < 3 {
		return
	}
	for _, g := range d.groups {
		if !d.isIdle(g) {
			continue
		}
		switch {
		case g.Deletable() && g.countFinished() == len(g.Holders):
			d.delta.DeleteGroups = append(d.delta.DeleteGroups, g.ID)
		case !g.Sealed && d.elapsed-g.emptySince() >= d.config.Settings.GracePeriod():
			d.delta.SealGroups = append(d.delta.SealGroups, g.ID)
		default:
			continue
		}
		d.claimedGroups[g.ID] = struct{}{}
	}
}

// isIdle reports whether a group is closed, healthy and empty, and this draft has no use for it.
func (d *groupDraft) isIdle(g group) bool {
	_, claimed := d.claimedGroups[g.ID]
	return g.Closed && !g.Salvaged && !claimed && d.movesForFree(g) && g.isEmpty() &&
		!slices.Contains(d.delta.CloseGroups, config.GroupClosing{Group: g.ID})
}

// emptySince returns when the last member of an empty group was first seen to have no piece.
func (g group) emptySince() (since time.Duration) {
	for _, r := range g.holdings {
		since = max(since, r.emptied)
	}
	return since
}
