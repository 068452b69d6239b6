package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// clockFault sets some of the cluster's wall clocks wrong.
type clockFault struct {
	name string
	by   time.Duration
	// victims returns the processes whose clocks are wrong.
	victims func(*sim) []*world.Process
}

func (f clockFault) set(s *sim, by time.Duration) {
	for _, p := range f.victims(s) {
		p.Skew = by
	}
	s.Run(5 * time.Second) // the cluster's time follows a majority
}

func forClockFaults(t *testing.T, test func(*testing.T, clockFault)) {
	controller := func(s *sim) []*world.Process { return []*world.Process{s.controller().process} }
	everyone := func(s *sim) []*world.Process {
		all := controller(s)
		for _, n := range s.nodes {
			all = append(all, n.process)
		}
		return all
	}
	for _, by := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		for _, f := range []clockFault{{"controller", by, controller}, {"everyone", by, everyone}} {
			t.Run(fmt.Sprint(f.name, "/", by), func(t *testing.T) { test(t, f) })
		}
	}
}

func (s *sim) asOperator(t *testing.T, order func(*admin.Client) error) {
	t.Helper()
	err := errors.New("stuck")
	s.outside.Do(5*time.Minute, func() { err = order(admin.NewClient(s.outside, s.net.From(s.outside), s.memberNames())) })
	if err = errors.Join(err, s.Err()); err != nil {
		t.Fatal(err)
	}
}

func (s *sim) within(t *testing.T, limit time.Duration, what string, happened func() bool) {
	t.Helper()
	if !s.RunUntil(limit, happened) {
		t.Fatalf("still waiting for %s after %v: %v\n%s", what, limit, s.Err(), describeRoute(s.config.Route(1)))
	}
}

func TestALoanMadeUnderAWrongClockIsHandedBack(t *testing.T) {
	forClockFaults(t, func(t *testing.T, f clockFault) {
		s := scripted(t, 4, time.Hour, "b")
		owners := s.config.Route(1).Last().Owners
		f.set(s, f.by)
		failure := errors.New("no such package")
		s.asOperator(t, func(operator *admin.Client) error {
			restart := func(turn api.Turn) error {
				if owners.Has(turn.ID) {
					return failure
				}
				s.After(0, func() {
					s.kill(s.node(turn.ID))
					s.node(turn.ID).skew = s.node(turn.ID).process.Skew
					s.boot(s.node(turn.ID))
				})
				return nil
			}
			if _, err := operator.Redeploy(t.Context(), admin.Redeploy{Restart: restart, Timeout: time.Minute}); !errors.Is(err, failure) {
				return fmt.Errorf("the redeploy ended with %w", err)
			}
			return nil
		})
		if !s.config.Route(1).Last().Loan {
			t.Fatal("the route is not on loan")
		}
		f.set(s, 0)
		s.asOperator(t, func(operator *admin.Client) error {
			_, err := operator.AbortRedeploy(t.Context())
			return err
		})
		s.within(t, 30*time.Second, "the hand-back to complete", func() bool {
			r := s.config.Route(1)
			return len(r.Windows) == 1 && r.Last().Owners == owners
		})
	})
}

// Renewals raise the floors, and the sweeps go by the floors.
func TestRenewalsAndSweepsGoOnUnderAWrongClockAndAfterIt(t *testing.T) {
	const renewEvery = 10 * time.Second
	forClockFaults(t, func(t *testing.T, f clockFault) {
		s := scripted(t, 3, renewEvery, "b")
		for _, by := range []time.Duration{f.by, 0} {
			f.set(s, by)
			s.Run(renewEvery)
			key := record.Key{Bucket: 1, Name: fmt.Sprint("k", by)}
			s.do(t, s.nodes[0], putOf("b", key.Name, 10))
			s.do(t, s.nodes[0], putOf("b", key.Name, -1))
			began, floor := s.Now(), s.config.Route(1).Floor()
			s.within(t, 6*renewEvery, "the tombstone to go", func() bool {
				return !slices.ContainsFunc(s.nodes, func(n *node) bool {
					e, err := n.store.Get(key, false)
					return err != nil || !e.Record.Ballot.IsZero()
				})
			})
			if took := s.Now().Sub(began); took < s.settings.Grace {
				t.Errorf("the tombstone went after %v, within its grace", took)
			}
			if rose := s.config.Route(1).Floor() - floor; rose > 3 {
				t.Errorf("the floor rose %d times meanwhile", rose)
			}
		}
	})
}

func TestAWrongClockNeitherHastensNorDelaysAReplacement(t *testing.T) {
	forClockFaults(t, func(t *testing.T, f clockFault) {
		const replaceAfter = 20 * time.Second
		s := scriptedWith(t, 4, config.Settings{RenewEvery: time.Hour, ReplaceAfter: replaceAfter, ReplaceRoutes: 1}, "b")
		dead := s.config.Route(1).Last().Owners[0]
		s.kill(s.node(dead))
		s.Run(3 * time.Second)
		f.set(s, f.by)
		f.set(s, 0)
		if r := s.config.Route(1); len(r.Moves()) > 0 || !r.Home().Has(dead) {
			t.Fatal("the server was replaced before replace-after")
		}
		f.set(s, f.by)
		s.within(t, replaceAfter, "the replacement", func() bool { return !s.config.Route(1).Windows[0].Owners.Has(dead) })
	})
}

// A look-back and the trimming of the change log both go by SeqBefore's clock.
func TestTheChangeLogAgesByTheMonotonicClock(t *testing.T) {
	forClockFaults(t, func(t *testing.T, f clockFault) {
		s := scripted(t, 3, time.Hour, "b")
		st := s.nodes[0].store
		for _, by := range []time.Duration{0, f.by, 0} {
			s.do(t, s.nodes[0], putOf("b", "k", 10))
			s.Run(time.Second)
			written := st.Head().Seq
			f.set(s, by)
			s.do(t, s.nodes[0], putOf("b", "k", 10))
			if recent, old := st.SeqBefore(3*time.Second), st.SeqBefore(10*time.Second); recent < written || old >= written || st.Trimmed() > 0 {
				t.Fatalf("a change at %d is 6 s old, but 3 s back is %d, 10 s back is %d, and %d are trimmed", written, recent, old, st.Trimmed())
			}
		}
	})
}

func TestAControllerWithAWrongClockDatesNothingByIt(t *testing.T) {
	s := scripted(t, 4, time.Hour, "b")
	s.Run(2 * time.Second)
	m := s.controller()
	m.skew = eightDays
	s.killMember(m)
	s.Run(100 * ms)
	s.startMember(m)
	s.do(t, s.nodes[0], func(c *session) error { return c.CreateBucket("new") })
	s.asOperator(t, func(operator *admin.Client) error {
		_, err := operator.Move(api.Move{Bucket: "b", Replace: 1, In: time.Minute})
		return err
	})
	dates := map[string]config.Time{
		"the bucket's creation": s.config.BucketNamed("new").Created,
		"the order of the move": s.config.Route(1).Planned[0].Start - config.Time(time.Minute),
	}
	for what, date := range dates {
		if off := date.Std().Sub(s.Now()); off.Abs() > 10*time.Second {
			t.Errorf("%s is %v off", what, off)
		}
	}
}
