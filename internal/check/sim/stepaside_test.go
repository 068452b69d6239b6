package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
)

func isRefusal(err error) bool {
	unavailable := errors.Is(err, coord.ErrUnavailable) || errors.Is(err, blob.ErrUnavailable)
	return unavailable && !errors.Is(err, coord.ErrIndeterminate)
}

func TestAServerThatIsCutOffRefusesTheCallsThatItHasTaken(t *testing.T) {
	s := scripted(t, 4, time.Hour, "b")
	n := s.nodes[0]
	for i, call := range []func(*session) error{putOf("b", "f", 1), getOf("b", "f"), putOf("b", "f", 3<<20)} {
		s.Run(aWhile)
		s.cutApart(n)
		began := s.Elapsed()
		if err := s.try(n, call); !isRefusal(err) || s.Elapsed()-began > time.Second {
			t.Errorf("stuck: call %d ends with %v after %v", i, err, s.Elapsed()-began)
		}
		s.net.Meddle = nil
		if err := s.try(n, call); err != nil {
			t.Errorf("stuck: once the link is back, call %d ends with %v", i, err)
		}
	}
}

func TestAWriteThatHasBeenSentOnWaitsForItsOutcome(t *testing.T) {
	s := scripted(t, 4, time.Hour, "b")
	s.Run(aWhile)
	var until time.Duration
	s.net.Meddle = func(p *world.Packet) {
		if until == 0 && p.Request.Commit != nil {
			until = s.Elapsed() + 5*time.Second
		}
		p.Lost = p.Lost || s.Elapsed() < until && (p.From == "s1") != (p.To == "s1")
	}
	if err := s.try(s.nodes[0], putOf("b", "f", 1)); err != nil || s.Elapsed() < until {
		t.Errorf("stuck: the write ends with %v, %v before the link is back", err, until-s.Elapsed())
	}
}

func TestAServerThatWasPausedRefusesNothing(t *testing.T) {
	s := scripted(t, 4, time.Hour, "b")
	s.Run(aWhile)
	n, err := s.nodes[0], errors.New("no answer")
	s.net.Meddle = func(p *world.Packet) { p.Lost = p.Lost || p.To == n.name }
	n.process.Go(func() { err = putOf("b", "f", 1)(n.coord) })
	s.Run(100 * ms)
	n.process.Pause()
	s.Run(5 * time.Second)
	s.net.Meddle = nil
	n.process.Resume()
	s.Run(5 * time.Second)
	if err != nil {
		t.Errorf("stuck: the write ends with %v", err)
	}
}

// meddleBetween meddles with the packets that pass between two sets of processes. "c" is the control plane.
func (s *sim) meddleBetween(one, other string, meddle func(*world.Packet)) {
	in := func(set, name string) bool {
		if s.nodeNamed(name) == nil {
			name = "c"
		}
		return strings.Contains(set, name)
	}
	s.net.Meddle = func(p *world.Packet) {
		if in(one, p.From) && in(other, p.To) || in(one, p.To) && in(other, p.From) {
			meddle(p)
		}
	}
}

// whoStepsAside has clients use every server for a while, and names the servers that were aside at any time.
// tick is called every 10 ms.
func (s *sim) whoStepsAside(span time.Duration, buckets int, tick func(int)) string {
	aside := map[string]bool{}
	for i := range int(span / (10 * ms)) {
		n := s.nodes[i%len(s.nodes)]
		call := getOf(fmt.Sprint("b", s.IntN(buckets)), "absent")
		if n.coord != nil && !n.process.Dead() {
			n.process.Go(func() { _ = call(n.coord) })
			if n.coord.Records.Peers.Aside() {
				aside[n.name] = true
			}
		}
		tick(i)
		s.Run(10 * ms)
	}
	return strings.Join(slices.Sorted(maps.Keys(aside)), " ")
}

