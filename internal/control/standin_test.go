package control

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/routes"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// Of four servers in three zones, s2 has a zone to itself.
func TestANewBucketSparesAStoppedServerAndThenSpansTheZones(t *testing.T) {
	withFleet(t, 4, 2, func(f *fleet) {
		_, err := f.redeploy(f.Context(), func(t api.Turn) error {
			if t.ID != 2 {
				return f.restart(t)
			}
			f.stop(t.ID)
			f.change(wire.BucketChange{Name: "new"})
			f.checkUnused(t.ID)
			time.Sleep(10 * time.Second)
			f.startAgain(t.ID)
			return nil
		})
		equal(f.cluster, "the redeploy's error", err, nil)
		f.complete()
		cfg := f.config()
		owners := routes.OfBucket(cfg, cfg.BucketNamed("new"))[0].Last().Owners
		if !owners.Has(2) || !owners.Has(3) {
			f.Errorf("the new bucket's owners are %v, which leaves a zone out", owners)
		}
	})
}

func standingInAfter(wait time.Duration) Options {
	settings := config.DefaultSettings()
	settings.StandInAfter = wait
	return Options{Settings: settings}
}

// awaitStandIns returns when servers that have just been killed have stand-ins, and those have had time to settle.
func (c *cluster) awaitStandIns() { time.Sleep(c.config().Settings.StandInWait()) }

// windowsMade counts the windows that all routes have ever had.
func (c *cluster) windowsMade() (n int) {
	for r := range c.config().Routes() {
		n += int(r.Last().Num)
	}
	return n
}

// crowded counts the routes whose last window has two owners in one zone.
func (c *cluster) crowded() (n int) {
	for r := range c.config().Routes() {
		o := r.Last().Owners
		n += core.OneIf(o[0]%3 == o[1]%3 || o[0]%3 == o[2]%3 || o[1]%3 == o[2]%3)
	}
	return n
}

func (c *cluster) borrowed() map[config.ServerID]int {
	counts := map[config.ServerID]int{}
	for _, s := range must(c.admin.Status())(c).Servers {
		if s.Borrowed > 0 {
			counts[s.ID] = s.Borrowed
		}
	}
	return counts
}

func (c *cluster) routeCounts() api.RouteCounts { return must(c.admin.Status())(c).Routes }

func TestASilentServersRoutesAreLentOutInOneChangeAndHandedBack(t *testing.T) {
	withFleet(t, 12, 1200, func(f *fleet) {
		c, before, owned := f.cluster, f.owners(), f.naming(1)
		c.kill(1)
		equal(c, "routes that are lent before stand-in-after", f.loans(), 0)
		equal(c, "routes that are exposed until then", c.routeCounts().Exposed, owned)
		c.awaitStandIns()
		f.checkUnused(1)
		counts := c.routeCounts()
		equal(c, "lent, short and exposed", [3]int{counts.Lent, counts.Short, counts.Exposed}, [3]int{owned, owned, 0})
		equal(c, "crowded routes", c.crowded(), 0)
		changes := map[config.Version]bool{}
		for r := range c.config().Routes() {
			if r.IsLent() {
				changes[r.Last().FixedAt] = true
			}
		}
		equal(c, "changes", len(changes), 1)
		for id, borrowed := range c.borrowed() {
			if borrowed > owned*2/5 {
				c.Errorf("s%d, one of three, borrows %d of %d routes", id, borrowed, owned)
			}
		}
		equal(c, "routes that have yet to settle", must(c.admin.Status())(c).Awaited.Settled, 0)

		c.boot(1, true)
		c.complete()
		equal(c, "the owners are as before", maps.Equal(f.owners(), before), true)
		equal(c, "windows", c.windowsMade(), len(before)+2*owned)
		equal(c, "bytes copied", c.takeCopied(), 0)
	})
}

