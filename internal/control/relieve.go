package control

import (
	"slices"

	"baton.example/baton/internal/config"
)

// relieveFull hands the places of full owners to servers with room, in the routes that cannot store new files.
// Waiting for replace-after would refuse their writes for that long, and two full owners would refuse them for good.
func (d *draft) relieveFull() {
	start := d.now + config.Time(fixAhead)
	alive := func(id config.ServerID) bool { return d.health[id] == up }
	full := func(id config.ServerID) bool { return alive(id) && d.disks()[id].Full() }
	stuck := d.outOfRoom(full)
	if len(stuck) == 0 || d.config.Settings.ReplaceRoutes == 0 || d.awaitSizes() != nil {
		return
	}
	p := d.placement()
	takers := slices.DeleteFunc(slices.Clone(p.all), func(id config.ServerID) bool { return p.health[id] != up || p.room[id] <= 0 })
	var e *evictor
	for _, id := range stuck.sorted() {
		r := d.config.Route(id)
		if r.Last().Closed || !serves(d.config, r, alive) || len(r.Planned) > 2*maxPlanned {
			continue
		}
		parcel := d.parcelOf(r, start)
		if d.writable(parcel.owners) >= config.Quorum || !p.room.suffice(takers, parcel.cargo) {
			continue // help is on its way, or there is none
		}
		if e == nil {
			e = d.newEvictor(start, full)
		}
		e.evict(parcel)
	}
}

// outOfRoom returns the routes that have a full owner, and another that is full too or down.
func (d *draft) outOfRoom(full func(config.ServerID) bool) routeSet {
	stuck := routeSet{}
	for s := range d.config.Servers() {
		if !full(s.ID) {
			continue
		}
		useless := func(id config.ServerID) bool { return id != s.ID && (full(id) || d.health[id] == down) }
		for route := range d.term.servers[s.ID].routes {
			if owners := d.config.Route(route).Last().Owners; owners.Has(s.ID) && slices.ContainsFunc(owners[:], useless) {
				stuck[route] = struct{}{}
			}
		}
	}
	return stuck
}

// suffice reports whether two of the servers, present owners or not, could hold the cargo and take new files.
func (r rooms) suffice(servers []config.ServerID, c cargo) bool {
	found := 0
	for _, id := range servers {
		if r.fits(id, c) {
			found++
		}
		if found == config.Quorum {
			return true
		}
	}
	return false
}
