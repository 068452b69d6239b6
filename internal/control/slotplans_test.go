package control

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/control/groups"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

func TestADrainMovesEverySlotAndGivesUpOnNobody(t *testing.T) {
	withGroups(t, 9, func(c *cluster) {
		used, slots := c.usedOn(1), c.memberships(1)
		dry := must(c.admin.Drain(api.Drain{Server: "s1", Order: api.Order{DryRun: true}}))(c)
		equal(c, "the slots of a dry run", dry.Slots, slots)
		equal(c, "its bytes", dry.Bytes, used)
		must(c.admin.Drain(api.Drain{Server: "s1", Order: api.Order{In: time.Minute}}))(c)
		time.Sleep(55 * time.Second)
		equal(c, "bytes copied before the start", c.takeCopied(), 0)
		equal(c, "open groups that it holds", c.openOn(1), 0)
		c.failOver()
		c.watch(time.Minute, func() {
			equal(c, "groups that give up on a server that is up", len(c.groups(func(g *config.Group) bool { return len(g.GivenUp) > 0 })), 0)
		})
		equal(c, "its groups", c.memberships(1), 0)
		equal(c, "bytes copied", c.takeCopied(), used)
		if a, b := c.usedOn(4), c.usedOn(7); max(a, b) > min(a, b)*12/10 {
			c.Errorf("the rest of its zone has %d and %d GiB", a/gib, b/gib)
		}
	})
}

func TestADrainIsRefusedWithoutRoomForThePieces(t *testing.T) {
	withGroups(t, 4, func(c *cluster) {
		c.setCapacity(c.usedOn(4)+5*gib, 4)
		_, err := c.admin.Drain(api.Drain{Server: "s1"})
		c.refused(err, "no room for its pieces of group")
		equal(c, "it is leaving", c.config().Server(1).Leaves, 0)
	})
}

func TestADrainGoesOnIfItsServerDies(t *testing.T) {
	withGroups(t, 6, func(c *cluster) {
		c.stall(true, 4)
		must(c.admin.Drain(api.Drain{Server: "s1"}))(c)
		quiesce()
		equal(c, "moves to one server at once", len(c.moving()), groups.MaxPlannedMoves)
		c.kill(1)
		c.stall(false, 4)
		c.watch(30*time.Second, nil)
		equal(c, "its groups", c.memberships(1), 0)
	})
}

func TestARebalanceEvensOutDisksBySizeAndMovesLittle(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		servers, added int
		size           float64 // of the new disks, relative to the old
	}{{3, 1, 1}, {3, 3, 1}, {6, 1, 1}, {9, 3, 2}, {12, 3, 0.5}, {60, 3, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			withGroups(t, test.servers, func(c *cluster) {
				random := rand.New(rand.NewPCG(1, 1))
				c.mu.Lock()
				for _, id := range slices.Sorted(maps.Keys(c.stored)) {
					c.stored[id] = (128 + random.Int64N(1792)) * mib
				}
				c.mu.Unlock()
				c.store(0)
				sizes := map[config.ServerID]float64{}
				for i := range test.servers + test.added {
					id := config.ServerID(i + 1)
					sizes[id] = plenty
					if i >= test.servers {
						sizes[id] *= test.size
						c.editHolder(id, func(h *holder) { h.capacity = int64(sizes[id]) })
						c.boot(id, true)
					}
				}
				quiesce()
				// Each zone has one copy of everything.
				fair := func(id config.ServerID) float64 {
					var used, size float64
					for _, rival := range c.serverIDs() {
						if rival%3 == id%3 {
							used, size = used+float64(c.usedOn(rival)), size+sizes[rival]
						}
					}
					return used * sizes[id] / size
				}
				var least, worst float64
				for id := range sizes {
					least += max(0, fair(id)-float64(c.usedOn(id)))
				}
				plan := must(c.admin.Rebalance(api.Rebalance{}))(c)
				c.watch(time.Minute, nil)
				for id := range sizes {
					worst = max(worst, math.Abs(float64(c.usedOn(id))-fair(id))/fair(id))
				}
				copied := c.takeCopied()
				c.Logf("moved %.2f of the least, and left a server %.1f%% from even", float64(copied)/least, 100*worst)
				if float64(copied) > 1.2*least || worst > 0.05 || copied != plan.Bytes {
					c.Errorf("it copied %d GiB, and foretold %d", copied/gib, plan.Bytes/gib)
				}
				equal(c, "groups that leave out a zone", len(c.groups(func(g *config.Group) bool { return !spansZones(g) })), 0)
				equal(c, "the slots of a second rebalance", must(c.admin.Rebalance(api.Rebalance{}))(c).Slots, 0)
			})
		})
	}
}

func TestCancellingARebalanceHandsItsSlotsBack(t *testing.T) {
	withGroups(t, 3, func(c *cluster) {
		c.boot(4, true)
		quiesce()
		later := must(c.admin.Rebalance(api.Rebalance{Order: api.Order{In: time.Minute}}))(c)
		equal(c, "slots that stay", c.cancel(later).SlotsUnplanned, later.Slots)
		time.Sleep(2 * time.Minute)
		equal(c, "bytes copied", c.takeCopied(), 0)

		c.stall(true, 4)
		now := must(c.admin.Rebalance(api.Rebalance{}))(c)
		quiesce()
		undone := c.cancel(now)
		equal(c, "slots that go back", undone.SlotsHandedBack, groups.MaxPlannedMoves)
		equal(c, "slots that stay", undone.SlotsUnplanned, now.Slots-groups.MaxPlannedMoves)
		time.Sleep(30 * time.Second)
		c.stall(false, 4)
		quiesce()
		equal(c, "bytes on the new server", c.usedOn(4), 0)
	})
}
