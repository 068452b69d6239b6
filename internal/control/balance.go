package control

import (
	"cmp"
	"math"
	"slices"

	"baton.example/baton/internal/config"
)

const (
	// A server is even if it is within evenWithin of its due. Beyond roughWithin it is worth moving routes that fit badly.
	evenWithin  = 0.015
	roughWithin = 0.04
	// A server is hot if it takes hotAbove times its due of the requests, and more than busyOps a second.
	hotAbove = 1.25
	busyOps  = 100
	// fillTo is the share of a server's space that a rebalance fills at most. The rest is for new files.
	fillTo = 0.85
)

// balancer evens out the scales by handing on places of parcels. It never gives a server more than it lacks, nor takes
// more than it has to spare, except to relieve one that stays far from even. So what moves is close to the least that could.
type balancer struct {
	*scales
	due []load
}

// balance changes the owners of some of the parcels, which are on the scales. Every server that holds anything is up.
func (s *scales) balance(parcels []*parcel) {
	b := balancer{s, s.dues()}
	b.separateZones(parcels)
	b.cool(parcels)
	b.level(parcels)
	if b.relieve(parcels) {
		b.level(parcels) // what a server could only give to a neighbour goes on from there
	}
}

// level makes the moves that leave both servers even, or nearer to it from the same side.
func (b balancer) level(parcels []*parcel) {
	fits := func(p *parcel, from, to config.ServerID) bool {
		return b.excess(from, -p.bytes) >= -evenWithin && b.excess(to, p.bytes) <= evenWithin && (p.ops == 0 || !b.hot(to, p.ops))
	}
	// Large routes go while there is room for them. A server that had shed its small ones first could not be made even.
	large := slices.DeleteFunc(slices.Clone(parcels), func(p *parcel) bool { return p.bytes < 2*evenWithin*b.due[p.owners[0]].bytes })
	slices.SortStableFunc(large, largestFirst)
	b.pass(large, len(config.Owners{}), evenWithin, -evenWithin, fits)

	// Routes with the same owners follow one another, so that a server takes many routes from few copysets.
	sorted := func(o config.Owners) []config.ServerID { slices.Sort(o[:]); return o[:] }
	slices.SortStableFunc(parcels, func(p, q *parcel) int {
		return cmp.Or(slices.Compare(sorted(p.owners), sorted(q.owners)), largestFirst(p, q))
	})
	// First between servers that are both uneven, and only then with the help of those that are not.
	for _, limit := range []struct{ from, to float64 }{{evenWithin, -evenWithin}, {-evenWithin, -evenWithin}, {evenWithin, evenWithin}} {
		for newPeers := range len(config.Owners{}) {
			b.pass(parcels, newPeers, limit.from, limit.to, fits)
		}
	}
}

// relieve makes any move that helps a server which is still far from even, and reports whether there was one.
func (b balancer) relieve(parcels []*parcel) bool {
	slices.SortStableFunc(parcels, func(p, q *parcel) int { return largestFirst(q, p) })
	return b.pass(parcels, len(config.Owners{}), -evenWithin, roughWithin, func(p *parcel, from, to config.ServerID) bool {
		worst := max(b.excess(from, 0), -b.excess(to, 0))
		return worst > roughWithin && max(-b.excess(from, -p.bytes), b.excess(to, p.bytes)) < worst
	})
}

// excess is by what share of its due a server would be too full, with that many bytes more.
func (b balancer) excess(id config.ServerID, more float64) float64 {
	return (b.held[id].bytes+more)/b.due[id].bytes - 1
}

func (b balancer) hot(id config.ServerID, more float64) bool {
	return b.held[id].ops+more > max(hotAbove*b.due[id].ops, busyOps)
}

