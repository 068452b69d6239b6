package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/redeploy"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// fleet is a cluster whose servers also answer Cover, and can be restarted by a redeploy.
type fleet struct {
	*cluster
	operator *admin.Client

	lock     sync.Mutex
	lacking  config.ServerID // it lacks some inline body of every route
	restarts map[config.ServerID]int
	stopped  map[config.ServerID]bool
	atOnce   int
}

func newFleet(c *cluster) *fleet {
	f := &fleet{cluster: c, restarts: map[config.ServerID]int{}, stopped: map[config.ServerID]bool{}}
	f.operator = admin.NewClient(c.rt, f, []string{"0", "1"})
	return f
}

func withFleet(t *testing.T, servers, buckets int, test func(*fleet)) {
	withCluster(t, servers, Options{}, func(c *cluster) {
		f := newFleet(c)
		c.create(buckets)
		c.work(true)
		test(f)
	})
}

// Send implements wire.Network. As on real servers, only those that are no borrowers have the old bytes.
func (f *fleet) Send(address string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	if req.Cover == nil {
		f.cluster.Send(address, req, timeout, done)
		return
	}
	f.lock.Lock()
	defer f.lock.Unlock()
	reply := &wire.CoverReply{}
	for _, u := range req.Cover.Routes {
		coverage, r := wire.Fenced, f.config().Route(u.Route)
		switch {
		case r == nil || !keeps(r, u.Window, req.To):
		case req.To == f.lacking:
			coverage = wire.HasRecords
		default:
			coverage = wire.HasBytes
		}
		reply.Routes = append(reply.Routes, coverage)
	}
	done(&wire.Reply{Cover: reply}, nil)
}

// keeps reports whether a server owns window n, and is not its only borrower.
func keeps(r *config.Route, n record.WindowNum, id config.ServerID) bool {
	w := r.Window(n)
	return w != nil && w.Owners.Has(id) && (!w.Loan || len(w.Owners.Without(r.Home())) > 1 || keeps(r, n-1, id))
}

func (f *fleet) set(change func()) {
	f.lock.Lock()
	defer f.lock.Unlock()
	change()
}

// stop takes a server down, and fails the test if that was not safe.
func (f *fleet) stop(id config.ServerID) {
	f.lock.Lock()
	defer f.lock.Unlock()
	f.restarts[id]++
	f.stopped[id] = true
	f.atOnce = max(f.atOnce, len(f.stopped))
	f.silence(true, id)
	f.checkUnused(id)
	f.checkSpared(id)
}

func (f *fleet) checkUnused(id config.ServerID) {
	for r := range f.config().Routes() {
		if slices.Contains(config.OwnersOf(r.Consulted(r.Last().Num)), id) {
			f.Errorf("requests consult s%d, which is stopped: %+v", id, r)
		}
	}
}

func (f *fleet) startAgain(id config.ServerID) {
	f.checkUnused(id)
	f.set(func() { delete(f.stopped, id) })
	f.boot(id, true)
}

func (f *fleet) restart(t api.Turn) error {
	f.stop(t.ID)
	time.Sleep(2 * core.Silence)
	f.startAgain(t.ID)
	return nil
}

func (f *fleet) redeploy(ctx context.Context, restart func(api.Turn) error) (*admin.Redeployed, error) {
	return f.operator.Redeploy(ctx, admin.Redeploy{Restart: restart, Timeout: 30 * time.Second, Operator: "the test"})
}

func (f *fleet) finish() *admin.Redeployed {
	f.Helper()
	done, err := f.redeploy(f.Context(), f.restart)
	if err != nil {
		f.Fatal(err)
	}
	return done
}

func (f *fleet) fails(restart func(api.Turn) error, with string) {
	f.Helper()
	if _, err := f.redeploy(f.Context(), restart); err == nil || !strings.Contains(err.Error(), with) {
		f.Fatalf("got %v, want an error with %q", err, with)
	}
}

func (f *fleet) owners() map[config.RouteID]config.Owners {
	owners := map[config.RouteID]config.Owners{}
	for r := range f.config().Routes() {
		owners[r.ID] = r.Last().Owners
	}
	return owners
}

