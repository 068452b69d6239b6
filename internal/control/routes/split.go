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

// halve splits those of the routes that are wide enough, plans to spread the upper halves, and notes both in the plan.
// It must make the draft's only splits, as it foretells the halves' ids.
func (d *Draft) halve(plan *config.Plan, routes []*config.Route) {
	plan.Splits, plan.Routes, plan.Bytes = 0, 0, 0
	layout, last, start := d.routeLayout(), d.Config.LastRoute, d.Now+config.Time(core.FixAhead)
	shares := map[*config.Bucket][]float64{}
	for _, r := range routes {
		if !r.CanSplit() {
			continue
		}
		d.Delta.Split, d.Claimed[r.ID] = append(d.Delta.Split, r.ID), struct{}{}
		_, upper := r.Halves(last, d.Config.Version+1)
		last, plan.Splits = upper.ID, plan.Splits+1
		if r.HandBack().Loan || len(r.Planned) >= maxPlanned {
			continue
		}
		b := d.Config.Bucket(r.Span.Bucket)
		if shares[b] == nil {
			shares[b] = d.sharesOf(b, start)
		}
		p := d.routeItem(r, start)
		p.Route, p.Bytes, p.Ops = upper, p.Bytes/2, p.Ops/2
		p.Need.Bytes /= 2
		h := config.Handover{Span: upper.Span, From: p.Owners}
		layout.Spread(p, shares[b])
		h.To = place.KeepSlots(h.From, p.Owners)
		if h.To != h.From {
			note(plan, h, p.Bytes)
			d.schedule(upper, &config.Plan{ID: plan.ID, Start: start}, h)
		}
	}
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
