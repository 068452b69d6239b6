package control

import (
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/routes"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// must returns a function that fails the test on an error.
func must[T any](value T, err error) func(*cluster) T {
	return func(c *cluster) T {
		c.Helper()
		if err != nil {
			c.Fatal(err)
		}
		return value
	}
}

func (c *cluster) refused(err error, want string) {
	c.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		c.Fatalf("got %v, want an error with %q", err, want)
	}
}

func (c *cluster) follow(m *api.Moved) {
	c.Helper()
	c.work(true)
	must(c.admin.Follow(c.Context(), m.Plan, 2*time.Minute, nil))(c)
}

func (c *cluster) routes() []*config.Route {
	time.Sleep(3 * core.Tick)
	return routes.OfBucket(c.config(), c.config().BucketNamed("b0"))
}

// naming counts the routes that name a server in any window.
func (c *cluster) naming(id config.ServerID) (n int) {
	for r := range c.config().Routes() {
		if r.Names(id) {
			n++
		}
	}
	return n
}

// measure has every owner report that a whole bucket has this load, all of it in inline bodies.
func (c *cluster) measure(bytes int64, ops float64) { c.measureFiles(bytes, bytes, ops) }

// measureFiles has every owner report that a whole bucket has files and records of these sizes, and this traffic.
func (c *cluster) measureFiles(files, records int64, ops float64) {
	cfg := c.config()
	for r := range cfg.Routes() {
		for _, id := range r.Last().Owners {
			share := r.Span.Share()
			loads := []wire.RouteLoad{{Route: r.ID, Bytes: int64(float64(files) * share), Records: int64(float64(records) * share), Ops: ops * share}}
			c.call(&wire.Request{From: wire.Sender{Server: id, Boot: cfg.Server(id).Boot}, Report: &wire.Report{Loads: loads, Usage: c.diskOf(id)}})
		}
	}
}

func TestASplitRunsOnScheduleAndSpreadsItsHalves(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		c.measure(1000, 0)
		split := func(o api.Order) *api.Moved { return must(c.admin.Split(api.Split{Order: o, Bucket: "b0"}))(c) }
		version, dry := c.config().Version, split(api.Order{DryRun: true})
		equal(c, "the dry run", *dry, api.Moved{Kind: config.Split, Splits: 1, Routes: 1, Bytes: 1500, Start: dry.Start})
		equal(c, "the config after a dry run", c.config().Version, version)
		equal(c, "the outcome", c.cancel(split(api.Order{In: time.Second})).Outcome, api.Unplanned)

		plan := split(api.Order{In: time.Minute})
		c.failOver()
		time.Sleep(59 * time.Second)
		equal(c, "routes before the start", len(c.routes()), 1)
		c.follow(plan)
		halves := c.routes()
		equal(c, "owners that differ between the halves", replaced(halves[0].Last().Owners, halves[1].Last().Owners), 3)

		plan = split(api.Order{})
		c.follow(plan)
		equal(c, "routes", len(c.routes()), 4)
		_, err := c.admin.Cancel(plan.Plan)
		c.refused(err, "cannot be merged")
	})
}

func TestCancelAndLoansFollowARouteThroughASplit(t *testing.T) {
	for what, move := range map[string]api.Move{
		"planned": {Bucket: "b0", In: time.Hour}, "fixed": {Bucket: "b0"}, "lent": {Bucket: "b0", For: time.Hour},
	} {
		withCluster(t, 4, Options{}, func(c *cluster) {
			c.create(1)
			c.work(true)
			owners, moved := c.route().Last().Owners, c.move(move)
			time.Sleep(5 * time.Second)
			split := must(c.admin.Split(api.Split{Bucket: "b0"}))(c)
			time.Sleep(time.Second)
			if split.Routes > 0 {
				c.cancel(split)
			}
			time.Sleep(5 * time.Second)
			undone := c.cancel(moved)
			equal(c, what+": halves undone", undone.Unplanned+undone.HandedBack, 2)
			c.complete()
			for _, half := range c.routes() {
				equal(c, what+": owners", half.Last().Owners, owners)
			}
		})
	}
}

func TestOutgrownRoutesSplitWithinBounds(t *testing.T) {
	for _, test := range []struct {
		bytes        int64
		ops          float64
		seconds      int
		routes, held int
	}{{1000, 100, 60, 1, 3}, {3500, 0, 60, 4, 6}, {0, 150, 4, 1, 3}, {0, 150, 60, 2, 6}, {0, 1e9, 200, 8, 6}} {
		settings := config.DefaultSettings()
		settings.SplitBytes, settings.SplitOps = 1000, 100
		withCluster(t, 6, Options{Settings: settings}, func(c *cluster) {
			c.create(1)
			c.work(true)
			for range test.seconds {
				c.measure(test.bytes, test.ops)
				time.Sleep(time.Second)
			}
			held := map[config.ServerID]bool{}
			for _, r := range c.routes() {
				for _, id := range r.Last().Owners {
					held[id] = true
				}
			}
			if len(c.routes()) != test.routes || len(held) != test.held {
				c.Errorf("%+v: %d routes on %d servers", test, len(c.routes()), len(held))
			}
		})
	}
}

