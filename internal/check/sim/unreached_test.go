package sim

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
)

// The server reports all along. Nobody can call it, and in the second case it can call nobody either.
func TestAServerThatItsPeersDoNotReachGetsAStandIn(t *testing.T) {
	for _, bothWays := range []bool{false, true} {
		s := newScript(t)
		a, _, _ := s.owners()
		s.put()
		cut := true
		s.net.Meddle = func(p *world.Packet) {
			amongServers := s.nodeNamed(p.From) != nil && s.nodeNamed(p.To) != nil && p.From != p.To
			p.Lost = p.Lost || cut && amongServers && (p.To == a.name && p.Reply == nil || bothWays && p.From == a.name)
		}
		s.awaitStandIn(a)
		windows := s.chain().Last().Num
		s.wait(30 * time.Second)
		if lenders := s.chain().Lenders(); s.chain().Last().Num != windows || !slices.Contains(lenders, a.id) || len(lenders) != 1 {
			t.Errorf("stuck: the stand-in has not kept its place\n%s", s.describeRoutes())
		}
		cut = false
		s.until("handing back", func() bool { return !s.chain().IsLent() })
	}
}

func TestNobodyStandsInForEitherEndOfOneBadLink(t *testing.T) {
	s := newScript(t)
	a, b, _ := s.owners()
	s.net.Cut(a.name, b.name)
	s.wait(time.Minute)
	if len(s.chain().Windows) > 1 {
		t.Errorf("the route was lent out\n%s", s.describeRoutes())
	}
}

func TestTheStatusCountsOnNoServerThatItsPeersDoNotReach(t *testing.T) {
	s, a, b, c := trio(t)
	s.net.Cut(a.name, b.name)
	s.net.Cut(a.name, c.name)
	s.wait(17 * time.Second) // idle owners call each other only every 10 s
	if status := s.shown(t); status.Routes.Exposed != 1 || !status.Servers[a.id-1].MissesFiles() {
		t.Errorf("with one server out of reach, the status has %+v", status.Routes)
	}
	s.kill(b)
	s.wait(15 * time.Second)
	if routes := s.shown(t).Routes; routes.Refusing != 1 {
		t.Errorf("with another dead, the status has %+v", routes)
	}
}

func TestAServerWithAPlannedDrainGetsAStandInIfItIsCutOff(t *testing.T) {
	s := newScript(t)
	a, _, _ := s.owners()
	s.put()
	s.drain(a, time.Hour)
	s.net.Meddle = func(p *world.Packet) {
		p.Lost = p.Lost || s.nodeNamed(p.From) != nil && s.nodeNamed(p.To) != nil && (p.From == a.name) != (p.To == a.name)
	}
	s.awaitStandIn(a)
}
