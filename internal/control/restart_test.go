package control

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/routes"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// servedBy reports whether those servers can serve bucket b0 now.
func (c *cluster) servedBy(servers ...config.ServerID) bool {
	r := c.route()
	return served(c.config(), r, r.Current(config.TimeOf(time.Now()), 0).Num, servers)
}

func TestARestartRenewsAtOnceWithoutAVouch(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.create(1)
		c.boot(1, true)
		r := c.route()
		equal(c, "the window open by a clock an hour slow", r.Current(config.TimeOf(time.Now().Add(-time.Hour)), 0).Num, 2)
		equal(c, "it counts", r.Last().Counts(1, c.config().Server(1).Boot), true)
		equal(c, "vouches", len(r.Vouched), 0)
		c.complete()
		equal(c, "floor", c.route().Floor(), 2)
	})
}

func TestARestartOpensAWindowThatWasWaitingForItsStart(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		c.move(api.Move{Routes: 1, In: core.FixAhead})
		owners := c.route().Window(2).Owners
		c.boot(owners[0], true)
		w := c.route().Current(config.TimeOf(time.Now()), 0)
		equal(c, "window", w.Num, 3)
		equal(c, "owners", w.Owners, owners)
	})
}

func TestVouchWhenASecondOwnerGoesDown(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.create(1)
		c.boot(1, true)
		equal(c, "served before", c.servedBy(1, 3), false)
		c.kill(2)
		equal(c, "served after", c.servedBy(1, 3), true)
	})
}

func TestVouchWhenAWindowStalls(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.create(1)
		c.boot(1, true)
		time.Sleep(routes.StalledAfter - time.Second)
		equal(c, "served before", c.servedBy(1, 3), false)
		time.Sleep(time.Second)
		equal(c, "served after", c.servedBy(1, 3), true)
	})
}

func TestASplitPutsOffNoVouch(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.create(1)
		c.boot(1, true)
		time.Sleep(routes.StalledAfter / 2)
		must(c.admin.Split(api.Split{Bucket: "b0"}))(c)
		time.Sleep(routes.StalledAfter / 2)
		equal(c, "routes", len(c.routes()), 2)
		equal(c, "served", c.servedBy(1, 3), true)
	})
}

func TestANewTermDoesNotTakeSilenceForDeath(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.create(1)
		c.boot(1, true)
		c.route()
		c.silence(true, 2)
		c.failOver()
		time.Sleep(core.Silence - 2*reportEvery)
		equal(c, "vouches at first", len(c.route().Vouched), 0)
		time.Sleep(time.Second)
		equal(c, "vouches later", len(c.route().Vouched), 1)
	})
}

func TestRestartOfEverything(t *testing.T) {
	for name, test := range map[string]struct {
		intact [3]bool
		served bool
	}{
		"all disks intact": {[3]bool{true, true, true}, true},
		"one disk lost":    {[3]bool{false, true, true}, true},
		"two disks lost":   {[3]bool{false, true, false}, false},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, Options{}, func(c *cluster) {
				c.create(1)
				c.kill(1, 2, 3)
				c.failOver()
				c.work(true)
				for i, intact := range test.intact {
					c.boot(config.ServerID(i+1), intact)
				}
				equal(c, "served", c.servedBy(1, 2, 3), test.served)
				time.Sleep(2 * routes.StalledAfter)
				r := c.route()
				equal(c, "served later", c.servedBy(1, 2, 3), test.served)
				equal(c, "complete", len(r.Windows) == 1, test.served)
			})
		})
	}
}

func TestACrashLoopGrowsTheChainOnlySoFar(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.create(1)
		for range 200 {
			c.boot(1, false)
			time.Sleep(3 * time.Second)
		}
		equal(c, "windows", len(c.route().Windows), 1+routes.FreeRenewals+2)
		c.complete()
	})
}

func TestOrdinaryRestartsOnALongLoanEarnNoProbation(t *testing.T) {
	t.Parallel()
	settings := config.DefaultSettings()
	settings.EraseWithin = 30 * 24 * time.Hour // or a renewal would end the loan's run of windows
	withCluster(t, 4, Options{Settings: settings}, func(c *cluster) {
		c.create(1)
		c.work(true)
		c.move(api.Move{Routes: 1, Replace: 1, In: core.FixAhead, For: 24 * time.Hour})
		for restart := range routes.FreeRenewals + 4 {
			time.Sleep(routes.CrashLoopGap + time.Minute)
			id := c.route().Last().Owners[0]
			c.boot(id, true)
			last := c.route().Last()
			equal(c, "it is a loan", last.Loan, true)
			equal(c, fmt.Sprint("the server counts after restart ", restart+1), last.Counts(id, c.config().Server(id).Boot), true)
		}
	})
}

// A server that has lost its disk is its routes' one fault until their new windows have settled. Its pull is not enough,
// since requests consult the old window until then, and it cannot be vouched for in that.
func TestARestartIsAFaultUntilItsWindowHasSettled(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.create(1)
		c.boot(1, false)
		r := c.route()
		pulled := wire.RouteProgress{Route: r.ID, Pulled: r.Last().Num}
		awaited := func() int {
			status, err := c.admin.Status()
			equal(c, "the error of status", err, nil)
			return status.Awaited.Settled
		}
		c.report(1, pulled)
		c.kill(2)
		equal(c, "served without a second owner, once it has pulled", c.servedBy(1, 3), false)
		equal(c, "routes that `wait --until settled` waits for", awaited(), 1)
		c.report(3, pulled)
		equal(c, "served without it, once the window has settled", c.servedBy(1, 3), true)
		equal(c, "routes that it waits for then", awaited(), 0)
	})
}
