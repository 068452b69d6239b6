package control

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// loseDisk has a server report that it has lost what it had of a group.
func (c *cluster) loseDisk(id config.ServerID, g record.GroupID) {
	c.editHolder(id, func(h *holder) { h.groups[g] = wire.GroupProgress{Lost: c.config().Group(g).Epoch} })
	quiesce()
}

// heal has it report that it has made that good.
func (c *cluster) heal(id config.ServerID, g record.GroupID) {
	c.editHolder(id, func(h *holder) {
		p := h.groups[g]
		p.Lost, p.Whole = 0, true
		h.groups[g] = p
	})
	quiesce()
}

// withTwoLostDisks runs a test on a group of which s1 and s2 have each lost the disk, before anybody could fetch.
func withTwoLostDisks(t *testing.T, test func(c *cluster, g record.GroupID)) {
	withGroups(t, 6, func(c *cluster) {
		g := c.withBoth(1, 2)[0].ID
		c.stall(true, 1, 2)
		c.loseDisk(1, g)
		c.loseDisk(2, g)
		c.stall(false, 1, 2)
		quiesce()
		equal(c, "groups that wait with two faults", c.incomplete(), 1)
		test(c, g)
	})
}

func TestAGroupWithTwoLostDisksWaitsForOneOfThem(t *testing.T) {
	withTwoLostDisks(t, func(c *cluster, g record.GroupID) {
		c.waitIsHeldUp("groups with two faults")
		equal(c, "groups short", c.groupCounts().Short, 1)
		c.failOver()
		quiesce()
		equal(c, "groups that wait with two faults", c.incomplete(), 1)

		complete := c.config().Group(g).Complete // a group that completes too early would widen, and be incomplete again
		c.stall(true, 2)
		c.heal(1, g)
		c.watch(time.Minute, nil)
		equal(c, "groups that complete without comparing with the disk that returned", c.incomplete(), 1)
		equal(c, "the epoch that is complete without comparing with the disk that returned", c.config().Group(g).Complete, complete)
		c.stall(false, 2)
		c.complete()
	})
}

func TestAServersWordThatItHasHealedEndsWithItsBoot(t *testing.T) {
	withTwoLostDisks(t, func(c *cluster, g record.GroupID) {
		c.stall(true, 2)
		c.heal(1, g)
		c.silence(true, 1)
		equal(c, "the answer to Register", c.call(c.registration(1, false)).Status, wire.OK)
		quiesce()
		equal(c, "faults once s1 has lost its records", len(c.config().Group(g).Faults()), 2)
	})
}

func TestSalvageReleasesAGroupWhoseServersAreAllUp(t *testing.T) {
	withTwoLostDisks(t, func(c *cluster, id record.GroupID) {
		report := must(c.admin.Salvage(api.Salvage{}))(c)
		equal(c, "groups at stake", len(report.Groups), 1)
		equal(c, "its survivors", len(report.Groups[0].Survivors), 1)

		// The operator has accepted these two faults, and not a third.
		third := slices.DeleteFunc(c.config().Group(id).Members(), func(id config.ServerID) bool { return id <= 2 })[0]
		c.stall(true, third)
		c.boot(third, true)
		must(c.admin.Salvage(api.Salvage{Confirm: true}))(c)
		equal(c, "groups shown with two faults", c.groupCounts().TwoFaults, 0)
		c.loseDisk(third, id)
		c.stall(false, third)
		quiesce()
		equal(c, "groups that wait after a third fault", c.incomplete(), 1)

		must(c.admin.Salvage(api.Salvage{Confirm: true}))(c)
		c.complete()
		equal(c, "the group is marked for good", c.config().Group(id).Salvaged, true)
	})
}

func TestAGivenUpMemberBesideALostDiskIsWaitedForAndComparedWith(t *testing.T) {
	withGroups(t, 9, func(c *cluster) {
		c.stall(true, 2)
		c.kill(1)
		c.watch(3*time.Minute, nil)
		shared := len(c.groups(func(g *config.Group) bool { return g.HasHolder(2) && slices.Contains(g.GivenUp, 1) }))
		equal(c, "s1 is given up in groups of s2", shared > 0, true)
		c.boot(2, false)
		c.stall(false, 2)
		c.watch(3*time.Minute, nil)
		equal(c, "groups that wait with two faults", len(c.withBoth(1, 2)) >= shared, true)

		c.stall(true, 2)
		c.silence(false, 1)
		c.watch(time.Minute, nil)
		equal(c, "groups that have yet to compare with s1", len(c.withBoth(1, 2)) >= shared, true)
		c.stall(false, 2)
		quiesce()
		equal(c, "groups that wait once s1 is back", c.incomplete(), 0)
	})
}
