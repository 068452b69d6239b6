package sim

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
)

// A narrow link delays messages only while clients use it, which they do while its server says that it is ready.
func TestAServerWithANarrowLinkStaysAside(t *testing.T) {
	s := inZones(t, 6)
	for _, n := range s.nodes {
		n.process.Go(func() { n.coord.Records.Peers.CheckUp(slog.New(slog.DiscardHandler), n.process.Dead) })
	}
	s.whoStepsAside(time.Second, 1, func(int) {})
	aside, steps := false, 0
	s.meddleBetween("s1", "c s2 s3 s4 s5 s6", func(p *world.Packet) {
		if !aside {
			p.Delay += 25 * ms
		}
	})
	s.whoStepsAside(10*time.Second, 1, func(int) {
		was := aside
		aside = s.nodes[0].coord.Records.Peers.Aside()
		if aside && !was {
			steps++
		}
	})
	if steps == 0 {
		t.Fatal("the server has not stepped aside")
	}
	var broken error
	if steps > 3 {
		broken = fmt.Errorf("the server has stepped aside %d times in 10 s", steps)
	}
	known.Bug(t, broken)
}
