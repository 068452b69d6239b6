package sim

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
)

// After a cold start, the pulls of every route are held up. That is too long for a server to wait.
func TestAServerIsNotReadyWhileEveryRouteRefuses(t *testing.T) {
	s := scripted(t, 3, time.Hour, "b")
	s.Run(10 * time.Second)
	for _, n := range s.nodes {
		s.cutPower(n)
	}
	s.net.Meddle = func(p *world.Packet) { p.Lost = p.Lost || pulls()(p) }
	for _, n := range s.nodes {
		s.boot(n)
	}
	n, ready := s.nodes[0], false
	s.await("the boot", time.Minute, n.serving)
	n.process.Go(func() {
		n.awaitReady()
		ready = true
	})
	s.RunUntil(30*time.Second, func() bool { return ready })
	said, refusal := ready, s.try(n, putOf("b", "f", 1))
	if !isRefusal(refusal) {
		t.Fatalf("the script needs the route to refuse, and a save ends with %v", refusal)
	}
	var broken error
	if said {
		broken = fmt.Errorf("the server is ready, and a save ends with: %w", refusal)
	}
	known.Bug(t, broken)
}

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
