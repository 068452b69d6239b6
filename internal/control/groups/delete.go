package groups

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
)

// deleteEmptyGroups is the controller's part of rule D5. It seals a closed group that has been empty for grace,
// and deletes it once the sealed epoch has shown that it still is. One that has gained a blob stays until that is dead.
func (d *survey) deleteEmptyGroups() {
	for _, g := range d.groups {
		if !d.isIdle(g) {
			continue
		}
		switch {
		case g.Deletable() && g.countFinished() == len(g.Holders):
			d.Delta.DeleteGroups = append(d.Delta.DeleteGroups, g.ID)
		case !g.Sealed && d.Elapsed-g.emptySince() >= d.Config.Settings.GracePeriod():
			d.Delta.SealGroups = append(d.Delta.SealGroups, g.ID)
		default:
			continue
		}
		d.claimedGroups[g.ID] = struct{}{}
	}
}

// isIdle reports whether a group is closed, healthy and empty, and this draft has no use for it.
func (d *survey) isIdle(g Group) bool {
	_, claimed := d.claimedGroups[g.ID]
	return g.Closed && !g.Salvaged && !claimed && d.movesForFree(g) && g.isEmpty() &&
		!slices.Contains(d.Delta.CloseGroups, config.GroupClosing{Group: g.ID})
}

// emptySince returns when the last member of an empty group was first seen to have no piece.
func (g Group) emptySince() (since time.Duration) {
	for _, r := range g.holdings {
		since = max(since, r.emptied)
	}
	return since
}
