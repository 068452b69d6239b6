package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// Every server counts a call each half second, and some show the totals at the same instant. Meanwhile requests arrive
// twice, servers crash, and the route moves and is renewed. Only the counts of a crashed server's last round may be missing.
func TestMetersNeverFall(t *testing.T) {
	s := scripted(t, 6, 20*time.Second, "b")
	s.net.Meddle = func(p *world.Packet) {
		if p.Request.Meter != nil && s.Chance(0.2) {
			p.Repeat = s.UpTo(10 * time.Second)
		}
	}
	var served, shown int64
	show := func(n *node) {
		n.process.Go(func() {
			before := shown
			reply := n.server.Handle(&wire.Request{Meter: &wire.Meter{Show: []string{"b"}}})
			if reply.Meter == nil || len(reply.Meter.Shown) == 0 {
				return
			}
			if calls := reply.Meter.Shown[0].Totals.Calls; calls < before || calls > served {
				t.Errorf("the meter shows %d calls, after %d, and %d were served", calls, before, served)
			}
			shown = max(shown, reply.Meter.Shown[0].Totals.Calls)
		})
	}
	serve := func(span time.Duration, showing float64) {
		for range span / (500 * ms) {
			for _, n := range s.nodes {
				if n.coord != nil {
					served++
					n.server.Meters().Count(wire.Attempt{Bucket: 1, Served: record.Totals{Calls: 1}}, "")
					if s.Chance(showing) {
						show(n)
					}
				}
			}
			s.Run(500 * ms)
		}
	}
	serve(20*time.Second, 0.7)
	const crashes = 4
	for round := range crashes {
		s.commandAndRun(t, 0, func(c *admin.Client) error {
			_, err := c.Move(api.Move{Bucket: "b", Replace: 3, In: time.Second})
			return err
		})
		serve(30*time.Second, 0.3*float64(round%2))
		victim := s.nodes[round]
		s.cutPower(victim)
		serve(2*time.Second, 0.3)
		s.boot(victim)
		serve(20*time.Second, 0.3)
	}
	serve(20*time.Second, 0)
	s.Run(2 * time.Minute)      // a tombstone would now be forgotten
	for _, n := range s.nodes { // one at a time, so that only the record has their counts
		s.kill(n)
		s.boot(n)
		s.Run(15 * time.Second)
	}
	show(s.nodes[0])
	s.Run(aWhile)
	// A crash loses what its server had not handed on, or had not stored: two rounds of ten calls at most.
	if shown < served-crashes*20 {
		t.Errorf("the meter shows only %d of %d calls", shown, served)
	}
}
