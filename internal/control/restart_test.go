package control

import (
	"testing"
	"time"

	"baton.example/baton/internal/admin"
	"baton.example/baton/internal/config"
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
		c.move(admin.Move{Routes: 1, In: fixAhead})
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
		time.Sleep(stalledAfter - time.Second)
		equal(c, "served before", c.servedBy(1, 3), false)
		time.Sleep(time.Second)
		equal(c, "served after", c.servedBy(1, 3), true)
	})
}

func TestANewTermDoesNotTakeSilenceForDeath(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.create(1)
		c.boot(1, true)
		c.route()
		c.silence(true, 2)
		c.failOver()
		time.Sleep(silence - 2*reportEvery)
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
				time.Sleep(2 * stalledAfter)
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
		equal(c, "windows", len(c.route().Windows), 1+freeRenewals+2)
		c.complete()
	})
}
