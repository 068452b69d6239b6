package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/admin"
	"baton.example/baton/internal/config"
)

const (
	// The config keeps the latest plans, and all that are pending, within these bounds.
	maxPlans     = 256
	maxHandovers = 500_000
	// maxPlanned bounds the planned windows of one route.
	maxPlanned = 16
)

// move plans one boundary. Every check comes before the first change to the draft.
func (d *draft) move(m *admin.Move) (*admin.Moved, error) {
	if err := m.Check(); err != nil {
		return nil, err
	}
	if m.Token == 0 {
		return nil, errors.New("a move needs a token")
	}
	for p := range d.config.Plans() {
		if p.Token == m.Token {
			return describe(p), nil
		}
	}
	start, errStart := d.startOf(m)
	from, errFrom := d.serverNamed(m.From)
	to, errTo := d.serverNamed(m.To)
	if err := cmp.Or(errStart, errFrom, errTo); err != nil {
		return nil, err
	}
	routes, skipped, err := d.choose(m, start, from, to)
	if err != nil {
		return nil, err
	}
	replace := max(m.Replace, 1)
	if need, have := len(config.Owners{})+replace, len(d.placement().all); have < need {
		return nil, fmt.Errorf("replacing %d of a route's owners needs %d servers, and the cluster has %d", replace, need, have)
	}
	if err := d.makeRoomForPlan(len(routes)); err != nil {
		return nil, err
	}

	plan := config.Plan{ID: d.config.LastPlan + 1, Token: m.Token, Start: start, Routes: len(routes), Skipped: skipped}
	if m.For > 0 {
		plan.End = start + config.Time(m.For)
	}
	for _, r := range routes {
		h := config.Handover{Route: r.ID, From: ownersAt(r, start)}
		h.To = d.placement().forMove(h.From, replace, from, to)
		steps := append(stepsOf(r), step{config.Planned{Plan: plan.ID, Start: start, Owners: h.To}, h.From})
		if plan.End != 0 {
			steps = append(steps, step{config.Planned{Plan: plan.ID, Start: plan.End, Owners: h.From, Back: true}, h.To})
		}
		d.reschedule(r, steps)
		plan.Handovers = append(plan.Handovers, h)
	}
	d.delta.PutPlans = append(d.delta.PutPlans, plan)
	return describe(&plan), nil
}

func describe(p *config.Plan) *admin.Moved {
	moved := &admin.Moved{Plan: p.ID.String(), Routes: p.Routes, Start: p.Start.Std(), Skipped: p.Skipped}
	if p.End != 0 {
		moved.End = p.End.Std()
	}
	return moved
}

func (d *draft) startOf(m *admin.Move) (config.Time, error) {
	if m.At.IsZero() {
		return d.now + config.Time(m.In), nil
	}
	now := d.now.Std()
	if in := m.At.Sub(now); in < -fixAhead || in > admin.Horizon {
		return 0, fmt.Errorf("--at %s is not within the coming year: it is now %s", m.At.Format(time.RFC3339), now.Format(time.RFC3339))
	}
	return config.TimeOf(m.At), nil
}

// serverNamed returns 0 for the empty name.
func (d *draft) serverNamed(name string) (config.ServerID, error) {
	if name == "" {
		return 0, nil
	}
	s := d.config.ServerNamed(name)
	if s == nil {
		return 0, fmt.Errorf("there is no server %q", name)
	}
	return s.ID, nil
}

// choose returns the routes of a move, and how many of those that it names were skipped because to will own them anyway.
func (d *draft) choose(m *admin.Move, start config.Time, from, to config.ServerID) (routes []*config.Route, skipped int, err error) {
	if routes, err = d.candidates(m.Bucket, from); err != nil {
		return nil, 0, err
	}
	routes = slices.DeleteFunc(routes, func(r *config.Route) bool { return from != 0 && !ownersAt(r, start).Has(from) })
	named := len(routes)
	routes = slices.DeleteFunc(routes, func(r *config.Route) bool { return ownersAt(r, start).Has(to) })
	skipped = named - len(routes)
	switch {
	case m.Routes > len(routes) && skipped > 0:
		return nil, 0, fmt.Errorf("cannot move %d routes: %s owns all but %d already", m.Routes, m.To, len(routes))
	case m.Routes > len(routes):
		return nil, 0, fmt.Errorf("cannot move %d routes: the cluster has %d", m.Routes, len(routes))
	case m.Routes > 0:
		// Those with the fewest plans, and then those that have been left alone the longest.
		slices.SortStableFunc(routes, func(a, b *config.Route) int {
			return cmp.Or(cmp.Compare(len(a.Planned), len(b.Planned)), cmp.Compare(a.Last().FixedAt, b.Last().FixedAt))
		})
		routes, skipped = routes[:m.Routes], 0
	case named == 0:
		return nil, 0, fmt.Errorf("nothing to move: at that time %s owns none of those routes", m.From)
	case len(routes) == 0:
		return nil, 0, fmt.Errorf("nothing to move: at that time %s owns all of those routes already", m.To)
	}
	if i := slices.IndexFunc(routes, func(r *config.Route) bool { return len(r.Planned) >= maxPlanned }); i >= 0 {
		name := d.config.Bucket(routes[i].Span.Bucket).Name
		return nil, 0, fmt.Errorf("bucket %q already has %d planned windows: wait for some, or cancel them", name, len(routes[i].Planned))
	}
	return routes, skipped, nil
}

// candidates returns the routes of the bucket if one is named, else those that involve from, else all.
func (d *draft) candidates(bucket string, from config.ServerID) (routes []*config.Route, err error) {
	switch {
	case bucket != "":
		return routesNamed(d.config, bucket)
	case from != 0:
		for _, id := range d.term.servers[from].routes.sorted() {
			routes = append(routes, d.config.Route(id))
		}
		return routes, nil
	}
	return slices.Collect(d.config.Routes()), nil
}

func routesNamed(c *config.Config, bucket string) ([]*config.Route, error) {
	b := c.BucketNamed(bucket)
	if b == nil {
		return nil, fmt.Errorf("there is no bucket %q", bucket)
	}
	return routesOf(c, b), nil
}

// makeRoomForPlan forgets the oldest plans that are not pending, until one more of that many routes fits.
func (d *draft) makeRoomForPlan(routes int) error {
	plans, handovers := 1, routes
	for p := range d.config.Plans() {
		plans, handovers = plans+1, handovers+len(p.Handovers)
	}
	fits := func() bool { return plans <= maxPlans && handovers <= maxHandovers }
	var forget []config.PlanID
	for p := range d.config.Plans() {
		if !fits() && d.term.pending[p.ID] == 0 {
			forget, plans, handovers = append(forget, p.ID), plans-1, handovers-len(p.Handovers)
		}
	}
	if !fits() {
		return fmt.Errorf("at most %d plans, of %d routes in all, may be pending: wait for some, or cancel them", maxPlans, maxHandovers)
	}
	d.delta.ForgetPlans = forget
	return nil
}
