package control

import (
	"fmt"
	"slices"

	"baton.example/baton/internal/admin"
	"baton.example/baton/internal/config"
)

// split plans the split of a bucket. What it says will move is a forecast, since owners are chosen when it happens.
func (d *draft) split(s *admin.Split) (*admin.Moved, error) {
	return d.makePlan(s.Order, func(plan *config.Plan) error {
		routes, err := routesNamed(d.config, s.Bucket)
		if err != nil {
			return err
		}
		plan.Kind, plan.Bucket = config.Split, routes[0].Span.Bucket
		forecast := d.term.newDraft()
		if forecast.carryOut(plan, routes); plan.Splits == 0 {
			return fmt.Errorf("bucket %q has %d routes, the most that it can have", s.Bucket, len(routes))
		}
		plan.Handovers = nil
		return nil
	})
}

// splitAsPlanned carries out the first split that is due. One of a bucket that has gone ends with nothing done.
func (d *draft) splitAsPlanned() {
	for _, id := range d.term.splits {
		plan := *d.config.Plan(id)
		var routes []*config.Route
		if b := d.config.Bucket(plan.Bucket); b != nil {
			routes = routesOf(d.config, b)
		}
		if plan.Start > d.now || slices.ContainsFunc(routes, func(r *config.Route) bool { return r.Last().Closed }) {
			continue
		}
		d.carryOut(&plan, routes)
		plan.Bucket = 0
		d.delta.PutPlans = append(d.delta.PutPlans, plan)
		return
	}
}

// carryOut halves those of the routes that are wide enough, and notes in the plan what it did.
func (d *draft) carryOut(plan *config.Plan, routes []*config.Route) {
	plan.Splits = 0
	for _, r := range routes {
		if r.CanSplit() {
			d.delta.Split, d.claimed[r.ID] = append(d.delta.Split, r.ID), struct{}{}
			plan.Splits++
		}
	}
}
