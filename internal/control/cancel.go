package control

import (
	"cmp"
	"fmt"
	"slices"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// cancel undoes a plan, route by route. The outcome is kept with the plan, so that a repeat changes nothing.
func (d *draft) cancel(c *api.Cancel) (*api.Cancelled, error) {
	plan, err := planNamed(d.config, c.Plan)
	switch {
	case err != nil:
		return nil, err
	case plan.Cancelled != nil:
		return describeCancelled(plan), nil
	case plan.Server != 0 && d.health[plan.Server] != place.Up && !d.term.needs(plan.Server):
		return nil, fmt.Errorf("plan %v has drained %s, which is now down: start it first", plan.ID, d.config.Server(plan.Server).Name)
	}
	outcome := config.Cancellation{Start: d.now + config.Time(fixAhead)}
	leaves, later := d.otherDrains(plan)
	// A server that has been drained since may be destroyed by now.
	gone := func(id config.ServerID) bool { return d.leaving(id) && (id != plan.Server || later != 0) }
	for _, h := range plan.Handovers {
		for _, r := range d.config.RoutesIn(h.Span) {
			d.undo(r, plan, h, gone, &outcome)
		}
	}
	groupsBack := d.undoSlots(plan, gone, &outcome)
	if plan.Bucket != 0 {
		outcome.Unplanned = plan.Splits
	}
	undone := outcome.Unplanned + outcome.HandedBack + outcome.SlotsUnplanned + outcome.SlotsHandedBack
	id := plan.ID
	switch {
	case later != 0 && undone == 0:
		return nil, fmt.Errorf("plan %v drains %s too: cancel that first", later, d.config.Server(plan.Server).Name)
	case plan.Server != 0:
		d.delta.Leave = append(d.delta.Leave, config.Leaving{Server: plan.Server, At: leaves})
	case undone > 0:
	case plan.Kind == config.Split:
		return nil, fmt.Errorf("plan %v has split its routes, which cannot be merged again", id)
	default:
		return nil, fmt.Errorf("nothing is left of plan %v: its routes have since been handed back, moved on or deleted", id)
	}
	cancelled := *plan
	cancelled.Handovers, cancelled.Bucket, cancelled.Cancelled = nil, 0, &outcome
	cancelled.Groups, cancelled.GroupsPending = groupsBack, len(groupsBack) > 0
	d.delta.PutPlans = append(d.delta.PutPlans, cancelled)
	return describeCancelled(&cancelled), nil
}

// otherDrains returns when the server of a drain would leave without it, and the last drain that was ordered after it.
// Each is 0 if there is none.
func (d *draft) otherDrains(plan *config.Plan) (leaves config.Time, later config.PlanID) {
	if plan.Server == 0 || !d.leaving(plan.Server) {
		return 0, 0
	}
	for p := range d.config.Plans() {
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

// undo hands nothing back to a server that is gone.
func (d *draft) undo(r *config.Route, plan *config.Plan, h config.Handover, gone func(config.ServerID) bool, outcome *config.Cancellation) {
	steps := stepsOf(r)
	ours := func(s step) bool { return s.Plan == plan.ID }
	switch i := slices.IndexFunc(steps, ours); {
	case i >= 0 && !steps[i].Back:
		steps = slices.DeleteFunc(steps, ours)
		outcome.Unplanned++
	case i >= 0: // a loan that is out
		steps[i].Start = min(steps[i].Start, outcome.Start)
		outcome.HandedBack++
	default:
		owners := ownersAt(r, outcome.Start)
		for slot, id := range h.From {
			if gone(id) {
				h.From[slot] = h.To[slot]
			}
		}
		back := handBack(owners, h)
		if plan.End != 0 || back == owners {
			return
		}
		steps = append(steps, step{config.Planned{Plan: plan.ID, Start: outcome.Start, Owners: back, Back: true}, owners})
		outcome.HandedBack++
	}
	d.reschedule(r, steps)
}

// handBack reverses what is left of a handover. What later plans have changed stays as it is.
func handBack(owners config.Owners, h config.Handover) config.Owners {
	for i, id := range h.To {
		if slot := slices.Index(owners[:], id); slot >= 0 && !owners.Has(h.From[i]) {
			owners[slot] = h.From[i]
		}
	}
	return owners
}

func describeCancelled(p *config.Plan) *api.Cancelled {
	c := &api.Cancelled{Plan: p.ID.String(), Outcome: api.Unplanned, Unplanned: p.Cancelled.Unplanned, HandedBack: p.Cancelled.HandedBack}
	c.SlotsUnplanned, c.SlotsHandedBack = p.Cancelled.SlotsUnplanned, p.Cancelled.SlotsHandedBack
	if c.HandedBack+c.SlotsHandedBack > 0 {
		c.Outcome, c.Start = api.HandedBack, p.Cancelled.Start.Std()
	}
	return c
}
