package test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/proto/api"
)

// A server misses three boundaries and their floor rises, during which the others forget the tombstones of files that
// it still holds. Then it is given every route, and one of its fellow owners dies so that its answers decide.
func TestAServerMissesSeveralBoundariesAndFloors(t *testing.T) {
	t.Parallel()
	for _, f := range []fault{killed, paused} {
		t.Run(string(f), func(t *testing.T) {
			share(t)
			c := startCluster(t, forgetful())
			l := c.startBothLoads()
			victim := c.owners(l.hot)[0]
			const bucket = "deleted-meanwhile"
			u := c.user(c.serversBut(victim)[0])
			must(t, u.createBucket(bucket))
			if !slices.Contains(c.owners(bucket), victim) {
				c.move(api.Move{Bucket: bucket, To: victim, In: time.Second})
			}
			must(t, u.put(bucket, "doomed", content(1, 100_000)))
			c.awaitComplete()

			must(t, c.Pause(victim))
			if f == killed {
				c.kill(victim)
			}
			must(t, u.delete(bucket, "doomed"))
			c.awaitHealth(victim, api.Down)
			c.move(api.Move{From: victim, In: time.Second})
			c.awaitRoutesComplete()
			for range 2 {
				c.move(api.Move{Routes: bothLoadsRoutes + 1, Replace: 2, In: time.Second})
				c.awaitRoutesComplete()
			}
			c.awaitFloorRise(bucket)
			if f == killed {
				c.restart(victim)
			} else {
				must(t, c.Resume(victim))
			}
			must(t, c.user(victim).expect(bucket, "doomed", nil))

			c.awaitHealth(victim, api.Up)
			c.move(api.Move{Routes: bothLoadsRoutes + 1, To: victim, In: time.Second})
			c.awaitComplete()
			owners := c.owners(bucket)
			c.kill(owners[(slices.Index(owners, victim)+1)%3])
			must(t, c.user(victim).expect(bucket, "doomed", nil))
			time.Sleep(2 * time.Second)
			l.serverFails = true
			l.verifyUnharmed()
		})
	}
}

// awaitRoutesComplete is awaitComplete without the groups, which a holder that is down keeps waiting.
func (c *cluster) awaitRoutesComplete() {
	c.t.Helper()
	c.eventually(func() error {
		if left := c.status().Awaited.Complete; left > 0 {
			return fmt.Errorf("%d routes are not complete", left)
		}
		return nil
	})
}

func (c *cluster) awaitHealth(name string, want api.Health) {
	c.t.Helper()
	c.eventually(func() error {
		if !slices.ContainsFunc(c.status().Servers, func(s api.Server) bool { return s.Name == name && s.Health == want }) {
			return fmt.Errorf("%s is not %s", name, want)
		}
		return nil
	})
}

// The three failures of the brief at once: every route moves at each boundary, clocks are 2 s apart while uploads
// trickle across, and the config changes again before the pulls have run. One server is killed in the middle.
func TestStormsSkewAndChurnTogether(t *testing.T) {
	share(t)
	const seed = 1
	t.Log("seed", seed)
	rng := rand.New(rand.NewPCG(seed, 0))
	c := startCluster(t, forgetful())
	l := c.startBothLoads()
	outcomes := map[api.Outcome]int{}
	for round := range 16 {
		m := api.Move{Routes: bothLoadsRoutes, Replace: 1 + rng.IntN(3), In: time.Duration(1000+rng.IntN(1000)) * time.Millisecond}
		if round%4 == 1 {
			m.In = time.Minute
		}
		plan := c.move(m)
		if round%4 == 3 {
			time.Sleep(time.Until(plan.Start))
		}
		if round%2 == 1 {
			cancelled, err := c.operator.Cancel(plan.Plan)
			must(t, err)
			outcomes[cancelled.Outcome]++
		}
		switch round {
		case 6:
			c.kill("s5")
		case 11:
			c.restart("s5")
		}
		time.Sleep(time.Duration(500+rng.IntN(1000)) * time.Millisecond)
	}
	c.awaitComplete()
	l.serverFails = true
	l.verifyUnharmed()
	if outcomes[api.Unplanned] == 0 || outcomes[api.HandedBack] == 0 {
		t.Errorf("want both kinds of cancellation, got %v", outcomes)
	}
}

func TestAFixedWindowOpensWithTheWholeControlPlaneDown(t *testing.T) {
	share(t)
	options := forgetful()
	options.Settings = []string{"look-back=1s", "grace=1s"} // no renewal, so only the move can raise the window number
	c := startCluster(t, options)
	l := c.startLoad()
	plan := c.move(api.Move{Routes: loadBuckets, Replace: 3, In: 4 * time.Second})
	boundary := opening(plan)
	var next api.Window
	c.eventually(func() error {
		windows := c.windows(l.hot)
		next = windows[slices.IndexFunc(windows, func(w api.Window) bool { return w.Start.Equal(plan.Start) })]
		if next.State == api.Planned {
			return fmt.Errorf("not fixed: %+v", next)
		}
		return nil
	})
	fixedBy := int64(c.status().Version)
	for _, name := range c.serversBut() {
		c.eventually(func() error {
			if has := c.serverGauge(name, "baton_config_version"); has < fixedBy {
				return fmt.Errorf("%s has config %d, and not %d", name, has, fixedBy)
			}
			return nil
		})
	}
	c.kill(c.controls()...)
	if late := time.Since(boundary); late > 0 {
		t.Fatalf("the window was still not fixed and known %v after its start", late)
	}

	time.Sleep(time.Until(boundary.Add(storm.Skew + time.Second)))
	version, err := c.user("s1").versionOfPut(l.hot, "probe")
	must(t, err)
	if !strings.HasPrefix(version, fmt.Sprintf("%08x.", next.Number)) {
		t.Errorf("a write after the boundary has version %s, which is not in window %d", version, next.Number)
	}
	time.Sleep(outage)
	c.restart(c.controls()...)
	c.controller()
	c.awaitComplete()
	l.verifyUnharmed()
}

func TestEverythingRestartsAtABoundary(t *testing.T) {
	share(t)
	c := startCluster(t, forgetful())
	l := c.startBothLoads()
	c.awaitFloorRise(l.hot)
	time.Sleep(time.Until(opening(c.move(api.Move{Routes: bothLoadsRoutes, Replace: 3, In: 3 * time.Second}))))
	everything := slices.Concat(c.controls(), c.serversBut())
	c.kill(everything...)
	c.restart(everything...)
	c.awaitComplete()
	c.awaitFloorRise(l.hot)
	if result := l.verify(fullRestartLimit); len(result.Errors) == 0 {
		t.Error("the load did not notice the restart")
	}
}
