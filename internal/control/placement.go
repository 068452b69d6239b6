package control

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"baton.example/baton/internal/config"
)

const (
	copysetChoices = 3
	// strangerPenalty is how much more load a move accepts for each pair of servers that it spares from becoming peers.
	// Without it, replacing single owners soon gives a server hundreds of peers.
	strangerPenalty = 0.005
)

// placer chooses owners. It counts its own choices as load, so a batch is spread as evenly as single requests are.
type placer struct {
	*copysets
	health healths
	load   []int
	room   rooms
	// reserved is set once room allows for the moves that are planned or under way.
	reserved bool
	random   *rand.Rand
	// met says which pairs of servers share a route. It is nil until a move needs it.
	met [][]bool
}

func newPlacer(sets *copysets, health healths, seed config.Version) *placer {
	return &placer{
		copysets: sets, health: health, load: make([]int, len(health)), room: unlimitedRooms(len(health)),
		random: rand.New(rand.NewPCG(uint64(seed), 0)),
	}
}

func (d *draft) placement() *placer {
	if d.placer == nil {
		t := d.term
		if t.copysets == nil {
			t.copysets = newCopysets(d.config)
		}
		d.placer = newPlacer(t.copysets, d.placeable(), d.config.Version)
		d.placer.room = d.roomsNow()
		for id := range t.servers {
			d.placer.load[id] = t.servers[id].load
		}
	}
	return d.placer
}

// mover is the placement for moves, which know who shares a route with whom.
func (d *draft) mover() *placer {
	p := d.placement()
	d.reserveIncoming(p)
	if p.met == nil {
		for r := range d.config.Routes() {
			p.introduce(ownersAt(r, endOfTime))
		}
	}
	return p
}

// cost ranks owners, some of which may be 0 for a place yet to be filled. Lower is better, field by field.
type cost struct {
	tooManyDown int // those that are down, past the number tolerated
	cramped     int // those that are up and lack room
	clashes     int
	down        int
	load        float64 // routes, by weight
}

func (c cost) below(o cost) bool {
	switch {
	case c.tooManyDown != o.tooManyDown:
		return c.tooManyDown < o.tooManyDown
	case c.cramped != o.cramped:
		return c.cramped < o.cramped
	case c.clashes != o.clashes:
		return c.clashes < o.clashes
	case c.down != o.down:
		return c.down < o.down
	}
	return c.load < o.load
}

// search finds the cheapest owners among those offered to it.
type search struct {
	*placer
	cargo     cargo
	tolerated int // how many owners may be down for the sake of distinct zones
	best      config.Owners
	cost      cost
	found     bool
}

func (s *search) costOf(owners config.Owners) cost {
	c := cost{clashes: s.clashes(owners)}
	for _, id := range owners {
		c.load += float64(s.load[id]+1) / s.weight[id]
		switch {
		case id == 0:
		case s.health[id] != up:
			c.down++
		case !s.room.fits(id, s.cargo):
			c.cramped++
		}
	}
	c.load *= 1 + strangerPenalty*float64(s.strangers(owners))
	c.tooManyDown = max(0, c.down-s.tolerated)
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
	return !s.found || s.cost.clashes > before.clashes || s.cost.down > before.down || s.cost.cramped > before.cramped
}

// offerCopysets offers a few of a server's copysets, at random. Always taking the lightest of them all would even
// out the load with one copyset a server, which leaves it two peers.
func (s *search) offerCopysets(id config.ServerID, avoid config.Owners) {
	sets, offered := s.sets[id], 0
	for _, i := range s.random.Perm(len(sets)) {
		if !slices.ContainsFunc(sets[i][:], avoid.Has) {
			s.offer(sets[i])
			if offered++; offered >= copysetChoices && !s.spoils(config.Owners{id}) {
				return
			}
		}
	}
}

// fill chooses servers that are not in avoid for the places that are 0. There must be enough of them.
// It keeps to a copyset, or to the peers of the other owners, unless that costs a zone, a host, or an owner that is up and has room.
func (p *placer) fill(owners, avoid config.Owners, tolerated int, c cargo) config.Owners {
	fresh := owners == config.Owners{}
	for place := range owners {
		if owners[place] != 0 {
			continue
		}
		s := search{placer: p, cargo: c, tolerated: tolerated}
		try := func(candidates []config.ServerID) {
			for _, id := range candidates {
				if with := owners; !owners.Has(id) && !avoid.Has(id) {
					with[place] = id
					s.offer(with)
				}
			}
		}
		if fresh && place == 1 {
			if s.offerCopysets(owners[0], avoid); !s.spoils(owners) {
				return s.best
			}
			s.found = false
		}
		for _, id := range owners {
			try(p.peers[id])
		}
		if s.spoils(owners) {
			try(p.all)
		}
		owners = s.best
	}
	return owners
}

// forBucket chooses the owners of a new bucket. One of them may be down, if its zone has no server that is up.
func (p *placer) forBucket() (config.Owners, bool) {
	var none config.Owners
	if len(p.all) < len(none) {
		return none, false
	}
	owners := p.fill(none, none, len(none)-config.Quorum, cargo{})
	if p.health.up(owners) < config.Quorum {
		return none, false
	}
	p.shift(owners, +1)
	return owners, true
}

// forMove replaces n of the owners, from among them and to among the new ones, unless they are 0. There must be n
// other servers. Health comes before zones here, since a window with an owner down cannot complete.
// A new owner lacks room for the cargo only if there was no better choice, so the caller must check.
func (p *placer) forMove(old config.Owners, n int, from, to config.ServerID, c cargo) config.Owners {
	s := search{placer: p, cargo: c}
	for replaced := range uint(1 << len(old)) {
		kept := old
		for place := range kept {
			if replaced>>place&1 == 1 {
				kept[place] = 0
			}
		}
		if bits.OnesCount(replaced) != n || from != 0 && kept.Has(from) {
			continue
		}
		kept[slices.Index(kept[:], 0)] = to
		s.offer(p.fill(kept, old, 0, c))
	}
	p.shift(old, -1)
	p.shift(s.best, +1)
	p.introduce(s.best)
	return p.align(old, s.best)
}

// align puts each new owner in the place of the old one from its zone, so that undoing one plan among several
// leaves the zones distinct.
func (p *placer) align(old, next config.Owners) config.Owners {
	for i := range next {
		for j := range next {
			if next[i] != old[i] && next[j] != old[j] && p.zone[next[j]] == p.zone[old[i]] && p.zone[next[j]] != p.zone[old[j]] {
				next[i], next[j] = next[j], next[i]
			}
		}
	}
	return next
}

// introduce notes that the owners share a route.
func (p *placer) introduce(owners config.Owners) {
	for len(p.met) < len(p.load) {
		p.met = append(p.met, make([]bool, len(p.load)))
	}
	for _, a := range owners {
		for _, b := range owners {
			p.met[a][b] = true
		}
	}
}

// strangers counts the pairs of owners that share no route yet.
func (p *placer) strangers(owners config.Owners) (n int) {
	for i := 0; p.met != nil && i < len(owners); i++ {
		if a, b := owners[i], owners[(i+1)%len(owners)]; a != 0 && b != 0 && !p.met[a][b] {
			n++
		}
	}
	return n
}

func (p *placer) shift(owners config.Owners, by int) {
	for _, id := range owners {
		p.load[id] += by
	}
}