func TestARouteSplitsByWhatItsOwnersCanCarry(t *testing.T) {
	for _, test := range []struct {
		servers         int
		ops, capacity   float64
		seconds, routes int
	}{
		{24, 2000, 50_000, 60, 1}, // large servers
		{24, 2000, 4000, 60, 4},
		{24, 2000, 4000, 4, 1}, // a burst
		{24, 2000, 3000, 2, 4},
		{24, 2000, 2100, 19, 8}, // one pause for all three halvings
		{24, 150, 160, 60, 1},   // something else keeps them busy
		{3, 2000, 2100, 60, 1},
	} {
		withCluster(t, test.servers, Options{}, func(c *cluster) {
			c.create(1)
			c.work(true)
			for range test.seconds {
				cfg := c.config()
				for r := range cfg.Routes() {
					ops := test.ops * r.Span.Share()
					loads := []wire.RouteLoad{{Route: r.ID, Ops: ops, Strain: float32(ops / test.capacity)}}
					id := r.Last().Owners[0]
					c.call(&wire.Request{From: wire.Sender{Server: id, Boot: cfg.Server(id).Boot}, Report: &wire.Report{Loads: loads}})
				}
				time.Sleep(time.Second)
			}
			if len(c.routes()) != test.routes {
				c.Errorf("%+v: %d routes", test, len(c.routes()))
			}
		})
	}
}

// largestShare returns the most that one server has of the routes' last windows, in which a lender counts for its stand-in.
func largestShare(c *cluster) (largest float64) {
	shares := map[config.ServerID]float64{}
	for _, part := range c.routes() {
		owners := part.Last().Owners
		if part.Last().Loan {
			owners = part.Home()
		}
		for _, owner := range owners {
			shares[owner] += part.Span.Share()
			largest = max(largest, shares[owner])
		}
	}
	return largest
}

// The reading calls for eighths, and no window completes.
func TestARouteThatSwampsItsOwnersSwampsNoOthersAsItSpreads(t *testing.T) {
	withCluster(t, 24, Options{}, func(c *cluster) {
		c.create(1)
		r := c.routes()[0]
		id := r.Last().Owners[0]
		loads := []wire.RouteLoad{{Route: r.ID, Ops: 2000, Strain: 1}}
		c.call(&wire.Request{From: wire.Sender{Server: id, Boot: c.config().Server(id).Boot}, Report: &wire.Report{Loads: loads}})
		time.Sleep(4 * time.Second)
		equal(c, "the largest share of any server after the first step", largestShare(c), 0.125)
	})
}

func TestARouteThatSwampsItsOwnersMovesThoughTheySeemDown(t *testing.T) {
	withCluster(t, 12, Options{}, func(c *cluster) {
		c.create(1)
		r := c.routes()[0]
		for _, id := range r.Last().Owners {
			c.kill(id)
		}
		id := r.Last().Owners[0]
		loads := []wire.RouteLoad{{Route: r.ID, Ops: 1000, Strain: 0.9}}
		c.call(&wire.Request{From: wire.Sender{Server: id, Boot: c.config().Server(id).Boot}, Report: &wire.Report{Loads: loads}})
		time.Sleep(3 * time.Second)
		equal(c, "the largest share of any server, which is the even one", largestShare(c), 0.25)
	})
}

func TestADrainedServerTakesNothingUntilAnOperatorSaysSo(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(40)
		// Both of these would give s1 routes after the drain.
		c.move(api.Move{From: "s4", To: "s1", In: time.Hour})
		c.move(api.Move{From: "s1", For: time.Hour})
		plan := must(c.admin.Drain(api.Drain{Server: "s1", Order: api.Order{In: 10 * time.Second}}))(c)
		c.follow(plan)
		equal(c, "routes that name s1", c.naming(1), 0)
		_, err := c.admin.Move(api.Move{Routes: 1, To: "s1"})
		c.refused(err, "is drained")
		c.boot(1, true)
		c.change(wire.BucketChange{Name: "late"})
		equal(c, "routes that name s1 after a restart", c.naming(1), 0)
		equal(c, "drained before it has said what it holds", must(c.admin.Status())(c).Servers[0].Drained, false)
		time.Sleep(2 * reportEvery)
		equal(c, "drained", must(c.admin.Status())(c).Servers[0].Drained, true)

		c.kill(1)
		equal(c, "the first server in status", must(c.admin.Status())(c).Servers[0].Name, "s2")
		_, err = c.admin.Cancel(plan.Plan)
		c.refused(err, "now down")
		c.boot(1, false)
		c.change(wire.BucketChange{Name: "later"})
		quiesce()
		equal(c, "routes and groups of s1 with an empty disk", c.naming(1)+c.memberships(1), 0)
		equal(c, "the error of the undo", c.admin.Undrain("s1"), nil)
		c.change(wire.BucketChange{Name: "last"})
		equal(c, "routes that name it then", c.naming(1), 1)
	})
}

