package control

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/groups"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// withGroups runs a test on a cluster with a gibibyte in each group, whose dead servers are replaced after a minute.
func withGroups(t *testing.T, servers int, test func(*cluster)) {
	withCluster(t, servers, replacing(256), func(c *cluster) {
		c.create(1)
		c.work(true)
		c.store(gib)
		test(c)
	})
}

// watch checks rule B7 on every group for a while.
func (c *cluster) watch(span time.Duration, also func()) {
	c.Helper()
	for range span / reportEvery {
		time.Sleep(reportEvery)
		for g := range c.config().Groups() {
			if len(g.GivenUp) > 1 && !g.IsWide() {
				c.Fatalf("two members are given up: %+v", g)
			}
		}
		for _, g := range c.groups((*config.Group).IsWide) {
			copies, shards := 0, 0
			for slot, holder := range g.Holders {
				gone := slices.Contains(g.GivenUp, holder) ||
					slices.ContainsFunc(g.Past, func(p config.SlotHolder) bool { return p.Slot == slot && slices.Contains(g.GivenUp, p.Server) })
				copies, shards = copies+core.OneIf(gone && slot < config.Copies), shards+core.OneIf(gone)
			}
			if len(g.GivenUp) > 1 && (copies > 1 || shards >= g.Code.M) {
				c.Fatalf("too many members are given up: %+v", g)
			}
		}
		if also != nil {
			also()
		}
	}
}

func (c *cluster) withBoth(a, b config.ServerID) []*config.Group {
	return c.groups(func(g *config.Group) bool { return g.HasMember(a) && g.HasMember(b) })
}

// moving returns the groups that are changing hands, and are not empty.
func (c *cluster) moving() []*config.Group {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.groups(func(g *config.Group) bool { return len(g.Former) > 0 && c.stored[g.ID] > 0 })
}

func TestADeadHolderIsReplacedAFewSlotsAtATimeByManyServers(t *testing.T) {
	withGroups(t, 24, func(c *cluster) {
		held, before := c.memberships(1), c.config()
		c.kill(1)
		c.watch(55*time.Second, nil)
		equal(c, "its slots before replace-after", c.openOn(1), held)
		c.watch(time.Minute, nil)
		equal(c, "its groups after that", c.memberships(1), 0)
		equal(c, "bytes copied", c.takeCopied(), int64(held)*gib)
		successors := map[config.ServerID]bool{}
		for old := range before.Groups() {
			if slot := slices.Index(old.Holders, 1); slot >= 0 {
				g := c.config().Group(old.ID)
				successors[g.Holders[slot]] = true
				equal(c, "it spans the zones", spansZones(g), true)
			}
		}
		equal(c, "successors, of the seven in its zone", len(successors), 7)
	})
}

func TestRepairsArePacedAndTheLeastRedundantGoFirst(t *testing.T) {
	withGroups(t, 6, func(c *cluster) {
		c.stall(true, 3, 4, 5, 6)
		c.kill(1, 2)
		for len(c.moving()) == 0 {
			time.Sleep(core.Tick)
		}
		for _, g := range c.moving() {
			equal(c, "one of the first groups to move has lost two holders", g.HasMember(1) && g.HasMember(2), true)
		}
	})
	withGroups(t, 6, func(c *cluster) {
		c.stall(true, 4)
		c.kill(1)
		c.watch(2*time.Minute, nil)
		equal(c, "moves to one server at once", len(c.moving()), groups.MaxRepairMoves)
	})
}

func TestAGroupGivesUpOnOneMemberAtMost(t *testing.T) {
	withGroups(t, 9, func(c *cluster) {
		shared := len(c.withBoth(1, 2))
		c.kill(1)
		c.stall(true, 4, 7)
		c.watch(70*time.Second, nil)
		c.kill(2)
		c.stall(false, 4, 7)
		c.watch(3*time.Minute, nil)
		equal(c, "groups that wait for one of the two", c.incomplete(), shared)
		equal(c, "slots left on the two", len(c.groups(func(g *config.Group) bool { return g.HasHolder(1) || g.HasHolder(2) })), 0)

		// Either will do, even the one that was given up.
		c.boot(1, true)
		c.watch(time.Minute, nil)
		equal(c, "groups that wait once s1 is back", c.incomplete(), 0)
		equal(c, "groups that need s2", c.memberships(2), 0)
	})
}

func TestAServerThatIsGivenASlotAgainIsNoLongerGivenUp(t *testing.T) {
	withGroups(t, 4, func(c *cluster) {
		c.stall(true, 4)
		c.kill(1)
		c.watch(70*time.Second, nil)
		c.silence(false, 1)
		c.kill(4)
		c.watch(2*time.Minute, func() {
			if wrong := c.groups(func(g *config.Group) bool { return g.HasHolder(1) && slices.Contains(g.GivenUp, 1) }); len(wrong) > 0 {
				c.Fatalf("a holder is given up: %+v", wrong[0])
			}
		})
		equal(c, "groups that need s4", c.memberships(4), 0)
	})
}

