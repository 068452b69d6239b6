package place

import (
	"cmp"
	"math"
	"slices"

	"baton.example/baton/internal/proto/config"
)

const (
	// GroupsPerServer is how many open groups a server of average weight holds: three on each of its copysets.
	GroupsPerServer = 3 * copysetsPerServer
	// leastGroups is the target of a server whose weight is very small.
	leastGroups = 4
	// leastGain is what a change must improve, so that a weight which wavers opens and closes nothing.
	leastGain = 1.0 / GroupsPerServer
)

// Mix works out how many open groups each triple of servers should have. Writers choose evenly among the open groups,
// so a server's share of their slots is its share of the new bytes.
//
// Tell it of the groups that exist, with Add, and then call Changes. It keeps to the triples that are in use and to
// the copysets, because every other triple is one more way for three failures to lose data.
type Mix struct {
	*Copysets
	// HasEnough says, by server id, that no group is to be made for a server's sake. It may still join one that another needs.
	HasEnough []bool

	usable  []bool
	target  []float64 // open slots, by server id
	slots   []int
	fewest  []int // the fewest clashes that a triple with each server can have
	triples []*triple
	index   map[config.Owners]*triple
	of      [][]*triple // by server id
}

type triple struct {
	servers      config.Owners // sorted
	open, change int
	reusable     int
	inUse        bool // some group is on it
	copyset      bool
}

func (t *triple) canReuse() bool { return t.reusable > t.change }

// Change says that a triple needs that many more open groups, or fewer if it is negative.
type Change struct {
	Servers config.Owners // sorted
	Groups  int
}

// Sorted returns the servers in order of id, which makes equal triples equal.
func Sorted(o config.Owners) config.Owners {
	slices.Sort(o[:])
	return o
}

// NewMix returns a mix without groups. usable is indexed by server id, and must be true for at least three of Servers.
func (s *Copysets) NewMix(usable []bool) *Mix {
	n := len(s.zone)
	m := &Mix{
		Copysets: s, HasEnough: make([]bool, n), usable: usable, target: make([]float64, n), slots: make([]int, n), fewest: make([]int, n),
		index: map[config.Owners]*triple{}, of: make([][]*triple, n),
	}
	servers := slices.DeleteFunc(slices.Clone(s.Servers), func(id config.ServerID) bool { return !usable[id] })
	shares := s.shareCopies(servers, func(config.ServerID) float64 { return 1 })
	groups := float64(GroupsPerServer*len(servers)) / config.Copies
	for _, id := range servers {
		m.target[id], m.fewest[id] = max(groups*shares[id], leastGroups), math.MaxInt
		for _, set := range m.usableSets(id) {
			m.triple(set).copyset = true
			m.fewest[id] = min(m.fewest[id], s.Clashes(set))
		}
	}
	return m
}

// usableSets returns those of a server's copysets that are all usable and on three hosts. If none is, it mends them.
func (m *Mix) usableSets(id config.ServerID) []config.Owners {
	sets := slices.DeleteFunc(slices.Clone(m.sets[id]), func(set config.Owners) bool {
		return !m.AllUsable(set) || m.Clashes(set)%zoneClash != 0
	})
	if len(sets) > 0 {
		return sets
	}
	for i, set := range m.sets[id] {
		for slot := 1; slot < len(set); slot++ {
			set = m.mend(set, slot, i)
		}
		sets = append(sets, set)
	}
	return sets
}

// mend gives a slot to another server, if its own is unusable or another has fewer clashes. It looks among the peers
// of the set's first server, from the given position on, and beyond them only if none is usable.
func (m *Mix) mend(set config.Owners, slot, from int) config.Owners {
	for _, candidates := range [][]config.ServerID{m.peers[set[0]], m.Servers} {
		for i := range candidates {
			other := set
			other[slot] = candidates[(from+i)%len(candidates)]
			if m.usable[other[slot]] && !set.Has(other[slot]) && (!m.usable[set[slot]] || m.Clashes(other) < m.Clashes(set)) {
				set = other
			}
		}
		if m.usable[set[slot]] {
			break
		}
	}
	return set
}

