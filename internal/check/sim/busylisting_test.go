package sim

import (
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
)

// Each save removes its key's null version, and several of them fall into every reading of the rows.
func TestVersionsAreListedPastKeysThatKeepLosingSome(t *testing.T) {
	s, busy := newVersionScene(t), true
	for _, key := range []string{"j", "k", "l", "m"} {
		s.do(t, s.other, saving(key, key+"1", 1, nil))
		s.do(t, s.other, saving(key, key+"2", 1, nil))
	}
	s.setMode(record.Suspended)
	for _, key := range slices.Repeat([]string{"k", "l"}, 2) {
		s.on(s.other, func(c *session) {
			for busy {
				succeeds(t, saving(key, "null", 1, nil)(c))
			}
		})
	}
	s.net.Meddle = func(p *world.Packet) {
		if p.Reply == nil && rowListings(p) {
			p.Delay += 20 * ms
		}
	}
	s.Run(100 * ms)
	for _, limit := range []int{1, 3, 100} {
		var got string
		err := s.try(s.n, listing(coord.Selection{Limit: limit}, &got))
		// A page that ends at a null version which has gone starts its key again.
		got = strings.Join(slices.Compact(strings.Fields(got)), " ")
		if err != nil || got != "j2 j1 null k2 k1 null l2 l1 m2 m1" {
			t.Fatalf("pages of %d have the versions %q, and end with %v", limit, got, err)
		}
	}
	busy = false
	s.Run(aWhile)
}
