package sim

import (
	"context"
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// maxRoutes stops splits while most routes still have a key.
const maxRoutes = 4

// operate gives an order. Unless it is hasty, a move waits for the last to complete, so that floors rise too.
func (s *sim) operate() {
	if s.Chance(pAudit) {
		s.auditInStorm()
	}
	// A window is fixed a few seconds ahead, so only a later start leaves time to pre-copy as a plan, or to cancel it.
	in := s.ahead + world.Pick(s.World, 0, 0, s.UpTo(time.Second), s.Between(0, s.length/2))
	switch r := s.route(); {
	case r == nil:
	case s.Chance(s.pSplit) && len(slices.Collect(s.config.Routes())) < maxRoutes:
		split := api.Split{Order: api.Order{In: in}, Bucket: world.Pick(s.World, s.buckets()...)}
		s.order(func(c *admin.Client) (*api.Moved, error) { return c.Split(split) })
	case s.Chance(s.pDrain) && s.drained == nil:
		s.drain(s.victim(), in)
	case s.Chance(s.pDrain):
		s.order(func(c *admin.Client) (*api.Moved, error) {
			return c.Rebalance(api.Rebalance{Order: api.Order{In: in}})
		})
	case len(r.Planned) <= 1 && (r.Floor() == r.Last().Num || r.Last().Periodic || s.Chance(s.pHasty)):
		s.move(in)
	}
}

func (s *sim) move(in time.Duration) {
	m := api.Move{Bucket: world.Pick(s.World, s.buckets()...), Replace: 1 + s.IntN(min(3, s.servers-3))}
	m.In = in
	if s.Chance(0.3) {
		m.Bucket, m.Routes = "", 1+s.IntN(len(s.buckets()))
	}
	if s.Chance(0.5) {
		m.To = world.Pick(s.World, s.nodes...).name
	}
	if s.Chance(s.pLoan) {
		m.For = ms + s.UpTo(5*time.Second)
	}
	s.order(func(c *admin.Client) (*api.Moved, error) { return c.Move(m) })
}

func (s *sim) operator() *admin.Client {
	return admin.NewClient(s.outside, s.net.From(s.outside), s.memberNames())
}

// drain is never undone, so that the server may be destroyed from the moment when it returns.
func (s *sim) drain(n *node, in time.Duration) {
	s.drained = n
	s.outside.Go(func() {
		client := s.operator()
		moved, err := client.Drain(api.Drain{Order: api.Order{In: in}, Server: n.name})
		if err == nil {
			_, err = client.Follow(context.Background(), moved.Plan, time.Hour, nil)
		}
		s.Logf("operator: drain %s: error %v", n.name, err)
		if err != nil {
			return
		}
		s.reach(serverDrained)
		if !s.everyRoute(func(r *config.Route) bool { return !slices.Contains(config.OwnersOf(r.Windows), n.id) }) {
			s.failf(Drained, "the drain of %s has returned\n%s", n.name, s.describeRoutes())
		}
		for g := range s.config.Groups() {
			if g.HasMember(n.id) {
				s.failf(Drained, "the drain of %s has returned, and it is a member of %+v", n.name, *g)
			}
		}
	})
}

// order makes a plan, and sometimes undoes it soon after. The controller may refuse either.
func (s *sim) order(plan func(*admin.Client) (*api.Moved, error)) {
	client := s.operator()
	s.outside.Go(func() {
		moved, err := plan(client)
		s.Logf("operator: plan %+v, error %v", moved, err)
		if err != nil || !s.Chance(s.pUndo) {
			return
		}
		s.during(s.UpTo(3*time.Second), func() {
			s.outside.Go(func() {
				cancelled, err := client.Cancel(moved.Plan)
				s.Logf("operator: cancel %s: %+v, error %v", moved.Plan, cancelled, err)
				switch {
				case err != nil:
				case cancelled.Outcome == api.HandedBack:
					s.reach(handedBack)
				default:
					s.reach(cancelledPlan)
				}
			})
		})
	})
}