func (f *fleet) loans() (n int) {
	for r := range f.config().Routes() {
		if r.Last().Loan {
			n++
		}
	}
	return n
}

func (f *fleet) expectRestarts(but map[config.ServerID]int) {
	f.Helper()
	for s := range f.config().Servers() {
		want, ok := but[s.ID]
		if !ok {
			want = 1
		}
		equal(f.cluster, "restarts of "+s.Name, f.restarts[s.ID], want)
	}
}

func TestARedeployRestartsEachServerOnceAndReturnsEveryRoute(t *testing.T) {
	for servers, batch := range map[int]int{4: 1, 6: 1, 60: 6} {
		withFleet(t, servers, 200, func(f *fleet) {
			before := f.owners()
			equal(f.cluster, "restarted", len(f.finish().Restarted), servers)
			f.expectRestarts(nil)
			equal(f.cluster, "the largest batch", f.atOnce, batch)
			equal(f.cluster, "the owners are as before", maps.Equal(f.owners(), before), true)
			f.complete()
		})
	}
}

func TestNoServerStopsUntilTwoOthersHoldItsInlineBodies(t *testing.T) {
	withFleet(t, 4, 40, func(f *fleet) {
		f.lacking = 2
		f.fails(f.restart, "waiting for two other servers to hold all that s1 has")
		equal(f.cluster, "restarts", len(f.restarts), 0)
		f.set(func() { f.lacking = 0 })
		f.finish()
		f.expectRestarts(nil)
	})
}

func TestARedeployWaitsForAServerThatHasNoStandInsWithNothingOnLoan(t *testing.T) {
	withCluster(t, 6, standingInAfter(time.Hour), func(c *cluster) {
		f := newFleet(c)
		c.create(40)
		c.work(true)
		f.lacking = 2
		time.AfterFunc(time.Second, func() { f.kill(5) }) // while the routes of s1 are out
		f.fails(f.restart, "waiting for s5, which is down")
		equal(f.cluster, "restarts", len(f.restarts), 0)
		equal(f.cluster, "loans", f.loans(), 0)
		f.set(func() { f.lacking = 0 })
		f.boot(5, true)
		f.finish()
		f.expectRestarts(nil)
	})
}

func TestAFailedRestartKeepsItsLoansUntilItIsRepeatedOrAbandoned(t *testing.T) {
	for _, next := range []string{"resume", "abort", "abandon"} {
		withFleet(t, 6, 40, func(f *fleet) {
			f.fails(func(t api.Turn) error {
				if t.ID != 2 {
					return f.restart(t)
				}
				f.stop(t.ID)
				return errors.New("no such package")
			}, "restarting s2: no such package")
			time.Sleep(core.AbandonedAfter)
			f.checkUnused(2)
			switch next {
			case "resume":
				equal(f.cluster, "resumed", f.finish().Resumed, true)
				f.expectRestarts(map[config.ServerID]int{2: 2})
			case "abort":
				aborted, err := f.operator.AbortRedeploy(f.Context())
				if err != nil || len(aborted.Restarted) != 1 {
					f.Fatal(aborted, err)
				}
			default:
				time.Sleep(f.config().Settings.ReplaceAfter - core.AbandonedAfter)
			}
			if next != "resume" {
				time.Sleep(time.Second)
				f.checkUnused(2) // it is still down, and so keeps its stand-ins
				f.startAgain(2)
			}
			time.Sleep(core.FirstHoldDown + time.Second)
			equal(f.cluster, "loans", f.loans(), 0)
		})
	}
}

// The driver ends after each number of steps in turn, and the controller changes with it.
func TestARedeployResumesFromAnyStep(t *testing.T) {
	t.Parallel()
	for steps, ended := 1, false; !ended && !t.Failed(); steps++ {
		withFleet(t, 4, 8, func(f *fleet) {
			var running sync.WaitGroup
			restart := func(t api.Turn) error {
				running.Go(func() {
					f.stop(t.ID)
					time.Sleep(5 * core.Tick)
					f.startAgain(t.ID)
				})
				return nil
			}
			ctx, interrupt := context.WithCancel(f.Context())
			defer interrupt()
			left := steps
			_, err := f.operator.Redeploy(ctx, admin.Redeploy{Restart: restart, Timeout: time.Minute, Progress: func(*api.RedeployState) {
				left--
				if left == 0 {
					interrupt()
				}
			}})
			ended = err == nil
			if ended {
				return
			} else if !errors.Is(err, context.Canceled) {
				f.Fatalf("after %d steps: %v", steps, err)
			}
			f.failOver()
			f.failAppends(lostReply, lostWrite, lostReply)
			f.finish()
			running.Wait()
			f.expectRestarts(nil)
		})
	}
}

