package control

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

func replacing(routes int64) Options {
	settings := config.DefaultSettings()
	settings.ReplaceAfter, settings.ReplaceRoutes = time.Minute, routes
	return Options{Settings: settings}
}

// leavingNow returns the routes that are on their way off a server.
func (c *cluster) leavingNow(id config.ServerID) (routes []*config.Route) {
	for r := range c.config().Routes() {
		owned := slices.ContainsFunc(r.Windows, func(w config.Window) bool { return !w.Loan && w.Owners.Has(id) })
		if (owned || r.Home().Has(id)) && !core.OwnersAt(r, core.EndOfTime).Has(id) {
			routes = append(routes, r)
		}
	}
	return routes
}

func (c *cluster) counts() api.RouteCounts { return must(c.admin.Status())(c).Routes }

func TestADeadServerIsReplacedUnderTheCapByAllOfItsZone(t *testing.T) {
	withCluster(t, 12, replacing(8), func(c *cluster) {
		c.create(240)
		c.work(true)
		owned := c.naming(1)
		c.kill(1)
		time.Sleep(55 * time.Second)
		equal(c, "routes leaving before replace-after", len(c.leavingNow(1)), 0)
		equal(c, "routes short", c.counts().Short, owned)
		most := 0
		for range 500 {
			time.Sleep(200 * time.Millisecond)
			most = max(most, len(c.leavingNow(1)))
		}
		equal(c, "the most routes leaving at once", most, 8)
		equal(c, "routes that name s1", c.naming(1), 0)
		equal(c, "routes short", c.counts().Short, 0)
		for _, id := range []config.ServerID{4, 7, 10} {
			if n := c.naming(id); n < 76 || n > 84 {
				c.Errorf("%s has %d of its zone's 240 routes", name(id), n)
			}
		}
	})
}

func TestRoutesWithFewestCopiesAreReplacedFirst(t *testing.T) {
	withCluster(t, 7, replacing(1), func(c *cluster) {
		c.create(30)
		// The last route passes from one owner to a successor that has not fetched the bytes when both old owners die.
		r := c.config().Route(c.config().LastRoute)
		old := r.Last().Owners
		c.move(api.Move{Bucket: c.config().Bucket(r.Span.Bucket).Name, From: name(old[0])})
		time.Sleep(time.Second)
		for _, id := range c.config().Route(r.ID).Last().Owners {
			c.report(id, wire.RouteProgress{Route: r.ID, Pulled: 2})
		}
		c.kill(old[0], old[1])
		time.Sleep(time.Minute + time.Second)
		leaving := c.leavingNow(old[1])
		equal(c, "routes leaving", len(leaving), 1)
		equal(c, "the first route", leaving[0].ID, r.ID)
	})
}

func TestNothingIsReplacedInAMassOutage(t *testing.T) {
	withCluster(t, 9, replacing(100), func(c *cluster) {
		c.create(30)
		c.work(true)
		c.kill(1, 4, 7)
		c.awaitStandIns()
		c.staysIdleFor(10 * time.Minute)
		equal(c, "mass outage", must(c.admin.Status())(c).MassOutage, true)
		c.silence(false, 7)
		time.Sleep(55 * time.Second)
		equal(c, "routes leaving before replace-after has passed again", len(c.leavingNow(1))+len(c.leavingNow(4)), 0)
		time.Sleep(65 * time.Second)
		equal(c, "routes on the one left in the zone", [3]int{c.naming(1), c.naming(4), c.naming(7)}, [3]int{0, 0, 30})
	})
}

func TestLosingAnyPartyToALoanEndsIt(t *testing.T) {
	for _, party := range []string{"lender", "borrower", "other owner"} {
		withCluster(t, 6, replacing(100), func(c *cluster) {
			c.create(1)
			c.work(true)
			old := c.route().Last().Owners
			c.move(api.Move{From: name(old[0]), For: 24 * time.Hour})
			time.Sleep(5 * time.Second)
			lent := c.route().Last().Owners
			dead := map[string]config.ServerID{"lender": old[0], "borrower": lent[0], "other owner": old[1]}[party]
			c.kill(dead)
			time.Sleep(2 * time.Minute)
			if r := c.route(); r.Names(dead) || len(r.Windows) > 1 || len(r.Planned) > 0 || party == "lender" && r.Last().Owners != lent {
				c.Errorf("after losing the %s, %s: %+v", party, name(dead), r)
			}
		})
	}
}

func TestSalvage(t *testing.T) {
	withCluster(t, 6, replacing(100), func(c *cluster) {
		c.create(1)
		c.work(true)
		old := c.route().Last().Owners
		order := api.Salvage{Servers: []string{name(old[0]), name(old[1])}}
		_, err := c.admin.Salvage(order)
		c.refused(err, "is up")
		c.kill(old[0], old[1])
		route := c.route()
		time.Sleep(5 * time.Minute)
		equal(c, "the route, left to itself", c.route(), route)
		version := c.config().Version
		equal(c, "routes refusing", c.counts().Refusing, 1)
		report := must(c.admin.Salvage(order))(c)
		equal(c, "the survivor", report.Routes[0].Survivor, name(old[2]))
		equal(c, "the config, without confirmation", c.config().Version, version)

		c.work(false)
		order.Confirm = true
		must(c.admin.Salvage(order))(c)
		equal(c, "routes refusing", c.counts().Refusing, 0)
		equal(c, "the health of a server given up", must(c.admin.Status())(c).Servers[old[0]-1].Health, api.Down)
		// Neither the old process, nor a new one on the old disk, counts.
		equal(c, "the old process counts", c.route().Windows[0].Counts(old[0], 0), false)
		c.boot(old[0], true)
		c.kill(old[2])
		equal(c, "served with the old disk", served(c.config(), c.route(), 2, append([]config.ServerID{old[0]}, c.route().Last().Owners[:2]...)), false)
		c.silence(false, old[2])
		c.complete()
		equal(c, "routes that name those given up", c.naming(old[0])+c.naming(old[1]), 0)
	})
}

func TestSalvageOfEmptiedDisksGoesBackToWhatAllThreePulled(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		c.move(api.Move{Bucket: "b0", Replace: 3})
		r := c.route()
		lost := r.Last().Owners[:2]
		for _, id := range lost {
			c.report(id, wire.RouteProgress{Route: r.ID, Pulled: 2})
		}
		equal(c, "settled", c.route().Settled, 2)
		for _, id := range lost {
			c.boot(id, false)
		}
		report := must(c.admin.Salvage(api.Salvage{Confirm: true}))(c)
		equal(c, "at stake since", report.Routes[0].Since, r.Last().Start.Std())
		time.Sleep(time.Second)
		equal(c, "settled", c.route().Settled, 1)
		c.complete()
		equal(c, "the emptied servers stay", slices.Equal(c.route().Last().Owners[:2], lost), true)
	})
}

func TestAServerThatCannotHearIsDown(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.silence(true, 1)
		for range 12 {
			time.Sleep(reportEvery)
			c.call(&wire.Request{From: wire.Sender{Server: 1, Boot: c.config().Server(1).Boot}, Report: &wire.Report{}})
		}
		equal(c, "health", must(c.admin.Status())(c).Servers[0].Health, api.Down)
	})
}