func TestDrainDryRunCancelAndRefusal(t *testing.T) {
	withCluster(t, 4, Options{}, func(c *cluster) {
		c.create(10)
		c.measure(100, 0)
		drain := func(server string, o api.Order) (*api.Moved, error) {
			return c.admin.Drain(api.Drain{Server: server, Order: o})
		}
		dry := must(drain("s1", api.Order{DryRun: true}))(c)
		equal(c, "routes and bytes", [2]int{dry.Routes, int(dry.Bytes)}, [2]int{5, 500})
		equal(c, "leaves, after a dry run", c.config().Server(1).Leaves, 0)

		plan := must(drain("s1", api.Order{In: time.Minute}))(c)
		_, err := drain("s2", api.Order{})
		c.refused(err, "needs three")
		c.refused(c.admin.Undrain("s1"), "cancel that")
		c.cancel(plan)
		_, err = c.admin.Follow(c.Context(), plan.Plan, time.Hour, nil)
		c.refused(err, "was cancelled")
		c.work(true)
		time.Sleep(2 * time.Minute)
		equal(c, "routes that name s1", c.naming(1), 5)

		c.follow(must(drain("s1", api.Order{}))(c))
		must(0, c.admin.Undrain("s1"))(c)
		c.follow(must(c.admin.Rebalance(api.Rebalance{}))(c))
		equal(c, "routes that name s1 after a rebalance", c.naming(1), 5)
	})
}

func TestFrequentMovesDoNotStarveTheFloor(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		// The owners pull at once, and would need two minutes to finish.
		for range 2 * routes.MaxChain {
			_, err := c.admin.Move(api.Move{Bucket: "b0"})
			r := c.route()
			if err == nil {
				for _, id := range r.Last().Owners {
					c.report(id, wire.RouteProgress{Route: r.ID, Pulled: r.Last().Num})
				}
			}
			time.Sleep(time.Second)
		}
		equal(c, "windows", len(c.route().Windows), routes.MaxChain+1)
		if s := must(c.admin.Status())(c); s.FloorAge < 2*routes.MaxChain*time.Second || s.FloorBucket != "b0" {
			c.Errorf("the floor is %v old, in %q", s.FloorAge, s.FloorBucket)
		}
		c.complete()
	})
}

func TestCancellingOneOfTwoDrainsLeavesTheOther(t *testing.T) {
	t.Parallel()
	drain := func(c *cluster, in time.Duration) *api.Moved {
		return must(c.admin.Drain(api.Drain{Server: "s1", Order: api.Order{In: in}}))(c)
	}
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(10)
		superseded := drain(c, time.Hour)
		c.follow(drain(c, 0)) // s1 may now be destroyed
		c.cancel(superseded)
		c.change(wire.BucketChange{Name: "late"})
		equal(c, "routes that name s1", c.naming(1), 0)
	})
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(10)
		before, first, repeat := c.naming(1), drain(c, 0), drain(c, 0)
		c.follow(repeat)
		_, err := c.admin.Cancel(first.Plan)
		c.refused(err, "cancel that first")
		c.cancel(repeat)
		equal(c, "routes handed back", c.cancel(first).HandedBack, before)
	})
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(10)
		before, scheduled := c.naming(1), drain(c, time.Hour)
		c.cancel(drain(c, time.Minute))
		c.work(true)
		time.Sleep(59 * time.Minute)
		equal(c, "routes that name s1 before the scheduled drain", c.naming(1), before)
		c.follow(scheduled)
	})
}

// The plan is overdue, and meanwhile a restart gives the route a floor that starts after the plan should have.
func TestALatePlanIsNotCompleteOnceItIsFixed(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		c.work(true)
		plan := c.move(api.Move{Bucket: "b0", Replace: 3, In: 10 * time.Second})
		old, next := c.route().Last().Owners, core.OwnersAt(c.route(), core.EndOfTime)
		c.kill(next[0], next[1])
		time.Sleep(20 * time.Second)
		c.boot(old[0], true)
		time.Sleep(5 * time.Second)
		equal(c, "the floor", c.route().Floor(), 2)

		c.work(false)
		c.silence(false, next[0], next[1])
		_, err := c.admin.Follow(c.Context(), plan.Plan, time.Minute, nil)
		c.refused(err, "with 1 routes and")
		c.follow(plan)
	})
}

// No window completes during a loan, so the route would name the server until the loan's end.
func TestADrainEndsALoanThatInvolvesItsServer(t *testing.T) {
	for _, party := range []string{"lender", "borrower", "bystander"} {
		t.Run(party, func(t *testing.T) {
			withCluster(t, 9, Options{}, func(c *cluster) {
				c.create(1)
				c.work(true)
				old := c.route().Last().Owners
				c.move(api.Move{From: name(old[0]), For: time.Hour})
				time.Sleep(5 * time.Second)
				id := map[string]config.ServerID{"lender": old[0], "borrower": c.route().Last().Owners[0], "bystander": old[1]}[party]
				c.follow(must(c.admin.Drain(api.Drain{Server: name(id), Order: api.Order{In: 5 * time.Second}}))(c))
				equal(c, "routes that name it", c.naming(id), 0)
			})
		})
	}
}
