package holder

import (
	"slices"

	"baton.example/baton/internal/proto/config"
)

// The ranks of repairs that are equally urgent. Shared out evenly, all groups would finish together at the very end.
const (
	holdsUpNobody = iota
	holdsUpLaterBatch
	holdsUpBatch
)

// rankOf says whether a redeploy cannot stop some server until this holder has all its pieces of a group.
func rankOf(redeploy *config.Redeploy, g *config.Group, self config.ServerID) (rank int) {
	if redeploy == nil || redeploy.Ended {
		return holdsUpNobody
	}
	// The former holders stand for the slots that are being moved.
	lacking := slices.Clip(slices.Concat(g.Former, g.Wiped, []config.ServerID{self}))
	var batch []config.ServerID
	for _, t := range redeploy.Turns {
		switch {
		case t.Server == self || !g.HasHolder(t.Server):
		case t.Stage == config.Lent:
			batch = append(batch, t.Server)
		case t.Stage == config.Waiting && !g.CanSpare(append(lacking, t.Server), g.SlotsHeld):
			rank = holdsUpLaterBatch
		}
	}
	if len(batch) > 0 && !g.CanSpare(append(lacking, batch...), g.SlotsHeld) {
		return holdsUpBatch
	}
	return rank
}
