package standby

import (
	"slices"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// settleDoubt makes a doubt a break as soon as one partition has found a loss, and ends it once all have compared
// everything and found none (rule S4).
func (s *Site) settleDoubt(v *view, all [partitions]summary) error {
	site := v.Standby.Site
	order := api.CarriedTeams{Base: site, Source: site.Source}
	foundLoss := func(s summary) bool {
		isStale := s.LossAfter != 0 && s.LossAfter < site.Accepted
		return s.Breaks.Accepted == site.AcceptedAt && s.FoundLoss && !isStale
	}
	isBusy := func(s summary) bool { return s.Breaks != v.breaks || !s.Compared }
	switch {
	case v.Break != config.Doubted:
		return nil
	case slices.ContainsFunc(all[:], foundLoss):
		order.Broken = true
	case slices.ContainsFunc(all[:], isBusy), len(v.Gone) > 0:
		return nil
	default:
		order.Cleared = v.breaks.Source
	}
	return s.failure(s.Admin.CarryTeams(&order))
}
