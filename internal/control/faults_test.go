package control

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/control/place"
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

		c.stall(true, 2)
		c.heal(1, g)
		c.watch(time.Minute, nil)
		equal(c, "groups that complete without comparing with the disk that returned", c.incomplete(), 1)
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

func TestAGroupThatHasLostItsDisksIsNotTakenForEmpty(t *testing.T) {
	g := group{Group: &config.Group{ID: 1, Epoch: 5, Complete: 5, Holders: []config.ServerID{1, 2, 3}}}
	for _, id := range g.Holders {
		g.holdings = append(g.holdings, holding{server: id, GroupProgress: wire.GroupProgress{Group: 1}})
	}
	if !g.isEmpty() {
		t.Error("a group whose holders have nothing is not empty")
	}
	g.holdings[0].Lost = g.Epoch
	if g.isEmpty() {
		t.Error("a group is taken for empty, though a holder reports a lost disk")
	}
}

// The config of format 2 can neither heal nor waive a fault, and a dead server keeps the format from rising.
func TestInARollingUpgradeOnlyReportedLossesHoldUpAGroup(t *testing.T) {
	d := &draft{config: &config.Config{Format: 2}}
	g := group{Group: &config.Group{ID: 1, Epoch: 7, Complete: 5, Holders: []config.ServerID{1, 2, 3}, Wiped: []config.ServerID{1, 2}}}
	g.holdings = []holding{{server: 1, GroupProgress: wire.GroupProgress{Lost: 5}}, {server: 2, GroupProgress: wire.GroupProgress{Lost: 6}}}
	if !d.isBlocked(g) {
		t.Error("a group may complete while two disks are away")
	}
	g.holdings[0].GroupProgress = wire.GroupProgress{Whole: true}
	if d.isBlocked(g) {
		t.Error("a group still waits once one of them is back")
	}
}

func TestASlotLeavesAHolderThatIsNotFullAndHasNoRoomForItsPieces(t *testing.T) {
	cfg := &config.Config{Settings: config.Settings{ReplaceAfter: time.Minute, ReplaceRoutes: 1}}
	small := spaceOf([]wire.DiskState{{Capacity: 20 * mib, Room: record.MaxBlobSize / 2}, {Capacity: 20 * mib, Room: record.MaxBlobSize / 2}})
	d := &draft{config: cfg, health: place.Healths{0, place.Up}, elapsed: time.Hour}
	m := &slotMover{groupDraft: &groupDraft{draft: d, space: []space{{}, small}}, drained: make([]bool, 2), dead: make([]bool, 2)}
	if g := (group{holdings: []holding{{server: 1, GroupProgress: wire.GroupProgress{Missing: 1}}}}); small.full() || !m.needsRepair(g, 1) {
		t.Errorf("with %+v it keeps a slot of which it has fetched nothing for an hour", small)
	}
}
