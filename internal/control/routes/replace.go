package routes

import (
	"cmp"
	"maps"
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// copies counts the servers that are up and can be relied on to hold all of a route. Only the floor's owners have
// proved that they hold the old bytes, and only the last window's get the new ones.
func copies(c *config.Config, r *config.Route, alive func(config.ServerID) bool) int {
	fewest := len(config.Owners{})
	for _, w := range []*config.Window{&r.Windows[0], r.Last()} {
		fewest = min(fewest, w.Votes(votersOf(c, w.Owners[:], alive)))
	}
	return fewest
}

// canServe reports whether every window that requests consult has a quorum of servers that are up and can count,
// or can be pulled from them. A disk in doubt takes the word of every other owner.
func canServe(c *config.Config, r *config.Route, alive func(config.ServerID) bool) bool {
	windows := r.Consulted(r.Last().Num)
	voters := votersOf(c, config.OwnersOf(windows), alive)
	for i, v := range voters {
		voters[i].Since = min(c.Server(v.Server).Proven(), c.Since(r, v.Server))
	}
	return c.Pulls(windows, voters)
}

// serves reports whether every such window has a quorum of those servers, once all others are given up.
func serves(c *config.Config, r *config.Route, alive func(config.ServerID) bool) bool {
	windows := r.Consulted(r.Last().Num)
	return config.Covered(windows, votersOf(c, config.OwnersOf(windows), alive))
}

// votersOf returns those of the servers that are alive, as they count for all that they have not lost.
func votersOf(c *config.Config, servers []config.ServerID, alive func(config.ServerID) bool) []config.Voter {
	voters := make([]config.Voter, 0, len(servers))
	for _, id := range servers {
		if alive(id) {
			voters = append(voters, config.Voter{Server: id, Since: c.Server(id).Lost})
		}
	}
	return voters
}

// replace plans routes off the servers that are drained or dead. At most replace-routes are on their way off dead
// servers at once, and those with fewest copies go first. A route that does not serve cannot be helped.
func (d *Draft) replace() {
	drained, dead := d.Departures()
	affected := core.RouteSet{}
	for id := range dead {
		if drained[id] || dead[id] {
			maps.Copy(affected, d.Term.Servers[id].Routes)
		}
	}
	start, room := d.Now+config.Time(core.FixAhead), d.Config.Settings.ReplaceRoutes
	isDead, isDrained := func(id config.ServerID) bool { return dead[id] }, func(id config.ServerID) bool { return drained[id] }
	alive := func(id config.ServerID) bool { return d.Health[id] == place.Up }
	var waiting []*place.Item
	for _, id := range affected.Sorted() {
		switch r := d.Config.Route(id); {
		case !canServe(d.Config, r, alive) || len(r.Planned) > 2*maxPlanned:
		case retains(r, start, isDead) || retains(r, start, isDrained):
			waiting = append(waiting, d.routeItem(r, start))
		case slices.ContainsFunc(config.OwnersOf(r.Windows), isDead):
			room--
		}
	}
	slices.SortStableFunc(waiting, func(p, q *place.Item) int {
		return cmp.Compare(copies(d.Config, p.Route, alive), copies(d.Config, q.Route, alive))
	})
	var e *evictor
	kept := d.keptForWrites()
	for _, p := range waiting {
		capped := !retains(p.Route, start, isDrained)
		if capped && room <= 0 {
			continue
		}
		if e == nil {
			e = d.newEvictor(start, func(id config.ServerID) bool { return dead[id] || drained[id] })
		}
		if capped {
			p.Need.Leave = kept
		}
		p.CanWait = !capped
		if e.evict(p) && capped {
			room--
		}
	}
}

// keptForWrites returns the room for records that replacing a dead server must leave on each of the others.
func (d *Draft) keptForWrites() place.Rooms {
	kept := make(place.Rooms, len(d.Health))
	for id, disk := range d.disks() {
		kept[id] = float64(core.KeptForWrites(disk.Used, disk.Room()))
	}
	return kept
}

// retains reports whether the route's plans keep any such server past a time to come: as an owner, or by a loan that
// stops the floor from rising above the windows that it has owned.
func retains(r *config.Route, at config.Time, such func(config.ServerID) bool) bool {
	owners, steps := core.OwnersAt(r, at), stepsOf(r)
	for i, s := range steps {
		if s.Start > at && (slices.ContainsFunc(s.Owners[:], such) || endsLoan(steps, i) && slices.ContainsFunc(config.OwnersOf(r.Windows), such)) {
			return true
		}
	}
	return slices.ContainsFunc(owners[:], such)
}

// evictor takes servers out of routes from one start on.
type evictor struct {
	*Draft
	layout   *place.Layout
	start    config.Time
	incoming []float64 // the bytes that it has sent to each server
	gone     func(config.ServerID) bool
}

func (d *Draft) newEvictor(start config.Time, gone func(config.ServerID) bool) *evictor {
	return &evictor{d, d.routeLayout(), start, make([]float64, len(d.Health)), gone}
}

// evict reports whether it changed the route's plans.
func (e *evictor) evict(p *place.Item) bool {
	r := p.Route
	steps := stepsOf(r)
	for i := range steps {
		s := &steps[i]
		// A loan that is out ends now, since no third copy is made while it lasts.
		if endsLoan(steps, i) {
			s.Start = min(s.Start, e.start)
		}
		// No plan may bring in a server that is gone, so the owner that it would replace stays. A borrower thus keeps a lost lender's place.
		for slot, id := range s.Owners {
			if e.gone(id) && !s.Owners.Has(s.from[slot]) {
				s.Owners[slot] = s.from[slot]
			}
		}
	}
	after := *r
	after.Planned = append([]config.Planned{r.HandBack()}, e.arrange(r, steps)...)
	before := core.OwnersAt(&after, e.start)
	p.Owners = before
	for slot, id := range before {
		if !e.gone(id) {
			continue
		}
		// What a server is about to receive counts far more than what it has, so that all of them share the copying.
		// Stand-ins are spread like that already, so each keeps its place if it has room and costs no zone.
		to := e.layout.Successor(p, slot, func(id config.ServerID) float64 {
			if id == r.Last().Owners[slot] && !r.Home().Has(id) {
				return 0
			}
			return e.incoming[id] + p.Bytes + e.layout.Held[id].Bytes/10
		})
		if to != 0 {
			e.incoming[to] += p.Bytes
			e.layout.Assign(p, slot, to)
		}
	}
	if p.Owners != before {
		steps = append(steps, step{config.Planned{Start: e.start, Owners: p.Owners}, before})
	}
	e.reschedule(r, steps)
	_, changed := e.Claimed[r.ID]
	return changed
}
