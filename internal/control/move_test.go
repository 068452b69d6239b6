package control

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/orders"
	"baton.example/baton/internal/control/routes"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

func TestABoundaryIsOneDelta(t *testing.T) {
	for _, servers := range []int{6, 9} {
		withCluster(t, servers, Options{}, func(c *cluster) {
			c.create(5000)
			before := c.config()
			moved := c.move(api.Move{Routes: 5000, Replace: 3, In: 10 * time.Second})
			time.Sleep(10*time.Second - core.FixAhead - 2*core.Tick)
			equal(c, "version while planned", c.config().Version, before.Version+1)
			time.Sleep(4 * core.Tick)
			for r := range c.config().Routes() {
				equal(c, "fixed at", r.Last().FixedAt, before.Version+2)
				equal(c, "start", r.Last().Start, config.TimeOf(moved.Start))
				equal(c, "owners replaced", replaced(r.Windows[0].Owners, r.Last().Owners), 3)
			}
			c.complete()
			if deltas := c.config().Version - before.Version; deltas > 10 {
				c.Errorf("the boundary took %d deltas", deltas)
			}
		})
	}
}

func TestRepeatsChangeNothing(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		old := c.route().Last().Owners
		c.failAppends(lostWrite, lostReply)
		order := api.Move{Token: 7, Routes: 1}
		moved := c.move(order)
		c.complete()
		c.failAppends(lostReply)
		cancelled := c.cancel(moved)
		equal(c, "outcome", cancelled.Outcome, api.HandedBack)
		c.complete()
		c.failOver()
		equal(c, "the move again", *c.move(order), *moved)
		equal(c, "the cancel again", c.cancel(moved), cancelled)
		c.complete()
		equal(c, "last window", c.route().Last().Num, 3)
		equal(c, "owners", c.route().Last().Owners, old)
	})
}

func TestCancellingAnEarlierPlanLeavesTheLaterOne(t *testing.T) {
	for outcome, in := range map[api.Outcome]time.Duration{api.Unplanned: 20 * time.Second, api.HandedBack: 0} {
		withCluster(t, 9, Options{}, func(c *cluster) {
			c.create(1)
			old := c.route().Last().Owners
			first := c.move(api.Move{From: name(old[0]), In: in})
			c.move(api.Move{From: name(old[1]), In: 30 * time.Second})
			both := core.OwnersAt(c.route(), core.EndOfTime)
			equal(c, "replaced by both", replaced(old, both), 2)
			equal(c, "outcome", c.cancel(first).Outcome, outcome)
			c.complete()
			equal(c, "owners", c.route().Last().Owners, config.Owners{old[0], both[1], old[2]})
		})
	}
}

func TestALoanNeverCompletesAndComesBack(t *testing.T) {
	withCluster(t, 9, Options{}, func(c *cluster) {
		c.create(1)
		c.work(true)
		old := c.route().Last().Owners
		loan := c.move(api.Move{From: name(old[0]), For: time.Hour})
		time.Sleep(5 * time.Second)
		c.boot(old[2], true)
		c.move(api.Move{From: name(old[1])})
		time.Sleep(5 * time.Second)
		r := c.route()
		equal(c, "settled", r.Settled, 4)
		equal(c, "all pulled", r.AllPulled, 1)
		equal(c, "loans", r.Window(2).Loan && r.Window(3).Loan && r.Window(4).Loan, true)

		equal(c, "outcome", c.cancel(loan).Outcome, api.HandedBack)
		c.complete()
		equal(c, "owners", c.route().Last().Owners, config.Owners{old[0], r.Last().Owners[1], old[2]})
	})
}

func TestAPlanWaitsForTwoHealthyOwnersOnBothSides(t *testing.T) {
	for _, side := range []config.Time{0, core.EndOfTime} {
		withCluster(t, 6, Options{}, func(c *cluster) {
			c.create(1)
			c.move(api.Move{Routes: 1, Replace: 3, In: 10 * time.Second})
			owners, moved := core.OwnersAt(c.route(), side), core.OwnersAt(c.route(), core.EndOfTime)
			c.kill(owners[0], owners[1])
			_, err := c.admin.Wait(c.Context(), api.Settled, time.Minute, nil)
			equal(c, "wait failed", err != nil, true)
			equal(c, "last window", c.route().Last().Num, 1)
			c.silence(false, owners[0])
			time.Sleep(time.Second)
			equal(c, "the move is fixed later", len(c.route().Moves()), 0)
			equal(c, "the home later", c.route().Home(), moved)
		})
	}
}

