package routes

import (
	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// Placement returns the placer that all of the draft's decisions share.
func (d *Draft) Placement() *place.Placer {
	if d.placer == nil {
		t := d.Term
		d.placer = place.NewPlacer(d.Copysets(), d.Placeable(), d.Config.Version)
		d.placer.Room = d.roomsNow()
		for id := range t.Servers {
			d.placer.Count[id] = t.Servers[id].Load
		}
	}
	return d.placer
}

// mover is the placement for moves, which know who shares a route with whom.
func (d *Draft) mover() *place.Placer {
	p := d.Placement()
	d.reserveIncoming(p)
	if !p.KnowsPeers() {
		for r := range d.Config.Routes() {
			p.Introduce(core.OwnersAt(r, core.EndOfTime))
		}
	}
	return p
}

// routeLayout puts every route in a layout, with its owners once every plan has run. It prefers the triples that groups use.
func (d *Draft) routeLayout() *place.Layout {
	d.reserveIncoming(d.Placement())
	s := place.NewLayout(d.Placement())
	for r := range d.Config.Routes() {
		s.Put(d.routeItem(r, core.EndOfTime), +1)
	}
	s.TriplePenalty = core.FullerForTriple
	for g := range d.Config.Groups() {
		s.Prefer(g.CopyHolders())
	}
	return s
}

// routeItem gives even an empty route a size, so that empty routes are spread by their number.
func (d *Draft) routeItem(r *config.Route, at config.Time) *place.Item {
	load := d.tracker.loads.of(r)
	return &place.Item{
		Route: r, Owners: core.OwnersAt(r, at), Load: place.Load{Bytes: max(load.Records, 1), Ops: load.Ops},
		Need: place.Need{Bytes: load.Records, Keepers: keepersOf(r)},
	}
}
