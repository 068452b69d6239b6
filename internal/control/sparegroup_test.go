package control

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/config"
)

// expectGroupsOnceCovered waits until no route is exposed. Writers must then have a group, whichever server fails next.
func (c *cluster) expectGroupsOnceCovered(lost ...config.ServerID) {
	c.Helper()
	for began := time.Now(); ; time.Sleep(core.Tick) {
		if counts := c.routeCounts(); counts.Lent > 0 && counts.Exposed == 0 {
			break
		}
		equal(c, "still exposed after a minute", time.Since(began) > time.Minute, false)
	}
	cfg := c.config()
	for next := range cfg.Servers() {
		left := func(id config.ServerID) bool { return id != next.ID && !slices.Contains(lost, id) }
		takesBlobs := func(g *config.Group) bool {
			return !g.Closed && core.CountFunc(g.Holders[:config.Copies], left) >= config.Quorum
		}
		equal(c, "a group is open without "+next.Name, slices.ContainsFunc(slices.Collect(cfg.Groups()), takesBlobs), true)
	}
}

func TestNoRouteIsExposedOnlyOnceAGroupOutlastsTheNextFault(t *testing.T) {
	withFleet(t, 4, 8, func(f *fleet) {
		time.Sleep(5 * time.Second)
		f.kill(2)
		f.expectGroupsOnceCovered(2)
	})
}

func TestAGroupOpensBesideAServerThatItsPeersDoNotReach(t *testing.T) {
	withFleet(t, 4, 8, func(f *fleet) {
		time.Sleep(5 * time.Second)
		f.miss([]config.ServerID{1, 3, 4}, []config.ServerID{2})
		f.expectGroupsOnceCovered(2)
	})
}

// The zones have three servers, three and one.
func TestALostZoneLeavesAGroupWithoutAnotherZonesOnlyServer(t *testing.T) {
	withCluster(t, 0, Options{}, func(c *cluster) {
		for i, zone := range "abcaabb" {
			id := config.ServerID(i + 1)
			req := c.registration(id, true)
			req.Register.Boot.Zone = string(zone)
			c.call(req)
		}
		c.create(8)
		c.work(true)
		time.Sleep(5 * time.Second)
		c.kill(1, 4, 5)
		c.expectGroupsOnceCovered(1, 4, 5)
		time.Sleep(10 * time.Second)
		version := c.config().Version
		time.Sleep(30 * time.Second)
		equal(c, "the config's version, once all is calm", c.config().Version, version)
	})
}

// The server is its zone's only one, so the groups that are opened without it could be spread only by moving back to it.
func TestNoGroupMovesToAServerThatItsPeersDoNotReach(t *testing.T) {
	withFleet(t, 4, 8, func(f *fleet) {
		time.Sleep(5 * time.Second)
		f.miss([]config.ServerID{1, 3, 4}, []config.ServerID{2})
		time.Sleep(10 * time.Second)
		version := f.config().Version
		time.Sleep(30 * time.Second)
		equal(f.cluster, "the config's version, once all is calm", f.config().Version, version)
		f.expectGroupsOnceCovered(2)

		f.kill(3)
		time.Sleep(30 * time.Second)
		takesBlobs := func(g *config.Group) bool { return !g.Closed && g.HasHolder(1) && g.HasHolder(4) }
		equal(f.cluster, "a group is open after a second fault", slices.ContainsFunc(slices.Collect(f.config().Groups()), takesBlobs), true)
	})
}
