package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
)

// startWithoutPulls is a cold start in which the pulls of every route are held up. It returns a server, and whether that is ready.
func startWithoutPulls(t *testing.T, stop func(*sim, *node)) (s *sim, n *node, isReady func() bool) {
	s = scripted(t, 3, time.Hour, "b")
	s.Run(10 * time.Second)
	for _, n := range s.nodes {
		stop(s, n)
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
	return s, n, func() bool { return ready }
}

func TestAServerIsNotReadyWhileEveryRouteRefuses(t *testing.T) {
	s, n, isReady := startWithoutPulls(t, (*sim).cutPower)
	s.RunUntil(30*time.Second, isReady)
	said, refusal := isReady(), s.try(n, putOf("b", "f", 1))
	if !isRefusal(refusal) {
		t.Fatalf("the script needs the route to refuse, and a save ends with %v", refusal)
	}
	if said {
		t.Fatalf("the server is ready, and a save ends with: %v", refusal)
	}
	s.net.Meddle = nil
	s.await("the server's word that it is ready", time.Minute, isReady)
}

// The config goes on showing every route as starting.
func TestAServerIsReadyOnceItsRoutesHavePulledWithoutTheControlPlane(t *testing.T) {
	s, n, isReady := startWithoutPulls(t, (*sim).kill)
	s.Run(5 * time.Second)
	for _, m := range s.members {
		s.killMember(m)
	}
	s.net.Meddle = nil
	s.Run(10 * time.Second)
	s.do(t, n, putOf("b", "f", 1))
	s.await("the server's word that it is ready", time.Minute, isReady)
}
