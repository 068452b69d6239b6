package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/groups"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// exposure counts, of all the ways in which servers can fail together, those that hit two or all three of some triple.
// Two of a route's owners refuse its requests, and two of any triple may have the only copies of a recent write.
type exposure struct{ pairsHitTwo, triplesHitTwo, triplesHitAll, zonesHitTwo int }

func exposureOf(servers config.ServerID, triples []config.Owners) (e exposure) {
	all, pairs, zones := map[config.Owners]bool{}, map[[2]config.ServerID]bool{}, map[config.ServerID]bool{}
	for _, t := range triples {
		t = place.Sorted(t)
		all[t] = true
		for _, pair := range [][2]config.ServerID{{t[0], t[1]}, {t[0], t[2]}, {t[1], t[2]}} {
			pairs[pair] = true
			if pair[0]%3 == pair[1]%3 {
				zones[pair[0]%3] = true
			}
		}
	}
	for a := config.ServerID(1); a <= servers; a++ {
		for b := a + 1; b <= servers; b++ {
			for c := b + 1; c <= servers; c++ {
				e.triplesHitTwo += core.OneIf(pairs[[2]config.ServerID{a, b}] || pairs[[2]config.ServerID{a, c}] || pairs[[2]config.ServerID{b, c}])
			}
		}
	}
	e.pairsHitTwo, e.triplesHitAll, e.zonesHitTwo = len(pairs), len(all), len(zones)
	return e
}

// compareExposure fails if the groups add more than a share to any risk that the routes alone have.
// Routes could hide that by spreading further themselves, so it also bounds the triples of both together.
func (c *cluster) compareExposure(stage string, share float64, mostTriples int) {
	c.Helper()
	cfg := c.config()
	var triples []config.Owners
	for r := range cfg.Routes() {
		triples = append(triples, r.Last().Owners)
	}
	alone := exposureOf(config.ServerID(cfg.ServerCount()), triples)
	for g := range cfg.Groups() {
		if !g.Closed || c.stored[g.ID] > 0 {
			triples = append(triples, config.Owners(g.Holders))
		}
	}
	both := exposureOf(config.ServerID(cfg.ServerCount()), triples)
	c.Logf("%s: routes alone %+v, with groups %+v", stage, alone, both)
	worse := func(a, b int) bool { return float64(b) > float64(a)*(1+share) }
	if worse(alone.pairsHitTwo, both.pairsHitTwo) || worse(alone.triplesHitTwo, both.triplesHitTwo) ||
		worse(alone.triplesHitAll, both.triplesHitAll) || both.zonesHitTwo > 0 {
		c.Errorf("%s: the groups add to the risk", stage)
	}
	if both.triplesHitAll > mostTriples {
		c.Errorf("%s: more than %d triples are in use", stage, mostTriples)
	}
}

func TestGroupsAddNoWayToLoseDataOnSixtyServers(t *testing.T) {
	t.Parallel()
	withCluster(t, 0, replacing(1000), func(c *cluster) {
		for id := range config.ServerID(60) {
			c.boot(id+1, true)
			time.Sleep(2 * groups.JoinsSettleAfter)
		}
		c.create(10_000)
		c.work(true)
		c.store(gib)
		c.compareExposure("as placed", 0, 200)

		c.kill(1)
		time.Sleep(time.Minute)
		c.complete()
		c.compareExposure("after a replacement", 0.05, 230)

		c.follow(must(c.admin.Drain(api.Drain{Server: "s1"}))(c))
		for id := range config.ServerID(3) {
			c.boot(61+id, true)
		}
		c.store(gib)
		c.follow(must(c.admin.Rebalance(api.Rebalance{}))(c))
		c.compareExposure("after adding three servers", 0.05, 290)
		for i := range 1000 {
			c.change(wire.BucketChange{Name: fmt.Sprint("later", i)})
		}
		c.compareExposure("after a tenth more buckets", 0.05, 310)
	})
}

// Writers need an open group with two holders up. Routes refuse requests sooner than that.
func TestAnyThreeFailuresOrAZoneLeaveWritersAGroup(t *testing.T) {
	withCluster(t, 60, Options{}, func(c *cluster) {
		c.create(1)
		open := c.groups(func(g *config.Group) bool { return !g.Closed })
		most := slices.MaxFunc(c.serverIDs(), func(a, b config.ServerID) int { return c.openOn(a) - c.openOn(b) })
		equal(c, fmt.Sprint("three servers can be in all of ", len(open), " open groups"), 3*c.openOn(most) >= len(open), false)
		equal(c, "open groups that a zone would leave one holder", c.openWithoutZones(), 0)
	})
}
