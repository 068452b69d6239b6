package orders

import (
	"fmt"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/groups"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/control/redeploy"
	"baton.example/baton/internal/control/routes"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// Draft is a draft with its parts for routes and for groups, since an order may concern both.
type Draft struct {
	*core.Draft
	Routes *routes.Draft
	Groups *groups.Draft
}

// Move plans one boundary.
func (d *Draft) Move(m *api.Move) (*api.Moved, error) {
	if err := m.Check(); err != nil {
		return nil, err
	}
	return d.makePlan(m.Order(), func(plan *config.Plan) error { return d.Routes.PlanMove(plan, m) })
}

// Split plans the split of a bucket.
func (d *Draft) Split(s *api.Split) (*api.Moved, error) {
	return d.makePlan(s.Order, func(plan *config.Plan) error { return d.Routes.PlanSplit(plan, s.Bucket) })
}

// Rebalance plans the moves that even out the servers.
func (d *Draft) Rebalance(order *api.Rebalance) (*api.Moved, error) {
	return d.makePlan(order.Order, func(plan *config.Plan) error {
		if d.Elapsed-d.Term.Began < core.MeasuredAfter {
			return core.ErrUnmeasured
		}
		plan.Kind = config.Rebalance
		if err := d.Routes.CheckOwnersAreUp(); err != nil {
			return err
		}
		// Slots go first, since they are few and large. Routes can then follow them to their triples.
		if err := d.Groups.PlanRebalance(plan); err != nil {
			return err
		}
		return d.Routes.PlanRebalance(plan)
	})
}

// Drain plans to move off a server what it will have at the start. Whatever other plans would still bring it is evicted later.
func (d *Draft) Drain(order *api.Drain) (*api.Moved, error) {
	s, err := d.ServerNamed(order.Server)
	if err != nil {
		return nil, err
	}
	moved, err := d.makePlan(order.Order, func(plan *config.Plan) error {
		if d.staysAwayAfterSalvage(s) {
			return fmt.Errorf("a salvage gave up on %s, so its disks may have the only copies of files: start it with them, and drain it once it is up", s.Name)
		}
		plan.Kind, plan.Server = config.Drain, s.ID
		if err := d.Routes.PlanDrain(plan, s); err != nil {
			return err
		}
		return d.Groups.PlanDrain(plan)
	})
	if err == nil && len(d.Delta.PutPlans) > 0 {
		// A second drain can bring the first forward, and cannot put it off.
		if start := config.TimeOf(moved.Start); s.Leaves == 0 || start < s.Leaves {
			d.Delta.Leave = append(d.Delta.Leave, config.Leaving{Server: s.ID, At: start})
		}
	}
	return moved, err
}

// staysAwayAfterSalvage reports whether a salvage has done without a server, which has not started since. Nobody knows what it has.
func (d *Draft) staysAwayAfterSalvage(s *config.Server) bool {
	return d.Config.LeavesAfterSalvage(s) && s.Lost == s.Boot && d.Health[s.ID] != place.Up && !d.Term.Needs(s.ID)
}

// Undrain lets a drained server take routes again. It moves none.
func (d *Draft) Undrain(order *api.Undrain) (*api.Undrain, error) {
	s, err := d.ServerNamed(order.Server)
	if err != nil {
		return nil, err
	}
	for p := range d.Config.Plans() {
		if p.Server == s.ID && d.isPending(p) && p.Cancelled == nil {
			return nil, fmt.Errorf("plan %v is still to drain %s: cancel that", p.ID, s.Name)
		}
	}
	for p := range d.Config.Plans() {
		if p.Server == s.ID && p.Cancelled == nil && !p.Undone {
			undone := *p
			undone.Undone = true
			d.Delta.PutPlans = append(d.Delta.PutPlans, undone)
		}
	}
	d.Delta.Leave = append(d.Delta.Leave, config.Leaving{Server: s.ID})
	return order, nil
}

// DrainDir plans to make room for the pieces of one disk on its server's other disks.
func (d *Draft) DrainDir(order *api.DrainDir) (*api.Moved, error) {
	s, err := d.ServerNamed(order.Server)
	if err != nil {
		return nil, err
	}
	return d.makePlan(order.Order, func(plan *config.Plan) error { return d.Groups.PlanDrainDir(plan, s, order.Dir) })
}

// Redeploy takes the redeploy one step further.
func (d *Draft) Redeploy(step *api.RedeployStep) (*api.RedeployState, error) {
	return redeploy.Step(d.Routes, d.Groups, step)
}
