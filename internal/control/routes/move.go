package routes

import (
	"cmp"
	"fmt"
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// PlanMove adds the handovers of a move to a plan.
func (d *Draft) PlanMove(plan *config.Plan, m *api.Move) error {
	from, errFrom := d.optionalServer(m.From)
	to, errTo := d.optionalServer(m.To)
	if err := cmp.Or(errFrom, errTo); err != nil {
		return err
	}
	if to != 0 && d.Config.Server(to).Leaves != 0 {
		return fmt.Errorf("%s is drained, and takes no routes: see drain --undo", m.To)
	}
	routes, skipped, err := d.choose(m, plan.Start, from, to)
	if err != nil {
		return err
	}
	if err := d.awaitSizes(); err != nil {
		return err
	}
	replace := max(m.Replace, 1)
	if need, have := len(config.Owners{})+replace, len(d.Placement().Servers); have < need {
		return fmt.Errorf("replacing %d of a route's owners needs %d servers, and the cluster has %d that are not drained", replace, need, have)
	}
	plan.Kind, plan.Skipped = config.Move, skipped
	if m.For > 0 {
		plan.End = plan.Start + config.Time(m.For)
	}
	for _, r := range routes {
		p, old, c := d.mover(), core.OwnersAt(r, plan.Start), d.needOf(r)
		taken := inOtherLoans(r, plan)
		next := p.Avoiding(taken).ForMove(old, replace, from, to, c)
		if i := slices.IndexFunc(taken, next.Has); i >= 0 {
			return fmt.Errorf("%s is part of another loan of bucket %q at that time: wait for that one to end, or cancel it",
				d.Config.Server(taken[i]).Name, d.Config.Bucket(r.Span.Bucket).Name)
		}
		if id := p.Room.Lacking(old, next, c); id != 0 {
			return d.noRoom(r, id, c)
		}
		p.Room.Take(old, next, c)
		d.handOver(plan, r, next)
	}
	return nil
}

// optionalServer returns 0 for the empty name.
func (d *Draft) optionalServer(name string) (config.ServerID, error) {
	if name == "" {
		return 0, nil
	}
	s, err := d.ServerNamed(name)
	if err != nil {
		return 0, err
	}
	return s.ID, nil
}

// choose returns the routes of a move, and how many of those that it names were skipped because to will own them anyway.
func (d *Draft) choose(m *api.Move, start config.Time, from, to config.ServerID) (routes []*config.Route, skipped int, err error) {
	if routes, err = d.candidates(m.Bucket, from); err != nil {
		return nil, 0, err
	}
	routes = slices.DeleteFunc(routes, func(r *config.Route) bool { return from != 0 && !core.OwnersAt(r, start).Has(from) })
	named := len(routes)
	routes = slices.DeleteFunc(routes, func(r *config.Route) bool { return core.OwnersAt(r, start).Has(to) })
	skipped = named - len(routes)
	switch {
	case m.Routes > len(routes) && skipped > 0:
		return nil, 0, fmt.Errorf("cannot move %d routes: %s owns all but %d already", m.Routes, m.To, len(routes))
	case m.Routes > len(routes):
		return nil, 0, fmt.Errorf("cannot move %d routes: the cluster has %d", m.Routes, len(routes))
	case m.Routes > 0:
		// Those with the fewest plans, and then those that have been left alone the longest.
		slices.SortStableFunc(routes, func(a, b *config.Route) int {
			return cmp.Or(cmp.Compare(len(a.Moves()), len(b.Moves())), cmp.Compare(a.Last().FixedAt, b.Last().FixedAt))
		})
		routes, skipped = routes[:m.Routes], 0
	case named == 0:
		return nil, 0, fmt.Errorf("nothing to move: at that time %s owns none of those routes", m.From)
	case len(routes) == 0:
		return nil, 0, fmt.Errorf("nothing to move: at that time %s owns all of those routes already", m.To)
	}
	return routes, skipped, d.checkRoom(routes)
}

// candidates returns the routes of the bucket if one is named, else those that involve from, else all.
func (d *Draft) candidates(bucket string, from config.ServerID) (routes []*config.Route, err error) {
	switch {
	case bucket != "":
		return routesNamed(d.Config, bucket)
	case from != 0:
		return d.routesOn(from), nil
	}
	return slices.Collect(d.Config.Routes()), nil
}

func routesNamed(c *config.Config, bucket string) ([]*config.Route, error) {
	b, err := core.BucketNamed(c, bucket)
	if err != nil {
		return nil, err
	}
	return OfBucket(c, b), nil
}

// routesOn returns the routes that name a server in any window, in order.
func (d *Draft) routesOn(server config.ServerID) (routes []*config.Route) {
	for _, id := range d.Term.Servers[server].Routes.Sorted() {
		routes = append(routes, d.Config.Route(id))
	}
	return routes
}
