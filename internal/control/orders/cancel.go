package orders

import (
	"cmp"
	"fmt"
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// Cancel undoes a plan, route by route. The outcome is kept with the plan, so that a repeat changes nothing.
func (d *Draft) Cancel(c *api.Cancel) (*api.Cancelled, error) {
	plan, err := core.PlanNamed(d.Config, c.Plan)
	switch {
	case err != nil:
		return nil, err
	case plan.Cancelled != nil:
		return d.describeCancelled(plan), nil
	case plan.Disk != nil && !plan.DrainsDir():
		return nil, fmt.Errorf("plan %v has emptied %s: to use it again, empty its folder and restart the server", plan.ID, plan.Disk.Dir)
	case plan.Server != 0 && d.Health[plan.Server] != place.Up && !d.Term.Needs(plan.Server):
		return nil, fmt.Errorf("plan %v has drained %s, which is now down: start it first", plan.ID, d.Config.Server(plan.Server).Name)
	}
	outcome := config.Cancellation{Start: d.Now + config.Time(core.FixAhead)}
	leaves, later := d.otherDrains(plan)
	// A server that has been drained since may be destroyed by now.
	gone := func(id config.ServerID) bool { return d.Leaving(id) && (id != plan.Server || later != 0) }
	for _, h := range plan.Handovers {
		for _, r := range d.Config.RoutesIn(h.Span) {
			d.Routes.Undo(r, plan, h, gone, &outcome)
		}
	}
	groupsBack := d.Groups.Undo(plan, gone, &outcome)
	if plan.Bucket != 0 {
		outcome.Unplanned = plan.Splits
	}
	undone := outcome.Unplanned + outcome.HandedBack + outcome.SlotsUnplanned + outcome.SlotsHandedBack
	id := plan.ID
	switch {
	case later != 0 && undone == 0:
		return nil, fmt.Errorf("plan %v drains %s too: cancel that first", later, d.Config.Server(plan.Server).Name)
	case plan.Server != 0:
		d.Delta.Leave = append(d.Delta.Leave, config.Leaving{Server: plan.Server, At: leaves})
	case undone > 0, plan.Disk != nil:
	case plan.Kind == config.Split:
		return nil, fmt.Errorf("plan %v has split its routes, which cannot be merged again", id)
	default:
		return nil, fmt.Errorf("nothing is left of plan %v: its routes have since been handed back, moved on or deleted", id)
	}
	cancelled := *plan
	cancelled.Handovers, cancelled.Bucket, cancelled.Cancelled = nil, 0, &outcome
	cancelled.Groups, cancelled.GroupsPending = groupsBack, len(groupsBack) > 0
	d.Delta.PutPlans = append(d.Delta.PutPlans, cancelled)
	return d.describeCancelled(&cancelled), nil
}

// otherDrains returns when the server of a drain would leave without it, and the last drain that was ordered after it.
// Each is 0 if there is none.
func (d *Draft) otherDrains(plan *config.Plan) (leaves config.Time, later config.PlanID) {
	if plan.Server == 0 || !d.Leaving(plan.Server) {
		return 0, 0
	}
	for p := range d.Config.Plans() {
		// An earlier one that has run may have been undone since.
		if p.Server != plan.Server || p.Cancelled != nil || p.ID == plan.ID || p.ID < plan.ID && !d.isPending(p) {
			continue
		}
		leaves = min(cmp.Or(leaves, p.Start), p.Start)
		if p.ID > plan.ID {
			later = p.ID
		}
	}
	return leaves, later
}

func (d *Draft) describeCancelled(p *config.Plan) *api.Cancelled {
	c := &api.Cancelled{Plan: p.ID.String(), Outcome: api.Unplanned, Unplanned: p.Cancelled.Unplanned, HandedBack: p.Cancelled.HandedBack}
	c.SlotsUnplanned, c.SlotsHandedBack = p.Cancelled.SlotsUnplanned, p.Cancelled.SlotsHandedBack
	if c.HandedBack+c.SlotsHandedBack > 0 {
		c.Outcome, c.Start = api.HandedBack, p.Cancelled.Start.Std()
	}
	other := func(q *config.Plan) bool { return q.ID != p.ID }
	if p.Disk != nil && !slices.ContainsFunc(d.Config.DirDrains(p.Disk.Server, p.Disk.Dir), other) {
		c.Disk = core.DescribePlan(p).Disk
	}
	return c
}
