package routes

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// CheckOwnersAreUp refuses a rebalance while a server that owns routes could not take part in it.
func (d *Draft) CheckOwnersAreUp() error {
	p := d.Placement()
	if i := slices.IndexFunc(p.Servers, func(id config.ServerID) bool { return p.Health[id] != place.Up && p.Count[id] > 0 }); i >= 0 {
		return fmt.Errorf("%s is down or being redeployed: wait for it, or drain it first", d.Config.Server(p.Servers[i]).Name)
	}
	return nil
}

// PlanRebalance adds to a plan the moves that even out the records. Routes that have plans of their own are left to them.
func (d *Draft) PlanRebalance(plan *config.Plan) error {
	var items []*place.Item
	for r := range d.Config.Routes() {
		if home := r.Home(); len(r.Moves()) == 0 && !slices.ContainsFunc(home[:], d.Leaving) {
			items = append(items, d.routeItem(r, core.EndOfTime))
		}
	}
	layout := d.routeLayout()
	for _, h := range plan.Groups {
		if h.Row == 0 {
			layout.Prefer(h.To)
		}
	}
	layout.Balance(items)
	for _, p := range items {
		if old := p.Route.Home(); place.Newcomers(old, p.Owners) > 0 {
			d.handOver(plan, p.Route, d.Placement().Align(old, place.KeepSlots(old, p.Owners)))
		}
	}
	p := d.Placement()
	stuck := slices.IndexFunc(p.Servers, func(id config.ServerID) bool { return d.disks()[id].Full() && p.Count[id] > 0 })
	if plan.Routes+plan.Slots == 0 && stuck >= 0 {
		return fmt.Errorf("the disk of %s is full, and no route can leave it: add a server with room to its zone, split large buckets, or delete files",
			d.Config.Server(p.Servers[stuck]).Name)
	}
	return nil
}

// PlanDrain adds to a drain the routes that its server will own at the start.
func (d *Draft) PlanDrain(plan *config.Plan, s *config.Server) error {
	if err := d.awaitSizes(); err != nil {
		return err
	}
	if staying := slices.DeleteFunc(slices.Clone(d.Placement().Servers), func(id config.ServerID) bool { return id == s.ID }); len(staying) < len(config.Owners{}) {
		return fmt.Errorf("without %s the cluster would have %d servers, and it needs three", s.Name, len(staying))
	}
	var items []*place.Item
	for _, r := range d.routesOn(s.ID) {
		if p := d.routeItem(r, plan.Start); p.Owners.Has(s.ID) {
			items = append(items, p)
		}
	}
	if err := d.checkRoom(routesIn(items)); err != nil {
		return err
	}
	slices.SortStableFunc(items, place.LargestFirst)
	layout := d.routeLayout()
	for _, p := range items {
		slot := slices.Index(p.Owners[:], s.ID)
		p.CanWait = true
		to := layout.Emptiest(p, slot)
		if to == 0 {
			return d.noSuccessor(p)
		}
		layout.Assign(p, slot, to)
		d.handOver(plan, p.Route, p.Owners)
	}
	return nil
}

// noSuccessor explains why no other server can take a slot of a route.
func (d *Draft) noSuccessor(p *place.Item) error {
	roomiest := d.Placement().Roomiest(p)
	if roomiest == 0 {
		return errors.New("too few other servers are up to take its routes")
	}
	return d.noRoom(p.Route, roomiest, p.Need)
}

func routesIn(items []*place.Item) (routes []*config.Route) {
	for _, p := range items {
		routes = append(routes, p.Route)
	}
	return routes
}
