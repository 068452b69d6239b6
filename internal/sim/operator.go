package sim

import (
	"time"

	"baton.example/baton/internal/admin"
	"baton.example/baton/internal/sim/world"
)

// operate orders a move. Unless it is hasty it waits for the last to complete, so that floors rise too.
func (s *sim) operate() {
	r := s.route()
	if r == nil || len(r.Planned) > 1 || r.Floor() < r.Last().Num && !r.Last().Periodic && !s.Chance(s.pHasty) {
		return
	}
	// A window is fixed a few seconds ahead, so only a later start leaves time to pre-copy as a plan, or to cancel it.
	s.move(world.Pick(s.World, 0, 0, s.UpTo(time.Second), s.Between(0, s.length/2)))
}

func (s *sim) move(in time.Duration) {
	m := admin.Move{Bucket: world.Pick(s.World, s.buckets()...), Replace: 1 + s.IntN(min(3, s.servers-3)), In: in}
	if s.Chance(0.3) {
		m.Bucket, m.Routes = "", len(s.buckets())
	}
	if s.Chance(0.5) {
		m.To = world.Pick(s.World, s.nodes...).name
	}
	if s.Chance(s.pLoan) {
		m.For = ms + s.UpTo(5*time.Second)
	}
	client := admin.NewClient(s.outside, s.net.From(s.outside), s.memberNames())
	s.outside.Go(func() {
		moved, err := client.Move(m)
		s.Logf("operator: move %+v: %+v, error %v", m, moved, err)
		if err != nil || !s.Chance(s.pUndo) {
			return
		}
		s.during(s.UpTo(3*time.Second), func() {
			s.outside.Go(func() {
				cancelled, err := client.Cancel(moved.Plan)
				switch s.Logf("operator: cancel %s: %+v, error %v", moved.Plan, cancelled, err); {
				case err != nil:
				case cancelled.Outcome == admin.HandedBack:
					s.reach(handedBack)
				default:
					s.reach(cancelledPlan)
				}
			})
		})
	})
}