func TestAZonesStandInsShareAZoneOnlyWhileTheyMust(t *testing.T) {
	withFleet(t, 12, 400, func(f *fleet) {
		c := f.cluster
		c.kill(1, 4, 7, 10)
		c.awaitStandIns()
		equal(c, "lent, crowded and exposed", [3]int{f.loans(), c.crowded(), c.routeCounts().Exposed}, [3]int{400, 400, 0})
		equal(c, "stand-ins", len(c.borrowed()), 8)

		c.boot(1, true)
		c.awaitStandIns()
		if borrowed := c.borrowed()[1]; borrowed < 90 || borrowed > 120 {
			c.Errorf("the zone's only server borrows %d routes, and each server owns about 100", borrowed)
		}
		c.boot(4, true)
		c.boot(7, true)
		c.awaitStandIns()
		equal(c, "crowded routes with one server down", c.crowded(), 0)
		f.checkUnused(10)
	})
}

func TestAFlappingServerSoonCausesNoWindows(t *testing.T) {
	withFleet(t, 6, 1, func(f *fleet) {
		id := f.route().Last().Owners[0]
		for range 50 {
			f.kill(id)
			time.Sleep(3 * time.Second)
			f.boot(id, true)
			time.Sleep(11 * time.Second)
		}
		if made := f.windowsMade(); made > 10 {
			f.Errorf("50 flaps have made %d windows", made)
		}
		time.Sleep(core.LongestHoldDown)
		equal(f.cluster, "loans once it has stayed up", f.loans(), 0)
	})
}

func TestAControllerThatHearsTooFewServersLendsNothing(t *testing.T) {
	withFleet(t, 12, 200, func(f *fleet) {
		f.kill(1, 4, 7, 10, 2, 5)
		time.Sleep(time.Minute)
		equal(f.cluster, "loans", f.loans(), 0)
		// The others may be about to be heard too.
		f.silence(false, 2, 5)
		time.Sleep(2 * time.Second)
		equal(f.cluster, "loans as the servers come back", f.loans(), 0)
		f.awaitStandIns()
		equal(f.cluster, "loans for those that do not", f.loans(), 200)
	})
}

func TestAZoneWithMostOfTheServersGetsStandIns(t *testing.T) {
	withCluster(t, 0, Options{}, func(c *cluster) {
		for i, zone := range "aaaaabbcc" {
			req := c.registration(config.ServerID(i+1), true)
			req.Register.Boot.Zone = string(zone)
			equal(c, "the answer to Register", c.call(req).Status, wire.OK)
		}
		time.Sleep(5 * time.Second)
		c.create(50)
		c.work(true)
		c.kill(1, 2, 3, 4, 5)
		c.awaitStandIns()
		counts := c.routeCounts()
		equal(c, "lent and exposed", [2]int{counts.Lent, counts.Exposed}, [2]int{50, 0})
	})
}

func TestARouteWithNoQuorumGetsNoStandIn(t *testing.T) {
	withFleet(t, 9, 1, func(f *fleet) {
		f.kill(f.route().Last().Owners[:2]...)
		time.Sleep(time.Minute)
		equal(f.cluster, "windows", f.windowsMade(), 1)
	})
}

func TestAStandInThatFailsOrRestartsIsReplacedByAnother(t *testing.T) {
	for _, fault := range []func(*cluster, config.ServerID){
		func(c *cluster, id config.ServerID) { c.kill(id) },
		func(c *cluster, id config.ServerID) { c.boot(id, true) },
		func(c *cluster, id config.ServerID) { must(c.admin.Drain(api.Drain{Server: name(id)}))(c) },
	} {
		withFleet(t, 9, 1, func(f *fleet) {
			home := f.route().Last().Owners
			f.kill(home[0])
			f.awaitStandIns()
			first := f.route().StandIns()[0]
			fault(f.cluster, first)
			f.awaitStandIns()
			f.checkUnused(first)
			equal(f.cluster, "stand-ins", len(f.route().StandIns()), 1)
			f.boot(home[0], true)
			f.awaitStandIns()
			equal(f.cluster, "the floor's owners", f.route().Windows[0].Owners, home)
			equal(f.cluster, "loans", f.loans(), 0)
		})
	}
}

func TestStandInsBecomeOwnersAtReplaceAfter(t *testing.T) {
	options := replacing(20)
	options.Settings.EraseWithin = 2 * time.Minute // so a floor's lifetime is over long before
	withCluster(t, 12, options, func(c *cluster) {
		f := newFleet(c)
		c.create(300)
		c.work(true)
		c.kill(1)
		c.awaitStandIns()
		lent, before := f.loans(), f.owners()
		time.Sleep(50 * time.Second)
		equal(c, "loans before replace-after", f.loans(), lent)
		c.complete()
		equal(c, "the owners are as they were in the loans", maps.Equal(f.owners(), before), true)
		equal(c, "routes that name the dead server", c.naming(1), 0)
	})
}

