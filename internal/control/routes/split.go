package routes

import (
	"fmt"
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// splitBatch bounds the routes that split by themselves in one round.
const splitBatch = 16

// PlanSplit plans the split of a bucket. What it says will move is a forecast, since owners are chosen when it happens.
func (d *Draft) PlanSplit(plan *config.Plan, bucket string) error {
	routes, err := routesNamed(d.Config, bucket)
	if err != nil {
		return err
	}
	plan.Kind, plan.Bucket = config.Split, routes[0].Span.Bucket
	d.tracker.In(d.Term.NewDraft()).halve(plan, routes)
	if plan.Splits == 0 {
		return fmt.Errorf("bucket %q has %d routes, the most that it can have", bucket, len(routes))
	}
	plan.Handovers = nil
	return nil
}

// splitAsPlanned carries out the first split that is due. One of a bucket that has gone ends with nothing done.
func (d *Draft) splitAsPlanned() {
	for _, id := range d.tracker.splits {
		plan := *d.Config.Plan(id)
		var routes []*config.Route
		if b := d.Config.Bucket(plan.Bucket); b != nil {
			routes = OfBucket(d.Config, b)
		}
		if plan.Start > d.Now || slices.ContainsFunc(routes, func(r *config.Route) bool { return r.Last().Closed }) {
			continue
		}
		d.halve(&plan, routes)
		plan.Bucket = 0
		d.Delta.PutPlans = append(d.Delta.PutPlans, plan)
		return
	}
}

// splitOutgrown splits routes that are too large or too hot. It leaves alone those with a handover to come or under
// way, so that it never keeps a window from completing.
func (d *Draft) splitOutgrown() {
	var routes []*config.Route
	for _, id := range d.tracker.loads.due(d.Elapsed) {
		r := d.Config.Route(id)
		if r == nil || len(routes) == splitBatch {
			continue
		}
		onlyLent := r.IsLent() && r.Home() == r.Windows[0].Owners
		calm := len(r.Windows) == 1 || len(r.Windows) == 2 && r.Last().Periodic || onlyLent
		allAnswer := d.Health.CountUp(r.Home()) == len(r.Home()) || d.swampsOwners(r)
		if calm && len(r.Moves()) == 0 && !r.Last().Closed && allAnswer {
			routes = append(routes, r)
		}
	}
	if len(routes) > 0 {
		d.halve(&config.Plan{}, routes)
	}
}

// swampsOwners reports whether a route's owners may only seem down because of its traffic.
func (d *Draft) swampsOwners(r *config.Route) bool { return d.tracker.loads.of(r).Strain > hotStrain/2 }

// halve splits those of the routes that are wide enough, plans to spread all but the first part of each, and notes both
// in the plan. It must make the draft's only splits, as it foretells the parts' ids.
func (d *Draft) halve(plan *config.Plan, routes []*config.Route) {
	plan.Splits, plan.Routes, plan.Bytes = 0, 0, 0
	layout, start := d.routeLayout(), d.Now+config.Time(core.FixAhead)
	shares := map[*config.Bucket][]float64{}
	for _, r := range routes {
		if !r.CanSplit() {
			continue
		}
		var load Load // an operator's split makes halves, whatever the load
		if plan.Kind != config.Split {
			load = d.tracker.loads.of(r)
		}
		parts := d.split(r, load)
		d.Claimed[r.ID], plan.Splits = struct{}{}, plan.Splits+1
		if r.HandBack().Loan || len(r.Planned) >= maxPlanned {
			continue
		}
		b := d.Config.Bucket(r.Span.Bucket)
		if shares[b] == nil {
			shares[b] = d.sharesOf(b, start)
		}
		for _, part := range parts[1:] {
			p, n := d.routeItem(r, start), float64(len(parts))
			p.Route, p.Bytes, p.Ops = part, p.Bytes/n, p.Ops/n
			p.Need.Bytes /= n
			h := config.Handover{Span: part.Span, From: p.Owners}
			layout.Spread(p, shares[b])
			h.To = place.KeepSlots(h.From, p.Owners)
			if h.To != h.From {
				note(plan, h, p.Bytes)
				d.schedule(part, &config.Plan{ID: plan.ID, Start: start}, h)
			}
		}
	}
}

// split halves a route, and the halves again while they would strain their owners. It returns the parts, which are equal.
// A half that moved whole would swamp its new owners, and could not split until they had completed its window.
func (d *Draft) split(r *config.Route, load Load) []*config.Route {
	lower, upper := r.Halves(d.Config.LastRoute+2*config.RouteID(len(d.Delta.Split)), d.Config.Version+1)
	d.Delta.Split = append(d.Delta.Split, r.ID)
	if half := load.over(2); isStraining(d.Config, half) && hasOutgrown(d.Config, lower, half) {
		return append(d.split(lower, half), d.split(upper, half)...)
	}
	return []*config.Route{lower, upper}
}

// sharesOf returns, by server id, the part of a bucket's hashes that each will own at a time to come.
func (d *Draft) sharesOf(b *config.Bucket, at config.Time) []float64 {
	shares := make([]float64, len(d.Health))
	for _, r := range OfBucket(d.Config, b) {
		for _, id := range core.OwnersAt(r, at) {
			shares[id] += r.Span.Share()
		}
	}
	return shares
}