func TestAGroupThatHasLostADiskGivesUpOnNobodyUnasked(t *testing.T) {
	withGroups(t, 9, func(c *cluster) {
		shared := len(c.withBoth(1, 2))
		c.kill(1)
		c.boot(2, false)
		c.watch(2*time.Minute, nil)
		equal(c, "groups that still wait for s1", c.memberships(1), shared)
		for g := range c.config().Groups() {
			equal(c, "members that are given up beside a lost disk", len(g.GivenUp), 0)
		}

		order := api.Salvage{Servers: []string{"s1"}}
		report := must(c.admin.Salvage(order))(c)
		equal(c, "groups at stake", len(report.Groups), shared)
		equal(c, "s2 is a survivor", slices.Contains(report.Groups[0].Survivors, "s2"), false)
		equal(c, "groups that wait, without confirmation", c.memberships(1), shared)
		order.Confirm = true
		must(c.admin.Salvage(order))(c)
		quiesce()
		equal(c, "incomplete groups", c.incomplete(), 0)
	})
}

// The server reports the failure of a disk for pieces only until the group has a new epoch.
func TestANewControllerKnowsThatAGroupHasLostADisk(t *testing.T) {
	withGroups(t, 9, func(c *cluster) {
		g := c.withBoth(2, 1)[0]
		report := func(lost config.Epoch) {
			c.editHolder(2, func(h *holder) { h.groups[g.ID] = wire.GroupProgress{Lost: lost} })
			quiesce()
		}
		c.kill(1)
		report(g.Epoch)
		report(0)
		c.failOver()
		c.watch(3*time.Minute, nil)
		equal(c, "groups that still wait for s1", c.memberships(1), 1)
	})
}

func TestSalvageGivesUpOnTwoHolders(t *testing.T) {
	withGroups(t, 6, func(c *cluster) {
		shared := len(c.withBoth(1, 2))
		c.kill(1, 2)
		report := must(c.admin.Salvage(api.Salvage{Servers: []string{"s1", "s2"}, Confirm: true}))(c)
		equal(c, "groups at stake", len(report.Groups), shared)
		equal(c, "the size of one", report.Groups[0].Bytes, gib)
		time.Sleep(30 * time.Second)
		equal(c, "groups that need either", c.memberships(1)+c.memberships(2), 0)
	})
}

func TestAServerWithAnEmptyDiskIsRefilledInPlace(t *testing.T) {
	withGroups(t, 6, func(c *cluster) {
		used := c.usedOn(1)
		c.editHolder(1, func(h *holder) { clear(h.groups) })
		c.boot(1, false)
		c.watch(2*time.Minute, nil)
		equal(c, "bytes copied", c.takeCopied(), used)
		equal(c, "bytes on s1", c.usedOn(1), used)
		equal(c, "incomplete groups", c.incomplete(), 0)
	})
}

func TestNoHolderIsReplacedInAMassOutage(t *testing.T) {
	withGroups(t, 9, func(c *cluster) {
		c.kill(1, 4, 7)
		c.watch(2*time.Minute, nil)
		equal(c, "bytes copied", c.takeCopied(), 0)
	})
}

func TestAFullHolderLosesOnlyTheSlotsThatItCannotFill(t *testing.T) {
	withGroups(t, 6, func(c *cluster) {
		g, held := c.groups(func(g *config.Group) bool { return g.HasHolder(1) })[0], c.usedOn(1)
		c.setCapacity(held, 1)
		c.mu.Lock()
		c.stored[g.ID] += gib
		c.mu.Unlock()
		c.watch(50*time.Second, nil)
		equal(c, "it holds the slot before replace-after", c.config().Group(g.ID).HasHolder(1), true)
		c.watch(20*time.Second, nil)
		equal(c, "it is a member after that", c.config().Group(g.ID).HasMember(1), false)
		equal(c, "the bytes that it keeps", c.usedOn(1), held-gib)
	})
}

func TestGroupsOpenedWithoutAZoneGetItBack(t *testing.T) {
	withGroups(t, 4, func(c *cluster) {
		c.kill(2)
		c.store(mib)
		flawed := func() int {
			return len(c.groups(func(g *config.Group) bool { return !spansZones(g) }))
		}
		equal(c, "there are groups in two zones", flawed() > 0, true)
		c.silence(false, 2)
		quiesce()
		equal(c, "groups in two zones", flawed(), 0)
	})
}