func TestMovesAndLoansGoAheadBesideStandIns(t *testing.T) {
	withFleet(t, 9, 60, func(f *fleet) {
		c := f.cluster
		c.kill(1)
		c.awaitStandIns()
		c.move(api.Move{Routes: 60, Replace: 1, In: 5 * time.Second})
		c.move(api.Move{Routes: 10, To: "s1", In: 10 * time.Second})
		c.move(api.Move{Routes: 60, Replace: 2, In: 15 * time.Second, For: 10 * time.Second})
		wanted := map[config.RouteID]config.Owners{}
		for r := range c.config().Routes() {
			wanted[r.ID] = core.OwnersAt(r, core.EndOfTime)
		}
		time.Sleep(30 * time.Second)
		for r := range c.config().Routes() {
			if slices.Contains(config.OwnersOf(r.Windows[1:]), 1) {
				c.Fatalf("a move has made requests consult s1: %+v", r)
			}
		}
		equal(c, "routes that have yet to settle", must(c.admin.Status())(c).Awaited.Settled, 0)
		c.boot(1, true)
		c.complete()
		equal(c, "the owners are as planned", maps.Equal(f.owners(), wanted), true)
	})
}

func TestARedeployDoesNotWaitOutReplaceAfterForAServerThatIsDown(t *testing.T) {
	withFleet(t, 12, 100, func(f *fleet) {
		f.store(100 * mib)
		f.kill(5)
		began := time.Now()
		done, err := f.operator.Redeploy(f.Context(), admin.Redeploy{Restart: f.restart, Timeout: time.Minute})
		equal(f.cluster, "the redeploy's error", err, nil)
		equal(f.cluster, "not restarted", strings.Join(done.Left, " "), "s5")
		f.expectRestarts(map[config.ServerID]int{5: 0})
		if took := time.Since(began); took > 2*time.Minute {
			f.Errorf("the redeploy took %v", took)
		}
	})
}

// Such a group could spare both servers. But its holders cannot show that they are whole while a member is down.
func TestARedeployDoesNotWaitOutReplaceAfterForAHolderOfShards(t *testing.T) {
	overrides, err := config.ParseOverrides([]string{"code=6+3", "code-after=1s"})
	if err != nil {
		t.Fatal(err)
	}
	withCluster(t, 12, Options{Overrides: overrides}, func(c *cluster) {
		f := newFleet(c)
		c.create(8)
		c.work(true)
		c.store(100 * mib)
		quiesce()
		equal(c, "some groups are wide", len(c.groups((*config.Group).IsWide)) > 0, true)
		c.kill(4) // in the zone of s1, so they share no copies
		_, err := f.operator.Redeploy(f.Context(), admin.Redeploy{Restart: f.bounce, Timeout: time.Minute})
		equal(c, "the redeploy's error", err, nil)
		f.expectRestarts(map[config.ServerID]int{4: 0})
	})
}

func TestAServerThatIsSoonBackCostsARedeployNoBytesAndGetsItsTurn(t *testing.T) {
	withFleet(t, 12, 100, func(f *fleet) {
		f.store(100 * mib)
		f.takeCopied()
		f.kill(5)
		meanwhile := 0
		time.AfterFunc(core.RedeployPatience/2, func() {
			f.set(func() { meanwhile = len(f.restarts) })
			f.boot(5, true)
		})
		f.finish()
		f.expectRestarts(nil)
		equal(f.cluster, "servers were restarted while it was down", meanwhile > 0, true)
		equal(f.cluster, "bytes copied", f.takeCopied(), 0)
	})
}

// The new program may be what has ended it.
func TestARedeployStopsForAServerThatDiesAfterItsRestart(t *testing.T) {
	withFleet(t, 9, 40, func(f *fleet) {
		f.fails(func(turn api.Turn) error {
			if turn.ID == 2 {
				f.kill(1)
			}
			return f.restart(turn)
		}, "waiting for s1, which is down")
		equal(f.cluster, "restarted", slices.Max(slices.Collect(maps.Keys(f.restarts))), 2)
	})
}
