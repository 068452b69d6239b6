package config

import (
	"cmp"
	"math/big"
	"slices"
)

// fewestPlaces is how many zones or hosts it takes for the others to outweigh any one.
const fewestPlaces = 3

// Voters returns the servers that count towards "most servers", in order of id. They are those that hold a slot, since a dead server
// that has been replaced stays in the config for ever. Until the first bucket has spread the groups, the others count too,
// unless they are being drained or have been given up.
// So an order alone never changes whether a server with data counts, which matters to those that have not heard of the order.
func (c *Config) Voters() []*Server {
	holds, givenUp := make([]bool, len(c.servers)+1), map[ServerID]bool{}
	for g := range c.Groups() {
		for _, id := range g.Holders {
			holds[id] = true
		}
		for _, id := range slices.Concat(g.GivenUp, g.Unheard) {
			givenUp[id] = true
		}
	}
	spread := c.LastBucket > 0 && slices.Contains(holds, true)
	return slices.DeleteFunc(slices.Collect(c.Servers()), func(s *Server) bool { return !holds[s.ID] && (spread || s.Leaves != 0 || givenUp[s.ID]) })
}

// Weigh returns 1 if the servers that are in outweigh the rest, and so are "most servers", -1 if the rest do, and 0 for a tie.
// Any two sets that outweigh the rest share a server. If there are three zones or more, each weighs the same, so one may be down
// however large it is. Otherwise, and in a tie, the same goes for hosts. After that the greater number wins.
func Weigh(servers []*Server, in func(*Server) bool) int {
	for _, placeOf := range []func(*Server) string{(*Server).ZoneKey, (*Server).Host} {
		if sign, places := weighBy(placeOf, servers, in); places >= fewestPlaces && sign != 0 {
			return sign
		}
	}
	ins := 0
	for _, s := range servers {
		if in(s) {
			ins++
		}
	}
	return cmp.Compare(ins, len(servers)-ins)
}

// weighBy gives each place the same weight, which its servers share.
func weighBy(placeOf func(*Server) string, servers []*Server, in func(*Server) bool) (sign, places int) {
	size, lead := map[string]int64{}, map[string]int64{}
	for _, s := range servers {
		place := placeOf(s)
		size[place]++
		if in(s) {
			lead[place]++
		} else {
			lead[place]--
		}
	}
	// Fractions are slow, and a fleet has few sizes of place.
	leadBySize := map[int64]int64{}
	for place, n := range size {
		leadBySize[n] += lead[place]
	}
	var total big.Rat
	for n, ahead := range leadBySize {
		total.Add(&total, big.NewRat(ahead, n))
	}
	return total.Sign(), len(size)
}
