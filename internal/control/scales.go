package control

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/config"
)

// peerPenalty is how much fuller a server may be, for each new peer that choosing it spares, and still be chosen.
const peerPenalty = 0.01

// parcel is a route on the scales: the owners that it will have, and what it costs each of them.
type parcel struct {
	route  *config.Route
	owners config.Owners
	load
	cargo cargo
}

// scales weighs what every server will hold, and follows the changes that are tried on it.
// The slices are indexed by server id.
type scales struct {
	*placer
	held   []load
	shared [][]int32 // how many routes two servers have in common
}

func newScales(p *placer) *scales {
	s := &scales{placer: p, held: make([]load, len(p.zone)), shared: make([][]int32, len(p.zone))}
	for id := range s.shared {
		s.shared[id] = make([]int32, len(p.zone))
	}
	return s
}

// weigh puts every route on the scales, with its owners once every plan has run.
func (d *draft) weigh() *scales {
	d.reserveIncoming(d.placement())
	s := newScales(d.placement())
	for r := range d.config.Routes() {
		s.put(d.parcelOf(r, endOfTime), +1)
	}
	return s
}

// parcelOf gives even an empty route a size, so that empty routes are spread by their number.
func (d *draft) parcelOf(r *config.Route, at config.Time) *parcel {
	p := &parcel{route: r, owners: ownersAt(r, at), load: d.term.loads.of(r)}
	p.cargo = cargo{p.bytes, keepersOf(r)}
	p.bytes = max(p.bytes, 1)
	return p
}

func largestFirst(a, b *parcel) int { return cmp.Compare(b.bytes, a.bytes) }

// put adds a parcel, or with a sign of -1 takes it off.
func (s *scales) put(p *parcel, sign int32) {
	for _, id := range p.owners {
		s.held[id].bytes += float64(sign) * p.bytes
		s.held[id].ops += float64(sign) * p.ops
		for _, peer := range p.owners {
			s.shared[id][peer] += sign
		}
	}
}

func (s *scales) hand(p *parcel, place int, to config.ServerID) {
	s.put(p, -1)
	s.room[p.owners[place]] += p.cargo.costTo(p.owners[place]) // nothing, unless an earlier hand gave it the place
	s.room[to] -= p.cargo.costTo(to)
	p.owners[place] = to
	s.put(p, +1)
}

// change is what giving one of a parcel's places to another server would add, in clashes and in peers of that server.
func (s *scales) change(p *parcel, place int, to config.ServerID) (clashes, peers int) {
	for i, id := range &p.owners {
		if i == place {
			continue
		}
		clashes += s.clash(id, to) - s.clash(id, p.owners[place])
		if s.shared[id][to] == 0 {
			peers++
		}
	}
	return clashes, peers
}

// successor returns the server that is best for one of a parcel's places, or 0 if no other server is up and has room.
// Zones and hosts come first, and then the lowest of the burdens, which are positive.
func (s *scales) successor(p *parcel, place int, burden func(config.ServerID) float64) (best config.ServerID) {
	var fewest int
	var lowest float64
	for _, id := range s.all {
		if s.health[id] != up || p.owners.Has(id) || !s.room.fits(id, p.cargo) {
			continue
		}
		clashes, peers := s.change(p, place, id)
		cost := burden(id) / s.weight[id] * (1 + peerPenalty*float64(peers))
		if best == 0 || cmp.Or(cmp.Compare(clashes, fewest), cmp.Compare(cost, lowest)) < 0 {
			best, fewest, lowest = id, clashes, cost
		}
	}
	return best
}

// emptiest is the successor that will be least full.
func (s *scales) emptiest(p *parcel, place int) config.ServerID {
	return s.successor(p, place, func(id config.ServerID) float64 { return s.held[id].bytes + p.bytes })
}

// spread gives each place of a parcel to a server that would have less of its bucket than the present owner has.
// shares, which it keeps up to date, holds each server's part of the bucket's hashes.
func (s *scales) spread(p *parcel, shares []float64) {
	fullest := slices.MaxFunc(s.held, func(a, b load) int { return cmp.Compare(a.bytes, b.bytes) }).bytes
	after := func(id config.ServerID) float64 { return shares[id] + p.route.Span.Share() }
	for place, from := range p.owners {
		// Fullness only breaks ties: it counts for less than the narrowest route does.
		to := s.successor(p, place, func(id config.ServerID) float64 {
			return after(id) + s.held[id].bytes/fullest/(2*config.MaxBucketRoutes)
		})
		if to == 0 || after(to)/s.weight[to] >= shares[from]/s.weight[from] {
			continue
		}
		if clashes, _ := s.change(p, place, to); clashes <= 0 {
			shares[from], shares[to] = shares[from]-p.route.Span.Share(), after(to)
			s.hand(p, place, to)
		}
	}
}
