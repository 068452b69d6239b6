package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// twoInEachZone has files on every server.
func twoInEachZone(t *testing.T) *sim {
	s := inZones(t, 6)
	for i := range 8 {
		s.do(t, s.nodes[0], func(c *session) error { return c.CreateBucket(fmt.Sprint("b", i)) })
		s.do(t, s.nodes[0], putOf(fmt.Sprint("b", i), "k", 20<<10))
	}
	s.Run(10 * time.Second)
	return s
}

func (s *sim) twinOf(n *node) *node { return s.node((n.id+2)%6 + 1) }

func TestAnOrderWaitsForTheServerThatARedeployRestarts(t *testing.T) {
	for name, order := range map[string]func(*admin.Client, string) (*api.Moved, error){
		"move":  func(c *admin.Client, from string) (*api.Moved, error) { return c.Move(api.Move{From: from}) },
		"drain": func(c *admin.Client, from string) (*api.Moved, error) { return c.Drain(api.Drain{Server: from}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := twoInEachZone(t)
			r := &redeployer{sim: s, began: s.config.Version, holdFrom: 1, batch: 1}
			r.start()
			s.awaitOrFail(t, "the first stop", func() bool { return r.stops > 0 })
			var twin *node
			for _, turn := range s.config.Redeploy.Turns {
				if turn.Stage == config.Stopping {
					twin = s.twinOf(s.node(turn.Server))
				}
			}
			s.commandAndRun(t, 0, func(c *admin.Client) error {
				_, err := order(c, twin.name)
				return err
			})
			release := s.Elapsed() + 20*time.Second
			s.RunUntil(redeployLimit, func() bool {
				if s.Elapsed() > release {
					r.holdFrom = 0
				}
				return r.done || s.spansZones() != nil
			})
			if err := s.spansZones(); err != nil {
				t.Fatalf("%v: %v", Crowded, err)
			}
			r.finish()
			succeeds(t, s.waitUntil(api.Complete, time.Minute))
			if !s.everyRoute(func(r *config.Route) bool { return !r.Home().Has(twin.id) }) {
				t.Errorf("%s still owns routes\n%s", twin.name, s.describeRoutes())
			}
		})
	}
}

func TestWhatADrainCrowdedMovesApartOnceTheZoneIsBack(t *testing.T) {
	s := twoInEachZone(t)
	down := s.nodes[0]
	s.kill(down)
	s.Run(5 * time.Second)
	s.commandAndRun(t, 20*time.Second, func(c *admin.Client) error {
		_, err := c.Drain(api.Drain{Server: s.twinOf(down).name})
		return err
	})
	if s.spansZones() == nil {
		t.Fatal("the script has crowded nothing")
	}
	s.boot(down)
	waited := s.waitUntil(api.Complete, time.Minute)
	if err := s.spansZones(); err != nil || waited != nil {
		t.Fatalf("%v: the wait ends with %v, and %v", Crowded, waited, err)
	}
}

// Without the batch and the drained server, only two are left for new files.
func TestABatchShrinksIfADrainLeavesTooFewBesideIt(t *testing.T) {
	s := inZones(t, 5)
	s.Run(10 * time.Second)
	r := &redeployer{sim: s, began: s.config.Version, batch: 2}
	r.start()
	s.awaitOrFail(t, "the first batch", func() bool { return len(s.config.Excused()) == 2 })
	other := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return !slices.Contains(s.config.Excused(), n.id) })]
	s.commandAndRun(t, 0, func(c *admin.Client) error {
		_, err := c.Drain(api.Drain{Server: other.name})
		return err
	})
	r.finish()
	succeeds(t, s.Err())
}