// The zones are s1 and s4, s2 and s5, and s3 and s6.
func TestOnlyAServerThatIsWorseOffThanItsPeersStepsAside(t *testing.T) {
	const all, buckets = "c s1 s2 s3 s4 s5 s6", 16
	cut := func(one, other string) func(*sim, int) {
		return func(s *sim, _ int) { s.meddleBetween(one, other, func(p *world.Packet) { p.Lost = true }) }
	}
	delay := func(one, other string) func(*sim, int) {
		return func(s *sim, _ int) { s.meddleBetween(one, other, func(p *world.Packet) { p.Delay += 25 * ms }) }
	}
	for _, test := range []struct {
		name, aside string
		within      time.Duration
		fault       func(s *sim, tick int)
	}{
		{"cut off", "s1", 500 * ms, cut("s1", all)},
		{"cut off from half", "s1", time.Second, cut("s1", "s2 s4 s6")},
		{"it reaches only its zone", "s1", time.Second, cut("s1", "s2 s3 s5 s6")},
		{"it reaches two zones", "", time.Second, cut("s1", "s2 s5")},
		{"a zone that the controller hears", "s1 s4", 5 * time.Second, cut("s1 s4", "s2 s3 s5 s6")},
		{"a zone that may be the last", "", time.Second, cut("s1 s4", "c s2 s3 s5 s6")},
		{"a slow link", "s1", 700 * ms, delay("s1", all)},
		{"a far zone", "", time.Second, delay("s1 s4", "c s2 s3 s5 s6")},
		{"all links are slow", "", time.Second, delay(all, all)},
		{"two zones are dead", "", time.Second, func(s *sim, _ int) {
			for _, i := range []int{1, 2, 4, 5} {
				if !s.nodes[i].process.Dead() {
					s.kill(s.nodes[i])
				}
			}
		}},
		{"starved", "s1", 1500 * ms, func(s *sim, tick int) {
			s.nodes[0].process.Pause()
			if tick%10 == 9 {
				s.nodes[0].process.Resume()
			}
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := inZones(t, 6)
			for i := range buckets {
				s.do(t, s.nodes[0], func(c *session) error { return c.CreateBucket(fmt.Sprint("b", i)) })
			}
			for _, n := range s.nodes {
				n.process.Go(func() { n.coord.Records.Peers.CheckUp(slog.New(slog.DiscardHandler), n.process.Dead) })
			}
			expect := func(want, when string, span time.Duration, tick func(int)) {
				if got := s.whoStepsAside(span, buckets, tick); got != want {
					t.Fatalf("stuck: %s, the servers that step aside are %q", when, got)
				}
			}
			calm := func(int) {}
			expect("", "before the fault", time.Second, calm)
			fault := func(tick int) { test.fault(s, tick) }
			expect(test.aside, "as the fault begins", test.within, fault)
			expect(test.aside, "soon after the fault", 60*ms, fault)
			expect(test.aside, "in the fault", 4*time.Second, fault)
			s.net.Meddle = nil
			s.Run(2 * time.Second) // with no client
			expect("", "after the fault", time.Second, calm)
		})
	}
}

func TestABusyServerPingsOnlyOnceItsQueriesAreSlowOrUnanswered(t *testing.T) {
	for name, fault := range map[string]func(*world.Packet){
		"slow":       func(p *world.Packet) { p.Delay += 25 * ms },
		"unanswered": func(p *world.Packet) { p.Lost = true },
	} {
		t.Run(name, func(t *testing.T) {
			s, pings := scripted(t, 6, time.Hour, "b"), 0
			n := s.nonOwners()[0]
			peers := n.coord.Records.Peers
			n.process.Go(func() { peers.CheckUp(slog.New(slog.DiscardHandler), n.process.Dead) })
			pingsIn := func(span time.Duration, meddle func(*world.Packet)) int {
				pings, s.net.Meddle = 0, func(p *world.Packet) {
					if p.From == n.name && p.Request.Ping != nil && slices.Contains(s.nonOwners(), s.nodeNamed(p.To)) {
						pings++ // a checkup's: the owners are also pinged once they owe an answer
					}
					if p.From == n.name || p.To == n.name {
						meddle(p)
					}
				}
				for range span / (5 * ms) {
					peers.Aside()
					s.on(n, func(c *session) { _ = getOf("b", "absent")(c) })
					s.Run(5 * ms)
				}
				return pings
			}
			pingsIn(time.Second, func(*world.Packet) {})
			if calm := pingsIn(5*time.Second, func(*world.Packet) {}); calm > 0 {
				t.Errorf("pings: %d have told what the queries did", calm)
			}
			if pingsIn(200*ms, fault) == 0 {
				t.Error("pings: there was none in the fault")
			}
		})
	}
}

func TestAServerThatHearsOnlyTheControllerRefusesAfterThreeSeconds(t *testing.T) {
	s := scripted(t, 3, time.Hour, "b")
	s.Run(aWhile)
	s.meddleBetween("s1", "s2 s3", func(p *world.Packet) { p.Lost = true })
	began := s.Elapsed()
	err := s.try(s.nodes[0], putOf("b", "f", 1))
	if took := s.Elapsed() - began; !isRefusal(err) || took < 2800*ms || took > 3200*ms {
		t.Errorf("stuck: the write ends with %v after %v", err, took)
	}
	s.do(t, s.nodes[1], putOf("b", "f", 1))
}

func TestCheckupsAreNoMoreFrequentWhenAllServersAreSlow(t *testing.T) {
	const all, span = "c s1 s2 s3 s4 s5 s6", 10 * time.Second
	s, checkups := inZones(t, 6), 0
	for _, n := range s.nodes {
		stopped := func() bool {
			checkups++
			return n.process.Dead()
		}
		n.process.Go(func() { n.coord.Records.Peers.CheckUp(slog.New(slog.DiscardHandler), stopped) })
	}
	s.whoStepsAside(span, 1, func(int) {})
	calm := checkups
	s.meddleBetween(all, all, func(p *world.Packet) { p.Delay += 100 * ms })
	s.whoStepsAside(time.Second, 1, func(int) {}) // in which they find out
	checkups = 0
	s.whoStepsAside(span, 1, func(int) {})
	if checkups > calm {
		t.Errorf("a slow cluster makes %d checkups, and a calm one %d", checkups, calm)
	}
}
