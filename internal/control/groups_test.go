package control

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/groups"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

const gib = 1 << 30

// wantOpen checks that each server holds about that many open groups.
func (c *cluster) wantOpen(want int, ids ...config.ServerID) {
	c.Helper()
	for _, id := range ids {
		if got := c.openOn(id); got < want*3/4 || got > want*5/4 {
			c.Errorf("s%d holds %d open groups, want about %d", id, got, want)
		}
	}
}

func (c *cluster) serverIDs() (ids []config.ServerID) {
	for s := range c.config().Servers() {
		ids = append(ids, s.ID)
	}
	return ids
}

func (c *cluster) openWithoutZones() int {
	return len(c.groups(func(g *config.Group) bool { return !g.Closed && !spansZones(g) }))
}

func TestGroupsExistWithTheThirdServerAndSpreadByTheFirstBucket(t *testing.T) {
	withCluster(t, 2, Options{}, func(c *cluster) {
		quiesce()
		equal(c, "groups on two servers", c.config().LastGroup, 0)
		c.boot(3, true)
		time.Sleep(2 * core.Tick)
		c.wantOpen(place.GroupsPerServer, 1, 2, 3)
		for id := range config.ServerID(9) {
			c.boot(4+id, true)
		}
		c.create(1)
		c.wantOpen(place.GroupsPerServer, c.serverIDs()...)
		equal(c, "open groups that leave out a zone", c.openWithoutZones(), 0)
	})
}

func TestServersThatJoinOneByOneGetTheirShareOfOpenGroups(t *testing.T) {
	t.Parallel()
	for name, bytes := range map[string]int64{"empty": 0, "in use": mib} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, Options{}, func(c *cluster) {
				c.create(1)
				for id := range config.ServerID(21) {
					c.store(bytes)
					c.boot(4+id, true)
					quiesce()
					equal(c, "bytes copied", c.takeCopied(), 0)
				}
				c.wantOpen(place.GroupsPerServer, c.serverIDs()...)
				equal(c, "open groups that leave out a zone", c.openWithoutZones(), 0)
				cfg := c.config()
				c.Logf("%d groups in all", cfg.LastGroup)
				equal(c, "at most three times the groups needed", int(cfg.LastGroup) <= 24*place.GroupsPerServer, true)
				quiesce()
				equal(c, "the version once nothing changes", c.config().Version, cfg.Version)
			})
		})
	}
}

func TestOpenGroupsFollowDiskSizes(t *testing.T) {
	withCluster(t, 9, Options{}, func(c *cluster) {
		c.create(1)
		c.setCapacity(1000*gib, c.serverIDs()...)
		c.setCapacity(4000*gib, 1)
		quiesce()
		c.wantOpen(2*place.GroupsPerServer, 1)
		c.wantOpen(place.GroupsPerServer/2, 4, 7)
		c.wantOpen(place.GroupsPerServer, 2, 3, 5, 6, 8, 9)
	})
}

func TestALargeGroupMakesWayUntilItShrinks(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		c.setCapacity(groups.SlotsPerServer*gib, c.serverIDs()...)
		quiesce()
		first := c.groups(func(g *config.Group) bool { return !g.Closed })
		c.store(gib)
		equal(c, "a large group is open", slices.ContainsFunc(first, func(g *config.Group) bool { return !c.config().Group(g.ID).Closed }), false)
		c.wantOpen(place.GroupsPerServer, c.serverIDs()...)

		groups := c.config().LastGroup
		c.mu.Lock()
		for id := range c.stored {
			c.stored[id] = mib
		}
		c.mu.Unlock()
		c.store(gib)
		c.wantOpen(place.GroupsPerServer, c.serverIDs()...)
		if added := c.config().LastGroup - groups; added > 6 {
			c.Errorf("%d groups were added, though %d had room again", added, len(first))
		}
	})
}

func TestWritersFindThreeHoldersWithAnyOneServerDeadOrFull(t *testing.T) {
	for _, servers := range []int{4, 5, 6, 9} {
		withCluster(t, servers, Options{}, func(c *cluster) {
			c.create(1)
			c.store(mib)
			for _, id := range c.serverIDs() {
				check := func(state string) {
					quiesce()
					if without := c.groups(func(g *config.Group) bool { return !g.Closed && !g.HasHolder(id) }); len(without) < 10 {
						c.Errorf("of %d servers s%d is %s, and only %d open groups do without it", servers, id, state, len(without))
					}
				}
				c.kill(id)
				check("dead")
				c.silence(false, id)
				c.setCapacity(c.usedOn(id), id)
				check("full")
				c.setCapacity(plenty, id)
				quiesce()
				equal(c, "open groups that leave out a zone", c.openWithoutZones(), 0)
			}
		})
	}
}

func TestAShortOutageChangesNoGroupWhereWritersHaveOthers(t *testing.T) {
	withCluster(t, 12, Options{}, func(c *cluster) {
		c.create(1)
		c.store(mib)
		groups := slices.Collect(c.config().Groups())
		c.kill(1)
		quiesce()
		c.kill(4, 7, 10)
		quiesce()
		equal(c, "the groups are the same", slices.Equal(slices.Collect(c.config().Groups()), groups), true)
	})
}

// withReplacedServer runs a cluster of four, whose s4 has died and been replaced.
func withReplacedServer(t *testing.T, test func(*cluster)) {
	settings := config.Settings{RenewEvery: time.Hour, ReplaceAfter: 10 * time.Second, ReplaceRoutes: 256}
	withCluster(t, 4, Options{Settings: settings}, func(c *cluster) {
		c.create(1)
		c.store(mib)
		c.work(true)
		c.kill(4)
		time.Sleep(2 * settings.ReplaceAfter)
		c.complete()
		equal(c, "s4 is a member", c.config().IsMember(4), false)
		test(c)
	})
}

// With a slot it would count among "most servers" again, and one more dead machine would then stop the config.
func TestAReplacedServerGetsNoNewGroupWhenAnotherDies(t *testing.T) {
	withReplacedServer(t, func(c *cluster) {
		c.kill(1)
		time.Sleep(2 * c.config().Settings.ReplaceAfter)
		equal(c, "s4 is a member", c.config().IsMember(4), false)
	})
}

// Its groups may since have been deleted, or have completed under a format that kept no trace of it.
func TestAReplacedServerIsNoVoterThoughNoGroupRemembersIt(t *testing.T) {
	withReplacedServer(t, func(c *cluster) {
		forgetful := must(config.Decode(c.config().Encode()))(c)
		for g := range forgetful.Groups() {
			g.Unheard = nil
		}
		equal(c, "voters", len(forgetful.Voters()), 3)
	})
}
