package handover

import (
	"testing"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// Under steady writes, every link is due again as soon as its page has ended.
func TestEveryRouteHasItsTurnAtABusySource(t *testing.T) {
	const pages, routes = 3, 2*scanRoutes + 100
	w := world.New(1)
	defer w.Close()
	for _, kind := range []state{following, pulling} {
		h, s := &Handover{Options: Options{Runtime: w.NewProcess("s1")}}, &source{}
		for id := config.RouteID(1); id <= routes; id++ {
			a := &assignment{terms: terms{under: wire.Under{Route: id}}, state: kind}
			s.setDue(&link{assignment: a, lookedBack: true}, 0)
		}
		scanned := map[*link]bool{}
		for range pages {
			p, _, _ := h.nextPage(s)
			for _, l := range p.links {
				scanned[l] = true
			}
		}
		if len(scanned) != routes {
			t.Errorf("in state %d, %d pages have scanned %d routes of %d", kind, pages, len(scanned), routes)
		}
	}
}
