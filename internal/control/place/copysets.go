package place

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"baton.example/baton/internal/proto/config"
)

// copysetsPerServer gives each server about twice as many peers: enough to share out its repair, and few enough that
// servers which fail together seldom have a route in common.
const copysetsPerServer = 10

// zoneClash is what two owners in one zone count for, against 1 for two on one host. It is more than all three pairs
// of a route can share hosts, since an operator's word on zones beats what addresses suggest.
const zoneClash = 4

// Copysets are the triples of servers that placement prefers. They depend only on the servers and their zones,
// so every controller derives the same ones. The slices are indexed by server id.
type Copysets struct {
	Servers []config.ServerID // but for those that are leaving
	weight  []float64
	zone    []int
	host    []int
	sets    [][]config.Owners
	peers   [][]config.ServerID
	oneZone bool // all of Servers are in the same
}

// NewCopysets deals the servers that are not leaving into copysets.
func NewCopysets(c *config.Config) *Copysets {
	s := &Copysets{zone: []int{-1}, host: numberHosts(c), weight: []float64{1}}
	var names []string
	var zones [][]config.ServerID
	for server := range c.Servers() {
		z := slices.Index(names, server.ZoneKey())
		if z < 0 {
			z, names, zones = len(names), append(names, server.ZoneKey()), append(zones, nil)
		}
		s.zone, s.weight = append(s.zone, z), append(s.weight, cmp.Or(server.Weight, 1))
		zones[z] = append(zones[z], server.ID)
		if server.Leaves == 0 {
			s.Servers = append(s.Servers, server.ID)
		}
	}
	s.oneZone = !slices.ContainsFunc(s.Servers, func(id config.ServerID) bool { return s.zone[id] != s.zone[s.Servers[0]] })
	s.sets, s.peers = make([][]config.Owners, len(s.zone)), make([][]config.ServerID, len(s.zone))
	if len(s.Servers) < len(config.Owners{}) {
		return s
	}
	for round := range uint64(copysetsPerServer) {
		decks := make([][]config.ServerID, len(zones))
		for z, zone := range zones {
			decks[z] = shuffle(zone, rand.New(rand.NewPCG(round, uint64(z+1))), func(id config.ServerID) bool { return c.Server(id).Leaves != 0 })
		}
		rand.New(rand.NewPCG(round, 0)).Shuffle(len(decks), func(i, j int) { decks[i], decks[j] = decks[j], decks[i] })
		s.deal(decks)
	}
	return s
}

// shuffle returns the servers that stay in a random order, which one more or one fewer changes in two places at most.
// So nearly all copysets outlast a change of servers, and a new server's are old ones with one member replaced.
func shuffle(servers []config.ServerID, random *rand.Rand, leaves func(config.ServerID) bool) []config.ServerID {
	deck := slices.Clone(servers)
	for i := range deck {
		j := random.IntN(i + 1)
		deck[i], deck[j] = deck[j], deck[i]
	}
	for i := len(deck) - 1; i >= 0; i-- {
		last := len(deck) - 1
		if leaves(deck[i]) {
			deck[i], deck = deck[last], deck[:last]
		}
	}
	return deck
}

// BySize returns the same copysets with each weight multiplied by the server's size, relative to the mean.
// sizes is indexed by server id, and one that is 0 counts as the mean.
func (s *Copysets) BySize(sizes []float64) *Copysets {
	var sum, known float64
	for _, id := range s.Servers {
		if sizes[id] > 0 {
			sum, known = sum+sizes[id], known+1
		}
	}
	sized := *s
	sized.weight = slices.Clone(s.weight)
	for _, id := range s.Servers {
		if sizes[id] > 0 {
			sized.weight[id] *= sizes[id] * known / sum
		}
	}
	return &sized
}

// SpansZones reports whether the servers are in as many zones as the copysets are.
func (s *Copysets) SpansZones(o config.Owners) bool {
	sets := s.sets[o[0]]
	return len(sets) > 0 && s.Clashes(o)/zoneClash <= s.Clashes(sets[0])/zoneClash
}

// numberHosts gives the same number to servers whose addresses name the same host. If all are on one host there is
// nothing to choose, and each gets a number of its own.
func numberHosts(c *config.Config) []int {
	numbers, own := []int{-1}, []int{-1}
	first := map[string]int{}
	for server := range c.Servers() {
		host := server.Host()
		first[host] = cmp.Or(first[host], int(server.ID))
		numbers, own = append(numbers, first[host]), append(own, int(server.ID))
	}
	if len(first) == 1 {
		return own
	}
	return numbers
}

// deal makes triples until every server is in one. Each spans as many zones as it can, so a zone that runs out
// before the others starts over.
func (s *Copysets) deal(zones [][]config.ServerID) {
	dealt := make([]int, len(zones))
	for left := len(s.Servers); left > 0; {
		var set config.Owners
		used := make([]int, len(zones))
		for slot := range set {
			best := -1
			for z := range zones {
				if used[z] < len(zones[z]) && (best < 0 || cmp.Or(
					cmp.Compare(used[z], used[best]), cmp.Compare(len(zones[best])-dealt[best], len(zones[z])-dealt[z])) < 0) {
					best = z
				}
			}
			if dealt[best] < len(zones[best]) {
				left--
			}
			set[slot] = zones[best][dealt[best]%len(zones[best])]
			dealt[best]++
			used[best]++
		}
		s.add(set)
	}
}

func (s *Copysets) add(set config.Owners) {
	for i, id := range set {
		// Each member comes first in its own copy, so that no zone is always the first owner.
		s.sets[id] = append(s.sets[id], config.Owners{id, set[(i+1)%len(set)], set[(i+2)%len(set)]})
		for _, peer := range set {
			if peer != id && !slices.Contains(s.peers[id], peer) {
				s.peers[id] = append(s.peers[id], peer)
			}
		}
	}
}

// clash weighs what two servers share: a zone, a host, or both.
func (s *Copysets) clash(a, b config.ServerID) (n int) {
	if s.zone[a] == s.zone[b] {
		n += zoneClash
	}
	if s.host[a] == s.host[b] {
		n++
	}
	return n
}

// Clashes adds up the clash of each pair of owners. An owner of 0 is a slot yet to be filled.
func (s *Copysets) Clashes(owners config.Owners) (n int) {
	for i, a := range owners {
		for _, b := range owners[:i] {
			if a != 0 {
				n += s.clash(a, b)
			}
		}
	}
	return n
}
