package routes

import (
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

const (
	// SeparateBatch bounds the routes that are changing hands unasked while more are separated.
	SeparateBatch = 256
	// reluctance is how much fuller a server seems to a route that an order has just taken from it.
	reluctance = 1000
)

// IsCrowded reports whether the loss of one zone would needlessly stop a route, now or once its plans have run.
// A loan's borrowers do not count, since they leave by themselves.
func IsCrowded(r *config.Route, zones core.Zones) bool {
	return zones.Crowd(core.OwnersAt(r, core.EndOfTime)) || !r.HandBack().Loan && zones.Crowd(r.Home())
}

// separate gives a crowded route an owner in a zone that it lacks. However it came to be crowded, by a repair, an order or
// a new zone, nothing else would end that. Each move wins a zone, so a route takes two at most, and none if no zone is open.
func (d *Draft) separate() {
	present := func(id config.ServerID) bool { return d.isUp(id) && d.presences()[id] == core.Present }
	zones := core.ZonesOf(d.Config, func(id config.ServerID) bool { return present(id) && !d.disks()[id].Full() })
	if !d.mayHaveCrowded(zones) || d.awaitSizes() != nil {
		return
	}
	start, room := d.Now+config.Time(core.FixAhead), SeparateBatch
	var crowded []*config.Route
	for r := range d.Config.Routes() {
		last := r.Last()
		moving := len(r.Windows) > 1+core.OneIf(last.Periodic)
		switch {
		case last.Loan || last.Closed:
		case moving:
			room -= core.OneIf(last.Plan == 0)
		case len(r.Planned) > 0 && r.Planned[0].Start < start+config.Time(planNear):
			room -= core.OneIf(r.Planned[0].Plan == 0)
		case zones.Crowd(last.Owners) && core.CountFunc(last.Owners[:], present) == len(last.Owners):
			crowded = append(crowded, r)
		}
	}
	if len(crowded) == 0 || room <= 0 {
		return
	}
	layout, kept := d.routeLayout(), d.keptForWrites()
	layout.Placer = layout.Avoiding(slices.DeleteFunc(slices.Clone(layout.Servers), present))
	for _, r := range crowded {
		if len(d.Claimed) == room {
			return
		}
		p := d.routeItem(r, start)
		p.Need.Leave = kept
		before := p.Owners
		if d.moveApart(layout, zones, p) {
			d.reschedule(r, append(stepsOf(r), step{config.Planned{Start: start, Owners: p.Owners}, before}))
		}
	}
}

// mayHaveCrowded spares nearly every round a walk over the routes.
func (d *Draft) mayHaveCrowded(zones core.Zones) bool {
	for triple := range d.Term.Triples {
		if zones.Crowd(triple) {
			return true
		}
	}
	return len(d.Term.Pending) > 0 // the triples are those from after the plans
}

// moveApart gives one slot to another zone, if that has room. Where it can, it leaves standing what the last order did.
func (d *Draft) moveApart(layout *place.Layout, zones core.Zones, p *place.Item) bool {
	ordered, slot := d.lastHandover(p.Route), -1
	for i, id := range p.Owners {
		if zones.Shares(p.Owners, i) && (slot < 0 || ordered.From.Has(id)) {
			slot = i
		}
	}
	next := p.Owners
	next[slot] = layout.Successor(p, slot, func(id config.ServerID) float64 {
		return (layout.Held[id].Bytes + p.Bytes) * float64(1+reluctance*core.OneIf(ordered.From.Has(id)))
	})
	if next[slot] == 0 || zones.Shares(next, slot) {
		return false
	}
	layout.Assign(p, slot, next[slot])
	return true
}

// lastHandover returns the one that gave a route its owners, or none if that was no order's, or is long past.
func (d *Draft) lastHandover(r *config.Route) config.Handover {
	if plan := d.Config.Plan(r.Windows[0].Plan); plan != nil {
		if i := slices.IndexFunc(plan.Handovers, func(h config.Handover) bool { return h.Span == r.Span }); i >= 0 {
			return plan.Handovers[i]
		}
	}
	return config.Handover{}
}
