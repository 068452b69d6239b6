package control

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

const (
	// The config keeps the latest plans, and all that are pending, within these bounds.
	maxPlans     = 256
	maxHandovers = 500_000
	// maxPlanned bounds the planned windows of one route.
	maxPlanned = 16
)

// makePlan takes an operator's order. fill completes the plan and leaves the delta alone, so an order that is refused
// or only tried changes nothing.
func (d *draft) makePlan(o api.Order, fill func(*config.Plan) error) (*api.Moved, error) {
	if err := o.Check(); err != nil {
		return nil, err
	}
	if o.Token == 0 {
		return nil, errors.New("an order needs a token")
	}
	for p := range d.config.Plans() {
		if p.Token == o.Token {
			return describe(p), nil
		}
	}
	start, err := d.startOf(o)
	if err != nil {
		return nil, err
	}
	plan := config.Plan{ID: d.config.LastPlan + 1, Token: o.Token, Start: start}
	err = fill(&plan)
	if err == nil && !o.DryRun {
		err = d.makeRoomForPlan(len(plan.Handovers) + len(plan.Groups))
	}
	if err != nil || o.DryRun {
		d.placer = nil // it has counted choices that will not be made
		plan.ID = 0
		return describe(&plan), err
	}
	for _, h := range plan.Handovers {
		d.schedule(d.config.RoutesIn(h.Span)[0], &plan, h)
	}
	d.delta.PutPlans = append(d.delta.PutPlans, plan)
	return describe(&plan), nil
}

// handOver adds to a plan that r passes to the given owners at its start.
func (d *draft) handOver(plan *config.Plan, r *config.Route, to config.Owners) {
	note(plan, config.Handover{Span: r.Span, From: ownersAt(r, plan.Start), To: to}, d.term.loads.of(r).Records)
}

// note adds the handover of a route whose records have the given size to a plan. A loan copies no old records.
func note(plan *config.Plan, h config.Handover, bytes float64) {
	plan.Handovers, plan.Routes = append(plan.Handovers, h), plan.Routes+1
	if plan.End == 0 {
		plan.Bytes += int64(bytes) * int64(place.Newcomers(h.From, h.To))
	}
}

// checkRoom refuses to plan more for routes that have too many plans.
func (d *draft) checkRoom(routes []*config.Route) error {
	if i := slices.IndexFunc(routes, func(r *config.Route) bool { return len(r.Planned) >= maxPlanned }); i >= 0 {
		name := d.config.Bucket(routes[i].Span.Bucket).Name
		return fmt.Errorf("bucket %q already has %d planned windows: wait for some, or cancel them", name, len(routes[i].Planned))
	}
	return nil
}

// planNamed finds a plan by the id that operators see.
func planNamed(c *config.Config, name string) (*config.Plan, error) {
	id, err := config.ParsePlanID(name)
	switch plan := c.Plan(id); {
	case err != nil || plan != nil:
		return plan, err
	case id != 0 && id <= c.LastPlan:
		return nil, fmt.Errorf("plan %v is too old to be remembered", id)
	}
	return nil, fmt.Errorf("there is no plan %v", id)
}

// schedule plans the windows of one of a plan's handovers.
func (d *draft) schedule(r *config.Route, plan *config.Plan, h config.Handover) {
	steps := append(stepsOf(r), step{config.Planned{Plan: plan.ID, Start: plan.Start, Owners: h.To}, h.From})
	if plan.End != 0 {
		steps = append(steps, step{config.Planned{Plan: plan.ID, Start: plan.End, Owners: h.From, Back: true}, h.To})
	}
	d.reschedule(r, steps)
}

func describe(p *config.Plan) *api.Moved {
	moved := &api.Moved{Kind: p.Kind, Routes: p.Routes, Slots: p.Slots, Bytes: p.Bytes, Splits: p.Splits, Start: p.Start.Std(), Skipped: p.Skipped}
	if p.ID != 0 {
		moved.Plan = p.ID.String()
	}
	if p.End != 0 {
		moved.End = p.End.Std()
	}
	return moved
}

func (d *draft) startOf(o api.Order) (config.Time, error) {
	if o.At.IsZero() {
		return d.now + config.Time(o.In), nil
	}
	now := d.now.Std()
	if in := o.At.Sub(now); in < -fixAhead || in > api.Horizon {
		return 0, fmt.Errorf("--at %s is not within the coming year: it is now %s", o.At.Format(time.RFC3339), now.Format(time.RFC3339))
	}
	return config.TimeOf(o.At), nil
}

// makeRoomForPlan forgets the oldest plans that are not pending, until one more of that many routes fits.
func (d *draft) makeRoomForPlan(routes int) error {
	plans, handovers := 1, routes
	for p := range d.config.Plans() {
		plans, handovers = plans+1, handovers+len(p.Handovers)+len(p.Groups)
	}
	fits := func() bool { return plans <= maxPlans && handovers <= maxHandovers }
	var forget []config.PlanID
	for p := range d.config.Plans() {
		if !fits() && !d.isPending(p) && p.Bucket == 0 && !d.stillDrains(p) {
			forget, plans, handovers = append(forget, p.ID), plans-1, handovers-len(p.Handovers)-len(p.Groups)
		}
	}
	if !fits() {
		return fmt.Errorf("at most %d plans, of %d routes in all, may be pending: wait for some, or cancel them", maxPlans, maxHandovers)
	}
	d.delta.ForgetPlans = forget
	return nil
}

// stillDrains reports whether someone may be waiting on the plan for its server to be empty.
func (d *draft) stillDrains(p *config.Plan) bool {
	return p.Server != 0 && d.leaving(p.Server) && d.term.needs(p.Server)
}

// isPending reports whether any of a plan's handovers has yet to begin.
func (d *draft) isPending(p *config.Plan) bool { return d.term.pending[p.ID] > 0 || p.GroupsPending }

// needs reports whether a server is named by a route, or is a member of a group.
func (t *term) needs(id config.ServerID) bool {
	return len(t.servers[id].routes) > 0 || t.config.IsMember(id)
}
