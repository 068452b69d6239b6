package control

import (
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

func (d *draft) copysets() *place.Copysets {
	if d.term.copysets == nil {
		d.term.copysets = place.NewCopysets(d.config)
	}
	return d.term.copysets
}

// placement returns the placer that all of the draft's decisions share.
func (d *draft) placement() *place.Placer {
	if d.placer == nil {
		t := d.term
		d.placer = place.NewPlacer(d.copysets(), d.placeable(), d.config.Version)
		d.placer.Room = d.roomsNow()
		for id := range t.servers {
			d.placer.Count[id] = t.servers[id].load
		}
	}
	return d.placer
}

// mover is the placement for moves, which know who shares a route with whom.
func (d *draft) mover() *place.Placer {
	p := d.placement()
	d.reserveIncoming(p)
	if !p.KnowsPeers() {
		for r := range d.config.Routes() {
			p.Introduce(ownersAt(r, endOfTime))
		}
	}
	return p
}

// routeLayout puts every route in a layout, with its owners once every plan has run. It prefers the triples that groups use.
func (d *draft) routeLayout() *place.Layout {
	d.reserveIncoming(d.placement())
	s := place.NewLayout(d.placement())
	for r := range d.config.Routes() {
		s.Put(d.routeItem(r, endOfTime), +1)
	}
	s.TriplePenalty = fullerForTriple
	for g := range d.config.Groups() {
		s.Prefer(config.Owners(g.Holders))
	}
	return s
}

// routeItem gives even an empty route a size, so that empty routes are spread by their number.
func (d *draft) routeItem(r *config.Route, at config.Time) *place.Item {
	load := d.term.loads.of(r)
	return &place.Item{
		Route: r, Owners: ownersAt(r, at), Load: place.Load{Bytes: max(load.Records, 1), Ops: load.Ops},
		Need: place.Need{Bytes: load.Records, Keepers: keepersOf(r)},
	}
}
