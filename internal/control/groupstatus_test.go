package control

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

func (c *cluster) waitIsHeldUp(reason string) {
	c.Helper()
	quiesce()
	_, err := c.admin.Wait(c.Context(), api.Complete, time.Second, nil)
	c.refused(err, reason)
}

func (c *cluster) groupCounts() api.GroupCounts { return must(c.admin.Status())(c).Groups }

func TestWaitAndStatusSayWhyGroupsAreNotComplete(t *testing.T) {
	withGroups(t, 6, func(c *cluster) {
		id := c.strangers()[0] // no route waits for it
		held := int(c.usedOn(id) / gib)
		shown := must(c.admin.Wait(c.Context(), api.Complete, time.Second, nil))(c).Servers[id-1]
		equal(c, "its bytes", shown.PieceBytes, c.usedOn(id))

		c.kill(id)
		c.waitIsHeldUp("servers down: [" + name(id))
		equal(c, "groups short", c.groupCounts().Short, held)

		c.stall(true, id)
		c.boot(id, true)
		c.waitIsHeldUp("still comparing their groups: [" + name(id))
		equal(c, "groups short", c.groupCounts().Short, 0)
		c.stall(false, id)
		c.complete()

		c.stall(true, id)
		c.store(mib)
		c.waitIsHeldUp("missing pieces: [" + name(id))
		c.stall(false, id)
		c.complete()

		c.setCapacity(c.usedOn(id), id)
		c.waitIsHeldUp("disks full: [" + name(id))
		c.setCapacity(plenty, id)
		c.complete()
	})
}

func TestStatusNamesTheGroupsThatCannotHeal(t *testing.T) {
	withGroups(t, 3, func(c *cluster) {
		c.kill(1)
		time.Sleep(time.Minute)
		c.waitIsHeldUp("groups that need another server with room: 30")
		c.kill(2)
		c.waitIsHeldUp("groups with two faults, which need a server or a disk back, or a salvage: 30")
		equal(c, "writable groups", c.groupCounts().Writable, 0)
		c.kill(3)
		equal(c, "unreadable groups", c.groupCounts().Unreadable, 30)
	})
}

func TestADrainReturnsOnlyOnceItsServerIsNoMember(t *testing.T) {
	withGroups(t, 6, func(c *cluster) {
		id := c.strangers()[0]
		c.store(-gib + mib) // every slot moves at once, and the server is left a former holder
		c.stall(true, c.serverIDs()...)
		plan := must(c.admin.Drain(api.Drain{Server: name(id)}))(c)
		if _, err := c.admin.Follow(c.Context(), plan.Plan, time.Minute, nil); err == nil {
			c.Fatal("the server may be destroyed while its pieces are needed")
		}
		equal(c, "slots that it holds", len(c.groups(func(g *config.Group) bool { return g.HasHolder(id) })), 0)
		equal(c, "status shows it as drained", must(c.admin.Status())(c).Servers[id-1].Drained, false)
		c.stall(false, c.serverIDs()...)
		c.follow(plan)
		equal(c, "its groups", c.memberships(id), 0)
		equal(c, "status shows it as drained", must(c.admin.Status())(c).Servers[id-1].Drained, true)
	})
}

// A server's pieces become strays only when its last group leaves it, so no earlier report shows them.
func TestNoReportFromBeforeItsLastGroupLeftShowsAServerAsDrained(t *testing.T) {
	withGroups(t, 6, func(c *cluster) {
		id := c.strangers()[0]
		c.editHolder(id, func(h *holder) { h.hoards = true })
		plan := must(c.admin.Drain(api.Drain{Server: name(id)}))(c)
		expect := func(over bool) {
			s := must(c.admin.Status())(c)
			equal(c, "the plan is complete", s.Plans[0].Complete, over)
			equal(c, "the server is drained", len(s.Departed) > 0 || s.Servers[id-1].Drained, over)
		}
		for left := 1; left > 0; time.Sleep(reportEvery / 5) {
			left = c.memberships(id)
			expect(false)
		}
		c.failOver()
		for range 40 {
			expect(false)
			time.Sleep(reportEvery / 5)
		}
		c.editHolder(id, func(h *holder) { h.hoards = false })
		c.follow(plan)
		expect(true)
	})
}

func TestARebalanceOfSlotsAloneIsWaitedFor(t *testing.T) {
	withGroups(t, 3, func(c *cluster) {
		c.boot(4, true)
		plan := must(c.admin.Rebalance(api.Rebalance{Order: api.Order{In: time.Minute}}))(c)
		_, err := c.admin.Wait(c.Context(), api.Settled, time.Second, nil)
		c.refused(err, "15 of 30 groups are not settled (plan p1 starts at")
		c.follow(plan)
		equal(c, "bytes on the new server", c.usedOn(4), 15*gib)
		equal(c, "bytes on the old one", c.usedOn(1), 15*gib)
	})
}
