package status

import (
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// PlanProgress says how much of a plan is left. A drain is over once nothing needs its server, however that came about.
func (v *View) PlanProgress(c *config.Config, query api.ProgressQuery) (*api.Progress, error) {
	plan, err := core.PlanNamed(c, query.Plan)
	if err != nil {
		return nil, err
	}
	progress := &api.Progress{Moved: *core.DescribePlan(plan), Cancelled: plan.Cancelled != nil}
	left := func(r *config.Route) {
		progress.RoutesLeft++
		progress.BytesLeft += int64(v.Routes.LoadOf(r).Records)
	}
	switch {
	case plan.Bucket != 0:
		progress.RoutesLeft, progress.BytesLeft = max(plan.Routes, 1), plan.Bytes
	case plan.Server != 0:
		s := c.Server(plan.Server)
		progress.Cancelled = progress.Cancelled || c.IsUndone(plan)
		heard, _ := v.Answered(s, v.CallRoll(query.RollCall))
		progress.Leftovers = v.Leftovers(c, s)
		progress.Unheard = progress.Unheard || !heard && core.DescribeHealth(*v.Health.Load(), s.ID) != api.Down
		for r := range c.Routes() {
			if r.Names(plan.Server) || slices.Contains(c.OldHolders(r), plan.Server) {
				left(r)
			}
		}
	default:
		for _, h := range plan.Handovers {
			for _, r := range c.RoutesIn(h.Span) {
				if awaits(r, plan) {
					left(r)
				}
			}
		}
	}
	v.Groups.AddGroupsLeft(progress, c, plan)
	spaces := v.Heartbeats.Spaces(c.ServerCount())
	reported := v.Heartbeats.Disks(c.ServerCount())
	for s := range c.Servers() {
		if core.DescribeHealth(*v.Health.Load(), s.ID) == api.Down && s.Leaves == 0 {
			progress.Down = append(progress.Down, s.Name)
		} else if (reported[s.ID].Full() || spaces[s.ID].Full()) && s.Leaves == 0 {
			progress.Full = append(progress.Full, s.Name)
		}
	}
	return progress, nil
}

// awaits reports whether a route has yet to complete a plan's window, or a later one. The floor's start alone does
// not tell, since a window can be fixed late.
func awaits(r *config.Route, plan *config.Plan) bool {
	return r.Windows[0].Start < plan.Start ||
		slices.ContainsFunc(r.Windows[1:], func(w config.Window) bool { return w.Plan == plan.ID }) ||
		slices.ContainsFunc(r.Planned, func(p config.Planned) bool { return p.Plan == plan.ID })
}