func (m *Mix) triple(servers config.Owners) *triple {
	servers = Sorted(servers)
	t := m.index[servers]
	if t == nil {
		t = &triple{servers: servers}
		m.index[servers], m.triples = t, append(m.triples, t)
		for _, id := range servers {
			m.of[id] = append(m.of[id], t)
		}
	}
	return t
}

// AllUsable reports whether all three servers may be given new groups.
func (m *Mix) AllUsable(o config.Owners) bool {
	return m.usable[o[0]] && m.usable[o[1]] && m.usable[o[2]]
}

// IsCopyset reports whether the servers are one of the triples that placement prefers.
func (m *Mix) IsCopyset(o config.Owners) bool {
	t := m.index[Sorted(o)]
	return t != nil && t.copyset
}

// Separated reports whether three usable servers span as many zones and hosts as the cluster allows.
func (m *Mix) Separated(o config.Owners) bool {
	return m.Clashes(o) <= max(m.fewest[o[0]], m.fewest[o[1]], m.fewest[o[2]])
}

// GroupState says whether a group takes new blobs.
type GroupState uint8

// The states of a group.
const (
	Open     GroupState = iota
	Reusable            // closed, and small enough to be opened again
	Filled              // closed, and too large for that
)

// Add tells the mix of a group whose holders are usable and separated.
func (m *Mix) Add(holders config.Owners, state GroupState) {
	t := m.triple(holders)
	t.inUse = true
	switch state {
	case Open:
		m.count(t, +1)
	case Reusable:
		t.reusable++
	}
}

func (m *Mix) count(t *triple, groups int) {
	t.open += groups
	for _, id := range t.servers {
		m.slots[id] += groups
	}
}

// Changes brings each server near its target, one group at a time. Each step lowers the sum of the servers' squared
// errors, so it ends, and a second call with the same servers changes nothing.
func (m *Mix) Changes() (changes []Change) {
	for stepped := true; stepped; {
		stepped = false
		for _, id := range m.Servers {
			if m.usable[id] && m.step(id) {
				stepped = true
			}
		}
	}
	for _, t := range m.triples {
		if t.change != 0 {
			changes = append(changes, Change{t.servers, t.change})
		}
	}
	return changes
}

// step opens a group for a server that has too few, or closes one for a server that has too many, if that helps.
func (m *Mix) step(id config.ServerID) bool {
	by := cmp.Compare(m.target[id], float64(m.slots[id]))
	inUse, hasEnough := 0, m.HasEnough[id]
	for _, t := range m.of[id] {
		// A closed group with room is enough, even if its other holders do not want it opened.
		hasEnough = hasEnough || t.canReuse()
		if t.inUse {
			inUse++
		}
	}
	var best *triple
	var highest float64
	for _, t := range m.of[id] {
		allowed := t.open+by >= 0 && (t.inUse || inUse < copysetsPerServer && m.Separated(t.servers))
		allowed = allowed && (by < 0 || t.canReuse() || !hasEnough)
		gain := m.gain(t, by)
		// Groups spread over all of a server's triples, so that many peers share its repair.
		rank := gain - float64(by*t.open)*2*leastGain
		if allowed && gain > leastGain && (best == nil || rank > highest) {
			best, highest = t, rank
		}
	}
	if best == nil {
		return false
	}
	m.count(best, by)
	best.change += by
	best.inUse = true
	return true
}

// gain is how much one group more or fewer on the triple would lower the sum of error²/2target.
func (m *Mix) gain(t *triple, by int) (gain float64) {
	for _, id := range t.servers {
		gain += (float64(by)*(m.target[id]-float64(m.slots[id])) - 0.5) / m.target[id]
	}
	return gain
}
