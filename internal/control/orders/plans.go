package orders

import (
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

const (
	// MaxPlans and maxHandovers bound the plans that the config keeps: the latest ones, and all that are pending.
	MaxPlans     = 256
	maxHandovers = 500_000
)

// makePlan takes an operator's order. fill completes the plan and leaves the delta alone, so an order that is refused
// or only tried changes nothing.
func (d *Draft) makePlan(o api.Order, fill func(*config.Plan) error) (*api.Moved, error) {
	if err := o.Check(); err != nil {
		return nil, err
	}
	if o.Token == 0 {
		return nil, errors.New("an order needs a token")
	}
	for p := range d.Config.Plans() {
		if p.Token == o.Token {
			return core.DescribePlan(p), nil
		}
	}
	start, err := d.startOf(o)
	if err != nil {
		return nil, err
	}
	plan := config.Plan{ID: d.Config.LastPlan + 1, Token: o.Token, Start: start}
	err = fill(&plan)
	if err == nil && !o.DryRun {
		err = d.makeRoomForPlan(len(plan.Handovers) + len(plan.Groups))
	}
	if err != nil || o.DryRun {
		d.Routes.ForgetPlacement() // it has counted choices that will not be made
		plan.ID = 0
		return core.DescribePlan(&plan), err
	}
	d.Routes.SchedulePlan(&plan)
	d.Delta.PutPlans = append(d.Delta.PutPlans, plan)
	return core.DescribePlan(&plan), nil
}

func (d *Draft) startOf(o api.Order) (config.Time, error) {
	if o.At.IsZero() {
		return d.Now + config.Time(o.In), nil
	}
	now := d.Now.Std()
	if in := o.At.Sub(now); in < -core.FixAhead || in > api.Horizon {
		return 0, fmt.Errorf("--at %s is not within the coming year: it is now %s", o.At.Format(time.RFC3339), now.Format(time.RFC3339))
	}
	return config.TimeOf(o.At), nil
}

// makeRoomForPlan forgets the oldest plans that are not pending, until one more of that many routes fits.
func (d *Draft) makeRoomForPlan(routes int) error {
	plans, handovers := 1, routes
	for p := range d.Config.Plans() {
		plans, handovers = plans+1, handovers+len(p.Handovers)+len(p.Groups)
	}
	fits := func() bool { return plans <= MaxPlans && handovers <= maxHandovers }
	var forget []config.PlanID
	for p := range d.Config.Plans() {
		if !fits() && !d.isPending(p) && p.Bucket == 0 && !d.stillDrains(p) {
			forget, plans, handovers = append(forget, p.ID), plans-1, handovers-len(p.Handovers)-len(p.Groups)
		}
	}
	if !fits() {
		return fmt.Errorf("at most %d plans, of %d routes in all, may be pending: wait for some, or cancel them", MaxPlans, maxHandovers)
	}
	d.Delta.ForgetPlans = forget
	return nil
}

// stillDrains reports whether someone may be waiting on the plan for its server to be empty.
func (d *Draft) stillDrains(p *config.Plan) bool {
	return p.Server != 0 && d.Leaving(p.Server) && d.Term.Needs(p.Server)
}

// isPending reports whether any of a plan's handovers has yet to begin, or its disk to be emptied.
func (d *Draft) isPending(p *config.Plan) bool {
	return d.Term.Pending[p.ID] > 0 || p.GroupsPending || p.DrainsDir()
}
