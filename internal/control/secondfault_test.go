package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/routes"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// After a second fault a stand-in gets the whole route, so it must have room for that from the start.
func TestAStandInIsChargedForTheWholeRoute(t *testing.T) {
	for room, want := range map[int64]int{50 * mib: 0, 200 * mib: 1, plenty: 2} {
		withCluster(t, 4, Options{}, func(c *cluster) {
			const spare = 4
			c.leaveRoom(0, spare)
			c.create(2)
			c.work(true)
			c.measure(100*mib, 0)
			c.leaveRoom(room, spare)
			time.Sleep(2 * time.Second)
			c.kill(1)
			for range 3 { // later drafts must remember what the earlier ones have promised
				c.awaitStandIns()
			}
			counts := c.routeCounts()
			equal(c, fmt.Sprint("routes lent and exposed, with room for ", room), [2]int{counts.Lent, counts.Exposed}, [2]int{want, 2 - want})
		})
	}
}

func TestAPowerCutEndsTheProbationOfARouteOnLoan(t *testing.T) {
	withCluster(t, 4, Options{}, func(c *cluster) {
		c.create(1)
		c.work(true)
		c.move(api.Move{Routes: 1, Replace: 1, In: core.FixAhead, For: time.Hour})
		time.Sleep(10 * time.Second)
		owners := c.route().Last().Owners
		counts := func(id config.ServerID) bool { return c.route().Last().Counts(id, c.config().Server(id).Boot) }
		for restart := range routes.FreeRenewals + 7 {
			id := owners[restart%len(owners)]
			c.boot(id, true)
			for !counts(id) {
				time.Sleep(time.Second)
			}
		}
		for _, id := range owners {
			c.boot(id, true)
		}
		time.Sleep(20 * time.Second)
		equal(c, "owners that count", core.CountFunc(owners[:], counts), len(owners))
	})
}

func TestNoChoreIsLeftToAServerThatHasAStandIn(t *testing.T) {
	withFleet(t, 9, 1, func(f *fleet) {
		home := f.route().Last().Owners
		f.kill(home[0])
		f.awaitStandIns()
		inCharge := map[config.ServerID]bool{}
		for i := range 100 {
			inCharge[f.config().InCharge(record.Key{Bucket: f.route().Span.Bucket, Name: fmt.Sprint(i)})] = true
		}
		if len(inCharge) != 2 || !inCharge[home[1]] || !inCharge[home[2]] {
			f.Errorf("%v are in charge, of the owners %v", inCharge, home)
		}
	})
}

func TestASalvageNamesTheServerThatHadAStandIn(t *testing.T) {
	withFleet(t, 9, 1, func(f *fleet) {
		home := f.route().Last().Owners
		f.kill(home[0])
		f.awaitStandIns()
		f.kill(home[1], home[2])
		all := []string{name(home[0]), name(home[1]), name(home[2])}
		named := must(f.admin.Status())(f.cluster).Stopped.ForSalvage.Down
		equal(f.cluster, "the servers that the status names", fmt.Sprint(slices.Sorted(slices.Values(named))), fmt.Sprint(slices.Sorted(slices.Values(all))))
		left := must(f.admin.Salvage(api.Salvage{Servers: all[1:]}))(f.cluster).Left.ForSalvage.Down
		equal(f.cluster, "those that a salvage of two would wait for", fmt.Sprint(left), fmt.Sprint(all[:1]))
	})
}

func TestAStandInThatFillsUpIsReplaced(t *testing.T) {
	withFleet(t, 9, 1, func(f *fleet) {
		f.kill(f.route().Last().Owners[0])
		f.awaitStandIns()
		f.work(false)
		time.Sleep(20 * time.Second) // until nothing else has the route reviewed
		first := f.route().StandIns()[0]
		f.leaveRoom(0, first)
		f.awaitStandIns()
		equal(f.cluster, "the full server stands in", slices.Contains(f.route().StandIns(), first), false)
	})
}
