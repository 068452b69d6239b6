package place

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/config"
)

// Stripe is the slots of a group, as an item for each row of three. The first row has the copies, and the last may end in zeros.
// No server is twice in a row. So a server, like a zone, has at most one shard for each row.
type Stripe []*Item

// NewStripe ties rows together, so that a layout keeps them apart.
func NewStripe(rows ...*Item) Stripe {
	if len(rows) > 1 {
		for _, p := range rows {
			p.stripe = rows
		}
	}
	return rows
}

// Holders returns the server of each slot.
func (s Stripe) Holders() (holders []config.ServerID) {
	for _, p := range s {
		holders = append(holders, p.Owners[:]...)
	}
	return slices.DeleteFunc(holders, func(id config.ServerID) bool { return id == 0 })
}

// risk is what a server in a slot adds to the chance of losing data. Lower is better, field by field.
type risk struct {
	copyClashes int // with the other holders of copies, or owners of a route
	overflow    int // shards in its zone beyond one for each row
	otherSlots  int // that it has in the same group
	rowClashes  int // with the other holders of its row of shards
}

func (r risk) compare(o risk) int {
	return cmp.Or(cmp.Compare(r.copyClashes, o.copyClashes), cmp.Compare(r.overflow, o.overflow),
		cmp.Compare(r.otherSlots, o.otherSlots), cmp.Compare(r.rowClashes, o.rowClashes))
}

func (s *Copysets) riskOf(p *Item, slot int, id config.ServerID) (r risk) {
	for i, other := range &p.Owners {
		if i != slot {
			r.copyClashes += s.clash(other, id)
		}
	}
	if p.stripe == nil {
		return r
	}
	if p != p.stripe[0] {
		r.copyClashes, r.rowClashes = 0, r.copyClashes
	}
	inZone := 1
	for _, row := range p.stripe {
		for i, other := range &row.Owners {
			if row == p && i == slot || s.zone[other] != s.zone[id] {
				continue
			}
			inZone++
			if other == id {
				r.otherSlots++
			}
		}
	}
	r.overflow = max(inZone-len(p.stripe), 0)
	return r
}

// keepsShardsApart reports whether a slot can go to another server without putting more of a group in one place.
func (s *Copysets) keepsShardsApart(p *Item, from, to config.ServerID) bool {
	if p.stripe == nil {
		return true
	}
	slot := slices.Index(p.Owners[:], from)
	now, then := s.riskOf(p, slot, from), s.riskOf(p, slot, to)
	return then.overflow <= now.overflow && then.otherSlots <= now.otherSlots
}

// IsSafer reports whether another server in one of an item's slots would be a smaller risk.
func (s *Copysets) IsSafer(p *Item, slot int, to config.ServerID) bool {
	return s.riskOf(p, slot, to).compare(s.riskOf(p, slot, p.Owners[slot])) < 0
}

// IsAsSafe reports whether another server in one of an item's slots would be no greater risk.
func (s *Copysets) IsAsSafe(p *Item, slot int, to config.ServerID) bool {
	return s.riskOf(p, slot, to).compare(s.riskOf(p, slot, p.Owners[slot])) <= 0
}

// HasRoomFor reports whether the servers can take a code's shards one each, with no more than one for each row in any zone.
// A cluster that is all in one zone has no zone to lose.
func (s *Copysets) HasRoomFor(code config.Code, servers []config.ServerID) bool {
	inZone, places := map[int]int{}, 0
	for _, id := range servers {
		inZone[s.zone[id]]++
		if inZone[s.zone[id]] <= code.Rows() || s.oneZone {
			places++
		}
	}
	return places >= code.Width()
}

// IsSpread reports whether each slot has a server of its own, and no zone or host has more than that many.
func (s *Copysets) IsSpread(holders []config.ServerID, most int) bool {
	for i, a := range holders {
		inZone, onHost := 1, 1
		for _, b := range holders[:i] {
			if a == b {
				return false
			}
			if s.zone[a] == s.zone[b] && !s.oneZone {
				inZone++
			}
			if s.host[a] == s.host[b] {
				onHost++
			}
		}
		if max(inZone, onHost) > most {
			return false
		}
	}
	return true
}

// Widen chooses the holders of a code's slots after the first three, or returns nil if the servers cannot be spread enough.
// Each row is a copyset if one is free. Among those, and failing that among all the servers, it takes the least burdened.
func (s *Copysets) Widen(first config.Owners, code config.Code, servers []config.ServerID, burden func(config.ServerID) float64) []config.ServerID {
	holders := first[:]
	free := slices.DeleteFunc(slices.Clone(servers), first.Has)
	slices.SortStableFunc(free, func(a, b config.ServerID) int { return cmp.Compare(burden(a)/s.weight[a], burden(b)/s.weight[b]) })
	fits := func(more ...config.ServerID) bool { return s.IsSpread(slices.Concat(holders, more), code.Rows()) }
	for len(holders) < code.Width() {
		i := slices.IndexFunc(free, func(id config.ServerID) bool { return fits(id) && s.joinsRow(holders, id) })
		if i < 0 {
			i = slices.IndexFunc(free, func(id config.ServerID) bool { return fits(id) })
		}
		if i < 0 {
			return nil
		}
		next, lowest := free[i:i+1], 0.0
		if len(holders)%config.Copies == 0 && code.Width()-len(holders) >= config.Copies {
			for _, set := range s.sets[free[i]] {
				cost := burden(set[1])/s.weight[set[1]] + burden(set[2])/s.weight[set[2]]
				if (len(next) == 1 || cost < lowest) && slices.Contains(free, set[1]) && slices.Contains(free, set[2]) && fits(set[:]...) {
					next, lowest = set[:], cost
				}
			}
		}
		holders = slices.Concat(holders, next)
	}
	return holders[config.Copies:]
}

// joinsRow reports whether a server would share nothing with those of the row that is being filled.
func (s *Copysets) joinsRow(holders []config.ServerID, id config.ServerID) bool {
	row := holders[len(holders)-len(holders)%config.Copies:]
	return !slices.ContainsFunc(row, func(other config.ServerID) bool { return s.clash(other, id) > 0 })
}
