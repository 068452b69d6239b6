package place

import (
	"cmp"
	"math"
	"slices"

	"baton.example/baton/internal/proto/config"
)

const (
	// A server is even if it is within evenWithin of its fair share. Beyond roughWithin it is worth moving routes that fit badly.
	evenWithin  = 0.015
	roughWithin = 0.04
	// A server is hot if it takes hotAbove times its fair share of the requests, and more than busyOps a second.
	hotAbove = 1.25
	busyOps  = 100
	// fillTo is the share of a server's space that a rebalance fills at most. The rest is for new files.
	fillTo = 0.85
)

// balancer evens out the layout by handing on slots of items. It never gives a server more than it lacks, nor takes
// more than it has to spare, except to relieve one that stays far from even. So what moves is close to the least that could.
type balancer struct {
	*Layout
	fair []Load
}

// Balance changes the owners of some of the items, which are in the layout. Every server that holds anything is up.
func (s *Layout) Balance(items []*Item) {
	b := balancer{s, s.fairShares()}
	for _, p := range items {
		s.SeparateZones(p)
	}
	b.shedTraffic(items)
	b.level(items)
	if b.relieve(items) {
		b.level(items) // what a server could only give to a neighbour goes on from there
	}
}

// level makes the moves that leave both servers even, or nearer to it from the same side.
func (b balancer) level(items []*Item) {
	fits := func(p *Item, from, to config.ServerID) bool {
		return b.excess(from, -p.Bytes) >= -evenWithin && b.excess(to, p.Bytes) <= evenWithin && (p.Ops == 0 || !b.hot(to, p.Ops))
	}
	// Large items go while there is room for them. A server that had shed its small ones first could not be made even.
	slices.SortStableFunc(items, LargestFirst)
	large := slices.DeleteFunc(slices.Clone(items), func(p *Item) bool { return p.Bytes < 2*evenWithin*b.fair[p.Owners[0]].Bytes })
	b.shift(large, rule{above: evenWithin, below: -evenWithin, fits: fits})
	// First between servers that are both uneven, and only then with the help of those that are not.
	for _, limit := range []struct{ from, to float64 }{{evenWithin, -evenWithin}, {-evenWithin, -evenWithin}, {evenWithin, evenWithin}} {
		b.shift(items, rule{above: limit.from, below: limit.to, fits: fits})
	}
}

// relieve makes any move that helps a server which is still far from even, and reports whether there was one.
func (b balancer) relieve(items []*Item) bool {
	slices.SortStableFunc(items, func(p, q *Item) int { return LargestFirst(q, p) })
	helps := func(p *Item, from, to config.ServerID) bool {
		return max(-b.excess(from, -p.Bytes), b.excess(to, p.Bytes)) < max(b.excess(from, 0), -b.excess(to, 0))
	}
	return b.shift(items, rule{above: -evenWithin, below: roughWithin, beyond: roughWithin, fits: helps})
}

// excess is by what share of its fair share a server would be too full, with that many bytes more.
func (b balancer) excess(id config.ServerID, more float64) float64 {
	return (b.Held[id].Bytes+more)/b.fair[id].Bytes - 1
}

func (b balancer) hot(id config.ServerID, more float64) bool {
	return b.Held[id].Ops+more > max(hotAbove*b.fair[id].Ops, busyOps)
}

// shedTraffic relieves hot servers of the routes that have most requests for their size.
func (b balancer) shedTraffic(items []*Item) {
	slices.SortStableFunc(items, func(p, q *Item) int { return cmp.Compare(q.Ops/q.Bytes, p.Ops/p.Bytes) })
	for _, p := range items {
		for slot, from := range p.Owners {
			if p.Ops == 0 || !b.hot(from, 0) {
				continue
			}
			to := b.Successor(p, slot, func(id config.ServerID) float64 { return b.Held[id].Ops + p.Ops })
			if to == 0 || b.hot(to, p.Ops) || b.excess(to, p.Bytes) > roughWithin {
				continue
			}
			if clashes, _ := b.change(p, slot, to); clashes <= 0 {
				b.Assign(p, slot, to)
			}
		}
	}
}

// fairShares divides all that is held among the servers that are up. None gets more than it has room for.
func (s *Layout) fairShares() []Load {
	var total Load
	var up []config.ServerID
	for _, id := range s.Servers {
		total.Bytes, total.Ops = total.Bytes+s.Held[id].Bytes, total.Ops+s.Held[id].Ops
		if s.Health[id] == Up {
			up = append(up, id)
		}
	}
	shares := s.shareCopies(up, func(id config.ServerID) float64 { return min(1, s.capacity(id)*config.Copies/max(total.Bytes, 1)) })
	fair := make([]Load, len(shares))
	for id, share := range shares {
		fair[id] = Load{total.Bytes * share / config.Copies, total.Ops * share / config.Copies}
	}
	return fair
}

// shareCopies divides the three copies of everything among the servers by weight, and returns the shares by server id.
// No server gets more than its most, which is at most one copy, and no zone more than it must.
func (s *Copysets) shareCopies(servers []config.ServerID, most func(config.ServerID) float64) []float64 {
	zones := make([][]config.ServerID, slices.Max(s.zone)+1)
	for _, id := range servers {
		zones[s.zone[id]] = append(zones[s.zone[id]], id)
	}
	zones = slices.DeleteFunc(zones, func(zone []config.ServerID) bool { return len(zone) == 0 })
	zoneDemands, serverDemands := make([]demand, len(zones)), make([][]demand, len(zones))
	for z, zone := range zones {
		for _, id := range zone {
			c := demand{s.weight[id], most(id)}
			zoneDemands[z].weight += c.weight
			zoneDemands[z].most += c.most
			serverDemands[z] = append(serverDemands[z], c)
		}
		zoneDemands[z].most = min(zoneDemands[z].most, math.Ceil(config.Copies/float64(len(zones))))
	}
	shares := make([]float64, len(s.zone))
	for z, ofZone := range divide(config.Copies, zoneDemands) {
		for i, ofServer := range divide(ofZone, serverDemands[z]) {
			shares[zones[z][i]] = ofServer
		}
	}
	return shares
}

// capacity is the most that a rebalance leaves on a server. It is never 0, since excess divides by it.
func (s *Layout) capacity(id config.ServerID) float64 {
	return max(fillTo*(s.Held[id].Bytes+s.Room[id]), 1)
}

type demand struct{ weight, most float64 }

// divide shares out an amount by weight. What a demand cannot take goes to the others.
func divide(amount float64, demands []demand) []float64 {
	order, weight := make([]int, len(demands)), 0.0
	for i, c := range demands {
		order[i], weight = i, weight+c.weight
	}
	slices.SortStableFunc(order, func(i, j int) int {
		return cmp.Compare(demands[i].most/demands[i].weight, demands[j].most/demands[j].weight)
	})
	shares := make([]float64, len(demands))
	for _, i := range order {
		shares[i] = min(demands[i].most, amount*demands[i].weight/weight)
		amount, weight = amount-shares[i], weight-demands[i].weight
	}
	return shares
}
