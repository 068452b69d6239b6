package routes

import (
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// relieveFull hands the places of full owners to servers with room, in the routes that cannot store new files.
// Waiting for replace-after would refuse their writes for that long, and two full owners would refuse them for good.
func (d *Draft) relieveFull() {
	start := d.Now + config.Time(core.FixAhead)
	alive := func(id config.ServerID) bool { return d.Health[id] == place.Up }
	full := func(id config.ServerID) bool { return alive(id) && d.disks()[id].Full() }
	stuck := d.outOfRoom(full)
	if len(stuck) == 0 || d.Config.Settings.ReplaceRoutes == 0 || d.awaitSizes() != nil {
		return
	}
	p := d.Placement()
	takers := slices.DeleteFunc(slices.Clone(p.Servers), func(id config.ServerID) bool { return p.Health[id] != place.Up || p.Room[id] <= 0 })
	var e *evictor
	for _, id := range stuck.Sorted() {
		r := d.Config.Route(id)
		if r.Last().Closed || !canServe(d.Config, r, alive) || len(r.Planned) > 2*maxPlanned {
			continue
		}
		item := d.routeItem(r, start)
		if d.writable(item.Owners) >= config.Quorum || !p.Room.Suffice(takers, item.Need) {
			continue // its plans already give it two owners with room, or no server has room for it
		}
		if e == nil {
			e = d.newEvictor(start, full)
		}
		e.evict(item)
	}
}

// outOfRoom returns the routes that have a full owner, and another that is full too or down.
func (d *Draft) outOfRoom(full func(config.ServerID) bool) core.RouteSet {
	stuck := core.RouteSet{}
	for s := range d.Config.Servers() {
		if !full(s.ID) {
			continue
		}
		useless := func(id config.ServerID) bool { return id != s.ID && (full(id) || d.Health[id] == place.Down) }
		for route := range d.Term.Servers[s.ID].Routes {
			if owners := d.Config.Route(route).Last().Owners; owners.Has(s.ID) && slices.ContainsFunc(owners[:], useless) {
				stuck[route] = struct{}{}
			}
		}
	}
	return stuck
}