func TestAWindowOpensEvenIfTheClocksNeverReachIt(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		c.move(api.Move{Routes: 1})
		equal(c, "window", c.route().Current(0, 0).Num, 1)
		time.Sleep(routes.OpenAfter)
		equal(c, "window later", c.route().Current(0, 0).Num, 2)
	})
}

func TestBadOrders(t *testing.T) {
	withCluster(t, 4, Options{}, func(c *cluster) {
		c.create(1)
		owner, before := name(c.route().Last().Owners[0]), c.config().Version
		for want, order := range map[string]api.Move{
			"say what to move":       {},
			"the cluster has 1":      {Routes: 2},
			"needs 5 servers":        {Routes: 1, Replace: 2},
			"must be 1, 2 or 3":      {Routes: 1, Replace: 4},
			`no bucket "x"`:          {Bucket: "x"},
			`no server "x"`:          {From: "x"},
			"owns all of those":      {Bucket: "b0", To: owner},
			"within the coming year": {Routes: 1, At: time.Now().Add(-time.Minute)},
		} {
			if _, err := c.admin.Move(order); err == nil || !strings.Contains(err.Error(), want) {
				c.Errorf("%+v: got %v, want %q", order, err, want)
			}
		}
		for plan, want := range map[string]string{"p1": "no plan p1", "one": "not a plan id"} {
			if _, err := c.admin.Cancel(plan); err == nil || !strings.Contains(err.Error(), want) {
				c.Errorf("cancel %s: got %v, want %q", plan, err, want)
			}
		}
		equal(c, "version", c.config().Version, before)
	})
}

func TestPlanHistoryIsBoundedAndKeepsWhatIsPending(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		order := api.Move{Routes: 1, In: time.Hour}
		pending := c.move(order)
		for range orders.MaxPlans {
			c.cancel(c.move(order))
		}
		status, _ := c.admin.Status()
		equal(c, "plans", len(status.Plans), orders.MaxPlans)
		equal(c, "outcome", c.cancel(pending).Outcome, api.Unplanned)
	})
}

func TestRoutesListsEveryWindowWithItsEnd(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(routes.PageSize + 1)
		c.move(api.Move{Bucket: "b0"})
		c.move(api.Move{Bucket: "b0", In: 2 * time.Second})
		c.move(api.Move{Bucket: "b0", In: time.Minute})
		c.route()
		listed, err := c.admin.Routes("")
		equal(c, "error", err, nil)
		equal(c, "listed", len(listed), routes.PageSize+1)
		var states []string
		windows := listed[0].Windows
		for i, w := range windows {
			states = append(states, string(w.State))
			equal(c, "number", int(w.Number), i+1)
			equal(c, "end", i+1 < len(windows) && w.End.Equal(windows[i+1].Start) || w.Renewal && w.End.Sub(w.Start) == time.Hour, true)
		}
		equal(c, "states", strings.Join(states, " "), "complete open fixed planned planned")
	})
}

// Whatever was ordered and whatever failed, every route completes once the faults stop.
func TestChurn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Logf("seed %d", seed)
		withCluster(t, 7, Options{Settings: config.Settings{RenewEvery: 5 * time.Second}, CompactEvery: 20}, func(c *cluster) {
			random := rand.New(rand.NewPCG(seed, 0))
			span := func() time.Duration { return time.Duration(random.IntN(3)*random.IntN(4000)) * time.Millisecond }
			c.create(5)
			for range 100 {
				server := config.ServerID(1 + random.IntN(7))
				// An order may be refused. It must not be drafted into an invalid delta, which fails the test.
				switch random.IntN(10) {
				case 0, 1:
					_, _ = c.admin.Move(api.Move{Routes: 1 + random.IntN(5), Replace: random.IntN(4), In: span(), For: span()})
				case 2:
					_, _ = c.admin.Move(api.Move{From: name(server), To: name(server%7 + 1), In: span(), For: span()})
				case 3:
					_, _ = c.admin.Cancel((c.config().LastPlan - config.PlanID(random.IntN(3))).String())
				case 4:
					c.boot(server, true)
				case 5:
					c.silence(random.IntN(2) == 0, server)
				case 6:
					c.failAppends(appendFault(random.IntN(3)), appendFault(random.IntN(3)))
				case 7:
					c.failOver()
				case 8:
					c.change(wire.BucketChange{Action: wire.CloseBucket, ID: c.route().Span.Bucket})
				case 9:
					c.work(random.IntN(3) > 0)
				}
				time.Sleep(span() / 4)
			}
			c.silence(false, 1, 2, 3, 4, 5, 6, 7)
			c.complete()
			_, err := config.Decode(c.config().Encode())
			equal(c, "decoding the config", err, nil)
		})
	}
}
