package control

import (
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

func (c *cluster) planShown(moved *api.Moved) api.Plan {
	plans := must(c.admin.Status())(c).Plans
	return plans[slices.IndexFunc(plans, func(p api.Plan) bool { return p.Plan == moved.Plan })]
}

func TestAFinishedRebalanceStaysFinishedWhileItsGroupsMoveAgain(t *testing.T) {
	withGroups(t, 6, func(c *cluster) {
		c.boot(7, true)
		quiesce()
		rebalance := must(c.admin.Rebalance(api.Rebalance{}))(c)
		c.watch(time.Minute, nil)
		equal(c, "the rebalance has moved slots, and is complete", rebalance.Slots > 0 && c.planShown(rebalance).Complete, true)
		c.stall(true, c.serverIDs()...)
		for _, server := range []string{"s1", "s2"} {
			must(c.admin.Drain(api.Drain{Server: server}))(c)
		}
		c.watch(10*time.Second, nil)
		equal(c, "groups are moving", len(c.moving()) > 0, true)
		equal(c, "the rebalance is still complete", c.planShown(rebalance).Complete, true)
	})
}

func TestARebalanceIsUnfinishedUntilItsLastGroupHasArrived(t *testing.T) {
	withGroups(t, 6, func(c *cluster) {
		c.store(0)
		c.boot(7, true)
		quiesce()
		rebalance := must(c.admin.Rebalance(api.Rebalance{}))(c)
		for range time.Minute / reportEvery {
			c.stall(true, 7)
			time.Sleep(reportEvery)
			if len(c.moving()) > 0 && c.planShown(rebalance).Complete {
				c.Fatalf("the plan is complete, and %d groups are moving", len(c.moving()))
			}
			c.stall(false, 7)
			time.Sleep(reportEvery)
		}
		equal(c, "it is complete in the end", c.planShown(rebalance).Complete, true)
	})
}

func TestADrainThatWasUndoneStaysUndone(t *testing.T) {
	withGroups(t, 6, func(c *cluster) {
		first := must(c.admin.Drain(api.Drain{Server: "s1"}))(c)
		c.watch(time.Minute, nil)
		equal(c, "it is undone before the order", c.planShown(first).Undone, false)
		equal(c, "the error of the undo", c.admin.Undrain("s1"), nil)
		must(c.admin.Rebalance(api.Rebalance{}))(c)
		c.watch(time.Minute, nil)
		second := must(c.admin.Drain(api.Drain{Server: "s1", Order: api.Order{In: time.Hour}}))(c)
		a, b := c.planShown(first), c.planShown(second)
		equal(c, "the first is undone, and over", [2]bool{a.Undone, a.Complete}, [2]bool{true, true})
		equal(c, "the second is undone, and over", [2]bool{b.Undone, b.Complete}, [2]bool{})
	})
}

func TestADrainSaysThatItWaitsForTheLeftoversOfItsMoves(t *testing.T) {
	withGroups(t, 6, func(c *cluster) {
		c.editHolder(1, func(h *holder) { h.hoards = true })
		drain := must(c.admin.Drain(api.Drain{Server: "s1"}))(c)
		c.watch(time.Minute, nil)
		plan := c.planShown(drain)
		said := strings.Join(plan.KeptFor, "; ")
		if plan.Complete || !strings.Contains(said, "copies of what has moved") || strings.Contains(said, "salvage") {
			c.Errorf("the plan is %+v", plan)
		}
	})
}

func TestTheTimelineCountsARouteWithTwoStandInsOnce(t *testing.T) {
	withFleet(t, 12, 200, func(f *fleet) {
		c := f.cluster
		for id := range config.ServerID(3) {
			c.kill(id + 1)
			c.awaitStandIns()
		}
		o := must(c.admin.Overview())(c)
		b := o.Boundaries[slices.IndexFunc(o.Boundaries, func(b api.Boundary) bool { return b.Cause == api.CauseStandIn })]
		equal(c, "the stand-ins' routes", b.Scheduled+b.Copying+b.Settling+b.Settled, o.Routes.Lent)
	})
}