// pass offers each place whose owner's excess is over above to the emptiest server under below that it fits.
func (b balancer) pass(parcels []*parcel, newPeers int, above, below float64, fits func(p *parcel, from, to config.ServerID) bool) (moved bool) {
	full := func(id config.ServerID) bool {
		return b.health[id] != up || b.room[id] <= 0 || b.excess(id, 0) >= below
	}
	takers := slices.DeleteFunc(slices.Clone(b.all), full)
	for _, p := range parcels {
		for place, from := range p.owners {
			if b.excess(from, 0) <= above {
				continue
			}
			var best config.ServerID
			for _, to := range takers {
				clashes, peers := b.change(p, place, to)
				if clashes <= 0 && peers <= newPeers && !p.owners.Has(to) && (best == 0 || b.excess(to, 0) < b.excess(best, 0)) &&
					b.room.fits(to, p.cargo) && fits(p, from, to) {
					best = to
				}
			}
			if best == 0 {
				continue
			}
			moved = true
			if b.hand(p, place, best); full(best) {
				takers = slices.DeleteFunc(takers, full)
			}
		}
	}
	return moved
}

// separateZones undoes what was placed while a zone had no server to spare.
func (b balancer) separateZones(parcels []*parcel) {
	for _, p := range parcels {
		for place := 0; place < len(p.owners) && b.clashes(p.owners) > 0; place++ {
			if to := b.emptiest(p, place); to != 0 {
				if clashes, _ := b.change(p, place, to); clashes < 0 {
					b.hand(p, place, to)
				}
			}
		}
	}
}

// cool relieves hot servers of the routes that have most requests for their size.
func (b balancer) cool(parcels []*parcel) {
	slices.SortStableFunc(parcels, func(p, q *parcel) int { return cmp.Compare(q.ops/q.bytes, p.ops/p.bytes) })
	for _, p := range parcels {
		for place, from := range p.owners {
			if p.ops == 0 || !b.hot(from, 0) {
				continue
			}
			to := b.successor(p, place, func(id config.ServerID) float64 { return b.held[id].ops + p.ops })
			if to == 0 || b.hot(to, p.ops) || b.excess(to, p.bytes) > roughWithin {
				continue
			}
			if clashes, _ := b.change(p, place, to); clashes <= 0 {
				b.hand(p, place, to)
			}
		}
	}
}

// dues divides the three copies of everything among the servers that are up, by weight. No server can have more
// than one copy, or more than it has room for, and no zone more than it must.
func (s *scales) dues() []load {
	zones := make([][]config.ServerID, slices.Max(s.zone)+1)
	var total load
	for _, id := range s.all {
		total.bytes, total.ops = total.bytes+s.held[id].bytes, total.ops+s.held[id].ops
		if s.health[id] == up {
			zones[s.zone[id]] = append(zones[s.zone[id]], id)
		}
	}
	zones = slices.DeleteFunc(zones, func(zone []config.ServerID) bool { return len(zone) == 0 })
	copies := float64(len(config.Owners{}))
	zoneClaims, serverClaims := make([]claim, len(zones)), make([][]claim, len(zones))
	for z, zone := range zones {
		for _, id := range zone {
			c := claim{s.weight[id], min(1, s.capacity(id)*copies/max(total.bytes, 1))}
			zoneClaims[z].weight += c.weight
			zoneClaims[z].most += c.most
			serverClaims[z] = append(serverClaims[z], c)
		}
		zoneClaims[z].most = min(zoneClaims[z].most, math.Ceil(copies/float64(len(zones))))
	}
	due := make([]load, len(s.zone))
	for z, ofZone := range divide(copies, zoneClaims) {
		for i, ofServer := range divide(ofZone, serverClaims[z]) {
			due[zones[z][i]] = load{total.bytes * ofServer / copies, total.ops * ofServer / copies}
		}
	}
	return due
}

// capacity is the most that a rebalance leaves on a server. It is never 0, since excess divides by it.
func (s *scales) capacity(id config.ServerID) float64 {
	return max(fillTo*(s.held[id].bytes+s.room[id]), 1)
}

type claim struct{ weight, most float64 }

// divide shares out an amount by weight. What a claim cannot take goes to the others.
func divide(amount float64, claims []claim) []float64 {
	order, weight := make([]int, len(claims)), 0.0
	for i, c := range claims {
		order[i], weight = i, weight+c.weight
	}
	slices.SortStableFunc(order, func(i, j int) int {
		return cmp.Compare(claims[i].most/claims[i].weight, claims[j].most/claims[j].weight)
	})
	shares := make([]float64, len(claims))
	for _, i := range order {
		shares[i] = min(claims[i].most, amount*claims[i].weight/weight)
		amount, weight = amount-shares[i], weight-claims[i].weight
	}
	return shares
}
