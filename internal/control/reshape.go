package control

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// rebalance plans the moves that even out the servers. Routes that have plans of their own are left to them.
func (d *draft) rebalance(order *api.Rebalance) (*api.Moved, error) {
	return d.makePlan(order.Order, func(plan *config.Plan) error {
		if d.elapsed-d.term.began < measuredAfter {
			return errUnmeasured
		}
		plan.Kind = config.Rebalance
		p := d.placement()
		if i := slices.IndexFunc(p.Servers, func(id config.ServerID) bool { return p.Health[id] != place.Up && p.Count[id] > 0 }); i >= 0 {
			return fmt.Errorf("%s is down or being redeployed: wait for it, or drain it first", d.config.Server(p.Servers[i]).Name)
		}
		var items []*place.Item
		for r := range d.config.Routes() {
			if len(r.Planned) == 0 && !slices.ContainsFunc(r.Last().Owners[:], d.leaving) {
				items = append(items, d.routeItem(r, endOfTime))
			}
		}
		// Slots go first, since they are few and large. Routes can then follow them to their triples.
		if err := d.rebalanceSlots(plan); err != nil {
			return err
		}
		layout := d.routeLayout()
		for _, h := range plan.Groups {
			layout.Prefer(h.To)
		}
		layout.Balance(items)
		for _, p := range items {
			if old := p.Route.Last().Owners; place.Newcomers(old, p.Owners) > 0 {
				d.handOver(plan, p.Route, d.placement().Align(old, place.KeepSlots(old, p.Owners)))
			}
		}
		stuck := slices.IndexFunc(p.Servers, func(id config.ServerID) bool { return d.disks()[id].Full() && p.Count[id] > 0 })
		if plan.Routes+plan.Slots == 0 && stuck >= 0 {
			return fmt.Errorf("the disk of %s is full, and no route can leave it: add a server with room to its zone, split large buckets, or delete files",
				d.config.Server(p.Servers[stuck]).Name)
		}
		return nil
	})
}

func (d *draft) leaving(id config.ServerID) bool { return d.config.Server(id).Leaves != 0 }

// drain plans to move off a server what it will own at the start. Whatever other plans would still bring it is evicted later.
func (d *draft) drain(order *api.Drain) (*api.Moved, error) {
	s := d.config.ServerNamed(order.Server)
	if s == nil {
		return nil, fmt.Errorf("there is no server %q", order.Server)
	}
	moved, err := d.makePlan(order.Order, func(plan *config.Plan) error {
		if err := d.awaitSizes(); err != nil {
			return err
		}
		plan.Kind, plan.Server = config.Drain, s.ID
		if staying := slices.DeleteFunc(slices.Clone(d.placement().Servers), func(id config.ServerID) bool { return id == s.ID }); len(staying) < len(config.Owners{}) {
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
			to := layout.Emptiest(p, slot)
			if to == 0 {
				return d.noSuccessor(p)
			}
			layout.Assign(p, slot, to)
			d.handOver(plan, p.Route, p.Owners)
		}
		return d.drainSlots(plan)
	})
	if err == nil && len(d.delta.PutPlans) > 0 {
		// A second drain can bring the first forward, and cannot put it off.
		if start := config.TimeOf(moved.Start); s.Leaves == 0 || start < s.Leaves {
			d.delta.Leave = append(d.delta.Leave, config.Leaving{Server: s.ID, At: start})
		}
	}
	return moved, err
}

// noSuccessor explains why no other server can take a slot of a route.
func (d *draft) noSuccessor(p *place.Item) error {
	roomiest := d.placement().Roomiest(p)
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

// undrain lets a drained server take routes again. It moves none.
func (d *draft) undrain(order *api.Undrain) (*api.Undrain, error) {
	s := d.config.ServerNamed(order.Server)
	if s == nil {
		return nil, fmt.Errorf("there is no server %q", order.Server)
	}
	for p := range d.config.Plans() {
		if p.Server == s.ID && d.isPending(p) && p.Cancelled == nil {
			return nil, fmt.Errorf("plan %v is still to drain %s: cancel that", p.ID, s.Name)
		}
	}
	d.delta.Leave = append(d.delta.Leave, config.Leaving{Server: s.ID})
	return order, nil
}

// awaits reports whether a route has yet to complete a plan's window, or a later one. The floor's start alone does
// not tell, since a window can be fixed late.
func awaits(r *config.Route, plan *config.Plan) bool {
	return r.Windows[0].Start < plan.Start ||
		slices.ContainsFunc(r.Windows[1:], func(w config.Window) bool { return w.Plan == plan.ID }) ||
		slices.ContainsFunc(r.Planned, func(p config.Planned) bool { return p.Plan == plan.ID })
}

// planProgress says how much of a plan is left. A drain is over once nothing needs its server, however that came about.
func (t *term) planProgress(c *config.Config, query api.ProgressQuery) (*api.Progress, error) {
	plan, err := planNamed(c, query.Plan)
	if err != nil {
		return nil, err
	}
	progress := &api.Progress{Moved: *describe(plan), Cancelled: plan.Cancelled != nil}
	left := func(r *config.Route) {
		progress.RoutesLeft++
		progress.BytesLeft += int64(t.loads.of(r).Records)
	}
	switch {
	case plan.Bucket != 0:
		progress.RoutesLeft, progress.BytesLeft = max(plan.Routes, 1), plan.Bytes
	case plan.Server != 0:
		progress.Cancelled = progress.Cancelled || c.Server(plan.Server).Leaves == 0
		progress.NotesLeft = t.hasNotes(c.Server(plan.Server))
		for r := range c.Routes() {
			if r.Names(plan.Server) || slices.Contains(c.OldHolders(r), plan.Server) {
				left(r)
			}
		}
	default:
		for _, h := range plan.Handovers {
			for _, r := range c.RoutesIn(h.Span) {
				if awaits(r, plan) {
					left(r)
				}
			}
		}
	}
	t.addGroupsLeft(progress, c, plan)
	spaces := t.member.heartbeats.spaces(c.ServerCount())
	reported := t.member.heartbeats.disks(c.ServerCount())
	for s := range c.Servers() {
		if describeHealth(*t.health.Load(), s.ID) == api.Down && s.Leaves == 0 {
			progress.Down = append(progress.Down, s.Name)
		} else if (reported[s.ID].Full() || spaces[s.ID].full()) && s.Leaves == 0 {
			progress.Full = append(progress.Full, s.Name)
		}
	}
	return progress, nil
}
