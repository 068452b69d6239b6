package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
)

const eightDays = 192 * time.Hour

// watchClusterTime runs the world, and fails the test if the running servers' times ever
// drift apart, are further from the true time than the right clocks are, or jump.
func (s *sim) watchClusterTime(t *testing.T, during string, span, skew time.Duration) {
	t.Helper()
	const apart = 10 * ms // a paused server misses the steering, of 1 ms a second
	var before time.Duration
	for step := range span / (10 * ms) {
		var offsets []time.Duration
		for _, n := range s.nodes {
			if n.serving() {
				offsets = append(offsets, n.coord.Records.Peers.ClusterTime().Sub(s.Now()))
			}
		}
		least, most := slices.Min(offsets), slices.Max(offsets)
		if most-least > apart || max(-least, most) > skew/2+apart || step > 0 && (least-before).Abs() > apart {
			t.Fatalf("%s: the servers' times are off by %v, and a moment ago by %v", during, offsets, before)
		}
		before = least
		s.Run(10 * ms)
	}
}

func TestOneWrongClockDoesNotMoveTheClusterTime(t *testing.T) {
	const skew = 2 * time.Second
	for _, servers := range []int{3, 4, 9} {
		for _, by := range []time.Duration{eightDays, -eightDays} {
			t.Run(fmt.Sprint(servers, "/", by), func(t *testing.T) {
				s := scripted(t, servers, time.Hour, "b")
				for i, n := range s.nodes {
					n.skew = skew*time.Duration(i)/time.Duration(servers-1) - skew/2
					n.process.Skew = n.skew
				}
				watch := func(during string) {
					t.Helper()
					s.watchClusterTime(t, during, 5*time.Second, skew)
				}
				wrong, other, m := s.nodes[1], s.nodes[0], s.controller()
				s.Run(2 * time.Second)
				watch("skew")

				wrong.skew, wrong.process.Skew = by, by
				watch("a jump")
				s.kill(wrong)
				s.boot(wrong)
				watch("a boot")
				s.kill(other)
				watch("another server's death")
				s.boot(other)
				for _, p := range []*world.Process{wrong.process, m.process} {
					p.Pause()
					watch("a pause of " + p.Name)
					p.Resume()
					watch("the end of a pause of " + p.Name)
				}

				s.killMember(m)
				watch("an outage of the control plane")
				s.kill(wrong)
				s.boot(wrong)
				m.skew = by // as if they shared a machine
				s.startMember(m)
				watch("a boot under a new controller whose clock is wrong too")
				if !wrong.serving() {
					t.Fatal("the server has not booted")
				}
			})
		}
	}
}

func TestTheClusterTimeFollowsTheMedianClock(t *testing.T) {
	s := scripted(t, 3, time.Hour)
	s.Run(2 * time.Second)
	for _, step := range []struct{ by, takes time.Duration }{{30 * ms, time.Minute}, {-30 * ms, 90 * time.Second}, {eightDays, 5 * time.Second}, {0, 5 * time.Second}} {
		s.nodes[0].process.Skew, s.nodes[1].process.Skew, s.nodes[2].process.Skew = step.by, step.by-time.Second, step.by+time.Second
		s.Run(step.takes)
		for _, n := range s.nodes {
			if off := n.coord.Records.Peers.ClusterTime().Sub(s.Now()); (off - step.by).Abs() > 5*ms {
				t.Fatalf("the median clock is off by %v, and the time of %s by %v", step.by, n.name, off)
			}
		}
	}
}

// A machine that was suspended has lost time on its monotonic clock too.
func TestServersKeepEachOthersTimeWithoutTheControlPlane(t *testing.T) {
	s := scripted(t, 9, time.Hour)
	s.Run(2 * time.Second)
	s.killMember(s.controller())
	s.nodes[4].process.LoseTime(time.Minute)
	s.Run(2 * time.Second)
	s.watchClusterTime(t, "an outage", 5*time.Second, 100*ms)
}