func TestASecondRedeployIsRefused(t *testing.T) {
	withFleet(t, 4, 8, func(f *fleet) {
		_, err := f.redeploy(f.Context(), func(t api.Turn) error {
			if t.ID == 3 {
				f.failOver()
			}
			time.Sleep(2 * redeploy.DriverGone)
			_, errSecond := f.redeploy(f.Context(), f.restart)
			_, errAbort := f.operator.AbortRedeploy(f.Context())
			for _, err := range []error{errSecond, errAbort} {
				if err == nil || err.Error() != "another redeploy is running (the test)" {
					f.Errorf("got %v", err)
				}
			}
			return f.restart(t)
		})
		equal(f.cluster, "the first redeploy's error", err, nil)
		f.expectRestarts(nil)
	})
}

func TestADriverThatWasReplacedDoesNotStartAnother(t *testing.T) {
	withFleet(t, 4, 8, func(f *fleet) {
		var paused sync.Once
		_, err := f.operator.Redeploy(f.Context(), admin.Redeploy{Restart: f.restart, Timeout: time.Hour, Progress: func(*api.RedeployState) {
			paused.Do(func() { f.finish() })
		}})
		if err == nil || !strings.Contains(err.Error(), "another redeploy has taken over") {
			f.Fatal(err)
		}
		f.expectRestarts(nil)
	})
}

func TestOrdersDuringALoanKeepTheirEffectAndSpareTheStoppedServer(t *testing.T) {
	withFleet(t, 6, 12, func(f *fleet) {
		_, err := f.redeploy(f.Context(), func(t api.Turn) (err error) {
			if t.ID != 1 {
				return f.restart(t)
			}
			f.set(func() { f.restarts[1]++ })
			for i := range 12 { // s1 still reports, and must get none of these
				f.change(wire.BucketChange{Name: fmt.Sprint("new", i)})
			}
			_, errSplit := f.admin.Split(api.Split{Bucket: f.bucketLentBy(1)})
			_, errFrom := f.admin.Move(api.Move{From: "s1"})
			_, errTo := f.admin.Move(api.Move{Routes: 2, To: "s1", In: time.Second})
			time.Sleep(10 * time.Second)
			f.startAgain(1)
			return errors.Join(errSplit, errFrom, errTo)
		})
		equal(f.cluster, "the redeploy's error", err, nil)
		f.complete()
		f.expectRestarts(nil)
		owned := 0
		for _, owners := range f.owners() {
			if owners.Has(1) {
				owned++
			}
		}
		equal(f.cluster, "routes", len(f.owners()), 25)
		equal(f.cluster, "routes of s1", owned, 2)
	})
}

func (f *fleet) bucketLentBy(id config.ServerID) string {
	cfg := f.config()
	for r := range cfg.Routes() {
		if r.Last().Loan && r.Planned[0].Owners.Has(id) {
			return cfg.Bucket(r.Span.Bucket).Name
		}
	}
	return ""
}

func TestARedeployWaitsForAnOperatorsLoan(t *testing.T) {
	withFleet(t, 4, 8, func(f *fleet) {
		loan := f.move(api.Move{Routes: 8, For: 20 * time.Second})
		time.Sleep(time.Second)
		_, err := f.redeploy(f.Context(), func(t api.Turn) error {
			if time.Now().Before(loan.End.Add(-core.FixAhead)) {
				f.Errorf("%s was stopped during the loan", t.Name)
			}
			return f.restart(t)
		})
		equal(f.cluster, "the redeploy's error", err, nil)
	})
}

func TestThreeServersCannotBeRedeployed(t *testing.T) {
	withFleet(t, 3, 1, func(f *fleet) { f.fails(f.restart, "needs 4 servers, and the cluster has 3") })
}
