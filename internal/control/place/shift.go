package place

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/config"
)

// rule says which slots may change hands: from a server whose excess is over above, to one under below, if they fit.
type rule struct {
	above, below float64
	// beyond, unless it is 0, is how far from even one of the two must be.
	beyond float64
	fits   func(p *Item, from, to config.ServerID) bool
}

// shifter makes the moves that one rule allows.
type shifter struct {
	balancer
	rule
	lots []*lot
}

// lot is the items of one triple that have not moved yet.
type lot struct {
	triple config.Owners // sorted
	items  []*Item
}

// shift moves items, the first ones first, and reports whether it moved any. Each further triple is one more way for
// three failures to lose data. So it begins a few new ones only when those in use can take no more, and then tries those again.
func (b balancer) shift(items []*Item, r rule) (moved bool) {
	s := shifter{b, r, lotsOf(items)}
	for most := 1; ; most *= 2 {
		for slots := range len(config.Owners{}) {
			s.fillTriplesInUse(slots + 1)
		}
		if s.beginTriples(most) < most {
			break
		}
	}
	left := 0
	for _, l := range s.lots {
		left += len(l.items)
	}
	return left < len(items)
}

func lotsOf(items []*Item) (lots []*lot) {
	byTriple := map[config.Owners]*lot{}
	for _, p := range items {
		triple := Sorted(p.Owners)
		if byTriple[triple] == nil {
			byTriple[triple] = &lot{triple: triple}
			lots = append(lots, byTriple[triple])
		}
		byTriple[triple].items = append(byTriple[triple].items, p)
	}
	return lots
}

func (s shifter) gives(id config.ServerID) bool { return s.excess(id, 0) > s.above }

func (s shifter) takes(id config.ServerID) bool {
	return s.Health[id] == Up && s.Room[id] > 0 && s.fair[id].Bytes > 0 && s.excess(id, 0) < s.below
}

func (s shifter) matches(from, to config.ServerID) bool {
	return s.gives(from) && s.takes(to) && (s.beyond == 0 || max(s.excess(from, 0), -s.excess(to, 0)) > s.beyond)
}

func (s shifter) allows(p *Item, from, to config.ServerID) bool {
	return s.matches(from, to) && s.Room.Fits(to, p.Need) && s.fits(p, from, to) && s.keepsShardsApart(p, from, to)
}

// fillTriplesInUse moves items to the triples in use that differ from their own in that many slots.
func (s shifter) fillTriplesInUse(slots int) {
	var allTakers []config.Owners
	for _, id := range s.Servers {
		for _, t := range s.triplesOf[id] {
			if t[0] == id && s.takes(t[0]) && s.takes(t[1]) && s.takes(t[2]) {
				allTakers = append(allTakers, t)
			}
		}
	}
	for _, l := range s.lots {
		candidates := allTakers
		if slots < len(l.triple) {
			candidates = slices.Concat(s.triplesOf[l.triple[0]], s.triplesOf[l.triple[1]], s.triplesOf[l.triple[2]])
		} else if !s.gives(l.triple[0]) || !s.gives(l.triple[1]) || !s.gives(l.triple[2]) {
			continue
		}
		for _, t := range candidates {
			if Newcomers(l.triple, t) == slots && s.mayPour(l.triple, t) {
				s.pour(l, t)
			}
		}
	}
}

// mayPour is a quick test of all that does not depend on an item.
func (s shifter) mayPour(from, to config.Owners) bool {
	for _, giver := range from {
		if !to.Has(giver) && !slices.ContainsFunc(to[:], func(id config.ServerID) bool { return !from.Has(id) && s.matches(giver, id) }) {
			return false
		}
	}
	return s.uses[to] > 0 && s.Clashes(to) <= s.Clashes(from)
}

// pour moves as many of a lot's items to a triple as the rule allows.
func (s shifter) pour(l *lot, triple config.Owners) {
	l.items = slices.DeleteFunc(l.items, func(p *Item) bool {
		next := s.Align(p.Owners, KeepSlots(p.Owners, triple))
		for slot, from := range p.Owners {
			if next[slot] != from && !s.allows(p, from, next[slot]) {
				return false
			}
		}
		for slot, from := range p.Owners {
			if next[slot] != from {
				s.Assign(p, slot, next[slot])
			}
		}
		return true
	})
}

// beginTriples makes up to that many moves to any triple, and returns how many. Those that add the fewest peers go first.
func (s shifter) beginTriples(most int) (begun int) {
	takers := slices.DeleteFunc(slices.Clone(s.Servers), func(id config.ServerID) bool { return !s.takes(id) })
	slices.SortStableFunc(takers, func(a, b config.ServerID) int { return cmp.Compare(s.excess(a, 0), s.excess(b, 0)) })
	for newPeers := range len(config.Owners{}) {
		for _, l := range s.lots {
			for begun < most && s.beginTriple(l, takers, newPeers) {
				begun++
			}
		}
	}
	return begun
}

// beginTriple moves one item of a lot, and reports whether it could. It gives away as many of its slots as it can,
// since a triple of takers can take from any lot.
func (s shifter) beginTriple(l *lot, takers []config.ServerID, newPeers int) bool {
	for slot, from := range l.triple {
		if !s.gives(from) {
			continue
		}
		for _, to := range takers {
			clashes, peers := s.change(&Item{Owners: l.triple}, slot, to)
			if clashes > 0 || peers > newPeers || l.triple.Has(to) || !s.matches(from, to) {
				continue
			}
			i := slices.IndexFunc(l.items, func(p *Item) bool { return s.allows(p, from, to) })
			if i < 0 {
				continue
			}
			p := l.items[i]
			l.items = slices.Delete(l.items, i, i+1)
			s.Assign(p, slices.Index(p.Owners[:], from), to)
			s.giveRest(p, l.triple, takers)
			s.pour(l, Sorted(p.Owners))
			return true
		}
	}
	return false
}

// giveRest hands on the slots of an item that its former owners still have, where the rule allows.
func (s shifter) giveRest(p *Item, former config.Owners, takers []config.ServerID) {
	for slot, from := range p.Owners {
		i := slices.IndexFunc(takers, func(to config.ServerID) bool {
			clashes, _ := s.change(p, slot, to)
			return clashes <= 0 && !p.Owners.Has(to) && !former.Has(to) && s.allows(p, from, to)
		})
		if i >= 0 && former.Has(from) {
			s.Assign(p, slot, takers[i])
		}
	}
}
