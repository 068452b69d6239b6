// Package place chooses servers. It only computes: it has no clock, and changes no config.
package place

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"baton.example/baton/internal/proto/config"
)

const (
	copysetChoices = 3
	// strangerPenalty is how much more load a move accepts for each pair of servers that it spares from becoming peers.
	// Without it, replacing single owners soon gives a server hundreds of peers.
	strangerPenalty = 0.005
)

// Placer chooses owners. It counts its own choices as load, so a batch is spread as evenly as single requests are.
type Placer struct {
	*Copysets
	Health Healths
	Count  []int // how many items each server has
	Room   Rooms
	random *rand.Rand
	// met says which pairs of servers share a route. It is nil until a move needs it.
	met [][]bool
}

// NewPlacer returns a placer for servers that hold nothing and have unlimited room.
func NewPlacer(sets *Copysets, Health Healths, seed config.Version) *Placer {
	return &Placer{
		Copysets: sets, Health: Health, Count: make([]int, len(Health)), Room: UnlimitedRooms(len(Health)),
		random: rand.New(rand.NewPCG(uint64(seed), 0)),
	}
}

// Avoiding returns a placer that chooses these servers only as a last resort, as if they were down. It shares p's counts.
func (p *Placer) Avoiding(servers []config.ServerID) *Placer {
	if len(servers) == 0 {
		return p
	}
	other := *p
	other.Health = slices.Clone(p.Health)
	for _, id := range servers {
		other.Health[id] = Down
	}
	return &other
}

// cost ranks owners, some of which may be 0 for a slot yet to be filled. Lower is better, field by field.
type cost struct {
	tooManyDown int // those that are down, past the number tolerated
	noRoom      int // those that are up and lack room
	clashes     int
	down        int
	load        float64 // routes, by weight
}

func (c cost) below(o cost) bool {
	switch {
	case c.tooManyDown != o.tooManyDown:
		return c.tooManyDown < o.tooManyDown
	case c.noRoom != o.noRoom:
		return c.noRoom < o.noRoom
	case c.clashes != o.clashes:
		return c.clashes < o.clashes
	case c.down != o.down:
		return c.down < o.down
	}
	return c.load < o.load
}

// tolerance says which owners that are not up are taken for the sake of distinct zones.
type tolerance struct {
	down    int  // so many
	resting bool // and any that is resting, since the owners will be waited for
}

// search finds the cheapest owners among those offered to it.
type search struct {
	*Placer
	Need Need
	tolerance
	best  config.Owners
	cost  cost
	found bool
}

func (s *search) costOf(owners config.Owners) cost {
	c, awaited := cost{clashes: s.Clashes(owners)}, 0
	for _, id := range owners {
		c.load += float64(s.Count[id]+1) / s.weight[id]
		switch {
		case id == 0:
		case s.resting && s.Health[id] == Resting && s.Room.Fits(id, s.Need):
			c.down, awaited = c.down+1, awaited+1
		case s.Health[id] != Up:
			c.down++
		case !s.Room.Fits(id, s.Need):
			c.noRoom++
		}
	}
	c.load *= 1 + strangerPenalty*float64(s.strangers(owners))
	c.tooManyDown = max(0, c.down-awaited-s.down)
	return c
}

func (s *search) offer(owners config.Owners) {
	if c := s.costOf(owners); !s.found || c.below(s.cost) {
		s.best, s.cost, s.found = owners, c, true
	}
}

// spoils reports whether the best so far is missing, or adds a clash, or a server that is down or lacks room, to the given owners.
func (s *search) spoils(owners config.Owners) bool {
	before := s.costOf(owners)
	return !s.found || s.cost.clashes > before.clashes || s.cost.down > before.down || s.cost.noRoom > before.noRoom
}

// offerCopysets offers a few of a server's copysets, at random. Always taking the lightest of them all would even
// out the load with one copyset a server, which leaves it two peers.
func (s *search) offerCopysets(id config.ServerID, avoid config.Owners) {
	sets, offered := s.sets[id], 0
	for _, i := range s.random.Perm(len(sets)) {
		if !slices.ContainsFunc(sets[i][:], avoid.Has) {
			s.offer(sets[i])
			offered++
			if offered >= copysetChoices && !s.spoils(config.Owners{id}) {
				return
			}
		}
	}
}

