package place

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/config"
)

// peerPenalty is how much fuller a server may be, for each new peer that choosing it spares, and still be chosen.
const peerPenalty = 0.01

// Load is what a route costs each of its owners.
type Load struct{ Bytes, Ops float64 }

// Item is something to place: the owners that it will have, and what it costs each of them.
type Item struct {
	Route  *config.Route
	Owners config.Owners
	Load
	Need Need
	// CanWait lets a resting server succeed an owner that is not down. A repair cannot: three copies in two zones beat two copies.
	CanWait bool
	stripe  Stripe // nil unless it is a row of a wide group
}

// Layout adds up what every server will hold, and follows the changes that are tried on it.
// The slices are indexed by server id.
type Layout struct {
	*Placer
	Held   []Load
	shared [][]int32 // how many things two servers have in common
	// TriplePenalty is how much more burden a successor may have, to keep to the triples in use, and still be chosen.
	TriplePenalty float64
	uses          map[config.Owners]int // of each sorted triple, by the items and by whatever else is on it
	triplesOf     [][]config.Owners     // the keys of uses that have each server
}

// NewLayout returns a layout in which no server holds anything.
func NewLayout(p *Placer) *Layout {
	n := len(p.zone)
	s := &Layout{Placer: p, Held: make([]Load, n), shared: make([][]int32, n), uses: map[config.Owners]int{}, triplesOf: make([][]config.Owners, n)}
	for id := range s.shared {
		s.shared[id] = make([]int32, n)
	}
	return s
}

// Prefer notes that three servers hold something else together, so that giving them more adds no way to lose data.
func (s *Layout) Prefer(servers config.Owners) { s.use(servers, +1) }

func (s *Layout) use(servers config.Owners, sign int32) {
	servers = Sorted(servers)
	_, listed := s.uses[servers]
	s.uses[servers] += int(sign)
	for _, id := range servers {
		if !listed {
			s.triplesOf[id] = append(s.triplesOf[id], servers)
		}
		for _, peer := range servers {
			s.shared[id][peer] += sign
		}
	}
}

// addsTriple reports whether giving a slot to another server would leave the triples in use.
func (s *Layout) addsTriple(p *Item, slot int, to config.ServerID) bool {
	next := p.Owners
	next[slot] = to
	return s.uses[Sorted(next)] == 0
}

// LargestFirst orders items by size.
func LargestFirst(a, b *Item) int { return cmp.Compare(b.Bytes, a.Bytes) }

// Put adds an item, or with a sign of -1 takes it off.
func (s *Layout) Put(p *Item, sign int32) {
	for _, id := range p.Owners {
		if id == 0 {
			continue
		}
		s.Held[id].Bytes += float64(sign) * p.Bytes
		s.Held[id].Ops += float64(sign) * p.Ops
	}
	s.use(p.Owners, sign)
}

// Assign gives a slot of an item to another server.
func (s *Layout) Assign(p *Item, slot int, to config.ServerID) {
	s.Put(p, -1)
	s.Room[p.Owners[slot]] += p.Need.CostTo(p.Owners[slot]) // nothing, unless an earlier call gave it the slot
	s.Room[to] -= p.Need.CostTo(to)
	p.Owners[slot] = to
	s.Put(p, +1)
}

// change is what giving one of an item's slots to another server would add, in clashes and in peers of that server.
func (s *Layout) change(p *Item, slot int, to config.ServerID) (clashes, peers int) {
	for i, id := range &p.Owners {
		if i == slot {
			continue
		}
		clashes += s.clash(id, to) - s.clash(id, p.Owners[slot])
		if s.shared[id][to] == 0 {
			peers++
		}
	}
	return clashes, peers
}

// Successor returns the server that is best for one of an item's slots, or 0 if no other server is up and has room.
// Zones, hosts and a wide group's other slots come first, then not having to wait, and then the lowest of the burdens, which are positive.
func (s *Layout) Successor(p *Item, slot int, burden func(config.ServerID) float64) (best config.ServerID) {
	var least risk
	var lowest float64
	waits := p.CanWait && s.Health[p.Owners[slot]] != Down
	for _, id := range s.Servers {
		if able := s.Health[id] == Up || waits && s.Health[id] == Resting; !able || p.Owners.Has(id) || !s.Room.Fits(id, p.Need) {
			continue
		}
		_, peers := s.change(p, slot, id)
		cost := burden(id) / s.weight[id] * (1 + peerPenalty*float64(peers))
		if s.TriplePenalty > 0 && s.addsTriple(p, slot, id) {
			cost *= 1 + s.TriplePenalty
		}
		sooner := falseFirst(s.Health[id] == Resting, s.Health[best] == Resting)
		if r := s.riskOf(p, slot, id); best == 0 || cmp.Or(r.compare(least), sooner, cmp.Compare(cost, lowest)) < 0 {
			best, least, lowest = id, r, cost
		}
	}
	return best
}

// Emptiest is the successor that will be least full.
func (s *Layout) Emptiest(p *Item, slot int) config.ServerID {
	return s.Successor(p, slot, func(id config.ServerID) float64 { return s.Held[id].Bytes + p.Bytes })
}

// Roomiest returns the server with most room among those that are up and do not have the item, or 0.
func (p *Placer) Roomiest(item *Item) (best config.ServerID) {
	for _, id := range p.Servers {
		if p.Health[id] == Up && !item.Owners.Has(id) && (best == 0 || p.Room[id] > p.Room[best]) {
			best = id
		}
	}
	return best
}

// SeparateZones undoes what was placed while a zone, or the whole cluster, had no server to spare.
func (s *Layout) SeparateZones(p *Item) {
	for slot, id := range p.Owners {
		if id == 0 || s.riskOf(p, slot, id) == (risk{}) {
			continue
		}
		if to := s.Emptiest(p, slot); to != 0 && s.IsSafer(p, slot, to) {
			s.Assign(p, slot, to)
		}
	}
}

// Spread gives each slot of an item to a server that would have less of its bucket than the present owner has.
// shares, which it keeps up to date, holds each server's part of the bucket's hashes.
func (s *Layout) Spread(p *Item, shares []float64) {
	fullest := slices.MaxFunc(s.Held, func(a, b Load) int { return cmp.Compare(a.Bytes, b.Bytes) }).Bytes
	after := func(id config.ServerID) float64 { return shares[id] + p.Route.Span.Share() }
	for slot, from := range p.Owners {
		// Fullness only breaks ties: it counts for less than the narrowest route does.
		to := s.Successor(p, slot, func(id config.ServerID) float64 {
			return after(id) + s.Held[id].Bytes/fullest/(2*config.MaxBucketRoutes)
		})
		if to == 0 || after(to)/s.weight[to] >= shares[from]/s.weight[from] {
			continue
		}
		if clashes, _ := s.change(p, slot, to); clashes <= 0 {
			shares[from], shares[to] = shares[from]-p.Route.Span.Share(), after(to)
			s.Assign(p, slot, to)
		}
	}
}
