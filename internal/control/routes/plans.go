package routes

import (
	"fmt"
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// maxPlanned bounds the planned windows of one route.
const maxPlanned = 16

// SchedulePlan plans the windows of a plan's handovers.
func (d *Draft) SchedulePlan(plan *config.Plan) {
	for _, h := range plan.Handovers {
		d.schedule(d.Config.RoutesIn(h.Span)[0], plan, h)
	}
}

// schedule plans the windows of one of a plan's handovers.
func (d *Draft) schedule(r *config.Route, plan *config.Plan, h config.Handover) {
	steps := append(stepsOf(r), step{config.Planned{Plan: plan.ID, Start: plan.Start, Owners: h.To}, h.From})
	if plan.End != 0 {
		steps = append(steps, step{config.Planned{Plan: plan.ID, Start: plan.End, Owners: h.From, Back: true}, h.To})
	}
	d.reschedule(r, steps)
}

// handOver adds to a plan that r passes to the given owners at its start.
func (d *Draft) handOver(plan *config.Plan, r *config.Route, to config.Owners) {
	note(plan, config.Handover{Span: r.Span, From: core.OwnersAt(r, plan.Start), To: to}, d.tracker.loads.of(r).Records)
}

// note adds the handover of a route whose records have the given size to a plan. Borrowers copy them too.
func note(plan *config.Plan, h config.Handover, bytes float64) {
	plan.Handovers, plan.Routes = append(plan.Handovers, h), plan.Routes+1
	plan.Bytes += int64(bytes) * int64(place.Newcomers(h.From, h.To))
}

// checkRoom refuses to plan more for routes that have too many plans.
func (d *Draft) checkRoom(routes []*config.Route) error {
	if i := slices.IndexFunc(routes, func(r *config.Route) bool { return len(r.Planned) >= maxPlanned }); i >= 0 {
		name := d.Config.Bucket(routes[i].Span.Bucket).Name
		return fmt.Errorf("bucket %q already has %d planned windows: wait for some, or cancel them", name, len(routes[i].Planned))
	}
	return nil
}

// Undo takes back one handover of a plan, and counts it in the outcome. It hands nothing back to a server that is gone.
func (d *Draft) Undo(r *config.Route, plan *config.Plan, h config.Handover, gone func(config.ServerID) bool, outcome *config.Cancellation) {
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
		owners := core.OwnersAt(r, outcome.Start)
		for slot, id := range h.From {
			if gone(id) {
				h.From[slot] = h.To[slot]
			}
		}
		back := core.HandBack(owners, h)
		if plan.End != 0 || back == owners {
			return
		}
		steps = append(steps, step{config.Planned{Plan: plan.ID, Start: outcome.Start, Owners: back, Back: true}, owners})
		outcome.HandedBack++
	}
	d.reschedule(r, steps)
}