// fill chooses servers that are not in avoid for the slots that are 0. There must be enough of them.
// It keeps to a copyset, or to the peers of the other owners, unless that costs a zone, a host, or an owner that is up and has room.
func (p *Placer) fill(owners, avoid config.Owners, t tolerance, c Need) config.Owners {
	fresh := owners == config.Owners{}
	for slot := range owners {
		if owners[slot] != 0 {
			continue
		}
		s := search{Placer: p, Need: c, tolerance: t}
		try := func(candidates []config.ServerID) {
			for _, id := range candidates {
				with := owners
				if !owners.Has(id) && !avoid.Has(id) {
					with[slot] = id
					s.offer(with)
				}
			}
		}
		if fresh && slot == 1 {
			s.offerCopysets(owners[0], avoid)
			if !s.spoils(owners) {
				return s.best
			}
			s.found = false
		}
		for _, id := range owners {
			try(p.peers[id])
		}
		if s.spoils(owners) {
			try(p.Servers)
		}
		owners = s.best
	}
	return owners
}

// ForNew chooses the owners of a new bucket. One of them may be down, if its zone has no server that is up.
func (p *Placer) ForNew() (config.Owners, bool) {
	var none config.Owners
	if len(p.Servers) < len(none) {
		return none, false
	}
	owners := p.fill(none, none, tolerance{down: len(none) - config.Quorum}, Need{})
	if p.Health.CountUp(owners) < config.Quorum {
		return none, false
	}
	p.shift(owners, +1)
	return owners, true
}

// ForMove replaces n of the owners, from among them and to among the new ones, unless they are 0. There must be n
// other servers. Health comes before zones here, since a window with an owner down cannot complete.
// But a move waits for a resting server.
// A new owner lacks room for the bytes only if there was no better choice, so the caller must check.
func (p *Placer) ForMove(old config.Owners, n int, from, to config.ServerID, c Need) config.Owners {
	s := search{Placer: p, Need: c, tolerance: tolerance{resting: true}}
	for replaced := range uint(1 << len(old)) {
		kept := old
		for slot := range kept {
			if replaced>>slot&1 == 1 {
				kept[slot] = 0
			}
		}
		if bits.OnesCount(replaced) != n || from != 0 && kept.Has(from) {
			continue
		}
		kept[slices.Index(kept[:], 0)] = to
		s.offer(p.fill(kept, old, s.tolerance, c))
	}
	p.shift(old, -1)
	p.shift(s.best, +1)
	p.Introduce(s.best)
	return p.Align(old, s.best)
}

// Align puts each new owner in the slot of the old one from its zone, so that undoing one plan among several
// leaves the zones distinct.
func (p *Placer) Align(old, next config.Owners) config.Owners {
	for i := range next {
		for j := range next {
			if next[i] != old[i] && next[j] != old[j] && p.zone[next[j]] == p.zone[old[i]] && p.zone[next[j]] != p.zone[old[j]] {
				next[i], next[j] = next[j], next[i]
			}
		}
	}
	return next
}

// Introduce notes that the owners share a route.
func (p *Placer) Introduce(owners config.Owners) {
	for len(p.met) < len(p.Count) {
		p.met = append(p.met, make([]bool, len(p.Count)))
	}
	for _, a := range owners {
		for _, b := range owners {
			p.met[a][b] = true
		}
	}
}

// KnowsPeers reports whether Introduce has been called.
func (p *Placer) KnowsPeers() bool { return p.met != nil }

// strangers counts the pairs of owners that share no route yet.
func (p *Placer) strangers(owners config.Owners) (n int) {
	for i := 0; p.met != nil && i < len(owners); i++ {
		if a, b := owners[i], owners[(i+1)%len(owners)]; a != 0 && b != 0 && !p.met[a][b] {
			n++
		}
	}
	return n
}

func (p *Placer) shift(owners config.Owners, by int) {
	for _, id := range owners {
		p.Count[id] += by
	}
}

// Newcomers counts the owners in next that are not in old.
func Newcomers(old, next config.Owners) int { return len(slices.DeleteFunc(next[:], old.Has)) }

// KeepSlots puts the owners that stay back in their old slots, so that only those that change count as changed.
func KeepSlots(old, next config.Owners) config.Owners {
	for slot, id := range old {
		if i := slices.Index(next[:], id); i >= 0 {
			next[slot], next[i] = next[i], next[slot]
		}
	}
	return next
}
