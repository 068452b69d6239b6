package control

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/admin"
	"baton.example/baton/internal/config"
)

// rebalance plans the moves that even out the servers. Routes that have plans of their own are left to them.
func (d *draft) rebalance(order *admin.Rebalance) (*admin.Moved, error) {
	return d.makePlan(order.Order, func(plan *config.Plan) error {
		if d.elapsed-d.term.began < measuredAfter {
			return errUnmeasured
		}
		plan.Kind = config.Rebalance
		p := d.placement()
		if i := slices.IndexFunc(p.all, func(id config.ServerID) bool { return p.health[id] != up && p.load[id] > 0 }); i >= 0 {
			return fmt.Errorf("%s is down or being redeployed: wait for it, or drain it first", d.config.Server(p.all[i]).Name)
		}
		var parcels []*parcel
		for r := range d.config.Routes() {
			if len(r.Planned) == 0 && !slices.ContainsFunc(r.Last().Owners[:], d.leaving) {
				parcels = append(parcels, d.parcelOf(r, endOfTime))
			}
		}
		d.weigh().balance(parcels)
		for _, p := range parcels {
			if old := p.route.Last().Owners; newcomers(old, p.owners) > 0 {
				d.handOver(plan, p.route, d.placement().align(old, keepPlaces(old, p.owners)))
			}
		}
		stuck := slices.IndexFunc(p.all, func(id config.ServerID) bool { return d.disks()[id].Full() && p.load[id] > 0 })
		if plan.Routes == 0 && stuck >= 0 {
			return fmt.Errorf("the disk of %s is full, and no route can leave it: add a server with room to its zone, split large buckets, or delete files",
				d.config.Server(p.all[stuck]).Name)
		}
		return nil
	})
}

// keepPlaces puts the owners that stay back in their old places, so that only those that change count as changed.
func keepPlaces(old, next config.Owners) config.Owners {
	for place, id := range old {
		if i := slices.Index(next[:], id); i >= 0 {
			next[place], next[i] = next[i], next[place]
		}
	}
	return next
}

func (d *draft) leaving(id config.ServerID) bool { return d.config.Server(id).Leaves != 0 }

// drain plans to move off a server what it will own at the start. Whatever other plans would still bring it is evicted later.
func (d *draft) drain(order *admin.Drain) (*admin.Moved, error) {
	s := d.config.ServerNamed(order.Server)
	if s == nil {
		return nil, fmt.Errorf("there is no server %q", order.Server)
	}
	moved, err := d.makePlan(order.Order, func(plan *config.Plan) error {
		if err := d.awaitSizes(); err != nil {
			return err
		}
		plan.Kind, plan.Server = config.Drain, s.ID
		if staying := slices.DeleteFunc(slices.Clone(d.placement().all), func(id config.ServerID) bool { return id == s.ID }); len(staying) < len(config.Owners{}) {
			return fmt.Errorf("without %s the cluster would have %d servers, and it needs three", s.Name, len(staying))
		}
		var parcels []*parcel
		for _, r := range d.routesOn(s.ID) {
			if p := d.parcelOf(r, plan.Start); p.owners.Has(s.ID) {
				parcels = append(parcels, p)
			}
		}
		if err := d.checkRoom(routesIn(parcels)); err != nil {
			return err
		}
		slices.SortStableFunc(parcels, largestFirst)
		scales := d.weigh()
		for _, p := range parcels {
			place := slices.Index(p.owners[:], s.ID)
			to := scales.emptiest(p, place)
			if to == 0 {
				return d.noSuccessor(p)
			}
			scales.hand(p, place, to)
			d.handOver(plan, p.route, p.owners)
		}
		return nil
	})
	if err == nil && len(d.delta.PutPlans) > 0 {
		// A second drain can bring the first forward, and cannot put it off.
		if start := config.TimeOf(moved.Start); s.Leaves == 0 || start < s.Leaves {
			d.delta.Leave = append(d.delta.Leave, config.Leaving{Server: s.ID, At: start})
		}
	}
	return moved, err
}

// noSuccessor explains why no other server can take a place in a parcel.
func (d *draft) noSuccessor(p *parcel) error {
	placer := d.placement()
	var roomiest config.ServerID
	for _, id := range placer.all {
		if placer.health[id] == up && !p.owners.Has(id) && (roomiest == 0 || placer.room[id] > placer.room[roomiest]) {
			roomiest = id
		}
	}
	if roomiest == 0 {
		return errors.New("too few other servers are up to take its routes")
	}
	return d.noRoom(p.route, roomiest, p.cargo)
}

func routesIn(parcels []*parcel) (routes []*config.Route) {
	for _, p := range parcels {
		routes = append(routes, p.route)
	}
	return routes
}

// undrain lets a drained server take routes again. It moves none.
func (d *draft) undrain(order *admin.Undrain) (*admin.Undrain, error) {
	s := d.config.ServerNamed(order.Server)
	if s == nil {
		return nil, fmt.Errorf("there is no server %q", order.Server)
	}
	for p := range d.config.Plans() {
		if p.Server == s.ID && d.term.pending[p.ID] > 0 && p.Cancelled == nil {
			return nil, fmt.Errorf("plan %v is still to drain %s: cancel that", p.ID, s.Name)
		}
	}
	d.delta.Leave = append(d.delta.Leave, config.Leaving{Server: s.ID})
	return order, nil
}

// Names reports whether a server is in any of the route's windows, from the floor to the last one planned.
func Names(r *config.Route, id config.ServerID) bool {
	return slices.ContainsFunc(r.Windows, func(w config.Window) bool { return w.Owners.Has(id) }) ||
		slices.ContainsFunc(r.Planned, func(p config.Planned) bool { return p.Owners.Has(id) })
}

// awaits reports whether a route has yet to complete a plan's window, or a later one. The floor's start alone does
// not tell, since a window can be fixed late.
func awaits(r *config.Route, plan *config.Plan) bool {
	return r.Windows[0].Start < plan.Start ||
		slices.ContainsFunc(r.Windows[1:], func(w config.Window) bool { return w.Plan == plan.ID }) ||
		slices.ContainsFunc(r.Planned, func(p config.Planned) bool { return p.Plan == plan.ID })
}

// planProgress says how much of a plan is left. A drain is over once no route names its server, however that came about.
func (t *term) planProgress(c *config.Config, query admin.ProgressQuery) (*admin.Progress, error) {
	plan, err := planNamed(c, query.Plan)
	if err != nil {
		return nil, err
	}
	progress := &admin.Progress{Moved: *describe(plan), Cancelled: plan.Cancelled != nil}
	left := func(r *config.Route) {
		progress.RoutesLeft++
		progress.BytesLeft += int64(t.loads.of(r).bytes)
	}
	switch {
	case plan.Bucket != 0:
		progress.RoutesLeft, progress.BytesLeft = max(plan.Routes, 1), plan.Bytes
	case plan.Server != 0:
		progress.Cancelled = progress.Cancelled || c.Server(plan.Server).Leaves == 0
		for r := range c.Routes() {
			if Names(r, plan.Server) {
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
	reported := t.member.roster.disks(c.ServerCount())
	for s := range c.Servers() {
		if t.health.Load().describe(s.ID) == admin.Down && s.Leaves == 0 {
			progress.Down = append(progress.Down, s.Name)
		} else if reported[s.ID].Full() && s.Leaves == 0 {
			progress.Full = append(progress.Full, s.Name)
		}
	}
	return progress, nil
}
