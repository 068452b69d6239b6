package control

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// withUnequalPlaces runs a test on 20 servers that hold routes and bytes. Zone z0 has six of them, which is under a third.
// In z1, which has seven, s1, s4 and s7 share a host.
func withUnequalPlaces(t *testing.T, test func(*cluster)) {
	withCluster(t, 0, replacing(256), func(c *cluster) {
		for id := config.ServerID(1); id <= 20; id++ {
			req, host := c.registration(id, true), id
			if id == 4 || id == 7 {
				host = 1
			}
			req.Register.Boot.Address = fmt.Sprintf("m%d:%d", host, id)
			equal(c, "the answer to Register", c.call(req).Status, wire.OK)
		}
		c.create(60)
		c.work(true)
		c.store(gib)
		test(c)
	})
}

func (c *cluster) wantNothingReplaced(when string, ids ...config.ServerID) {
	c.Helper()
	equal(c, "bytes copied "+when, c.takeCopied(), 0)
	for _, id := range ids {
		equal(c, "routes leaving "+when, len(c.leavingNow(id)), 0)
		equal(c, "it has routes "+when, c.naming(id) > 0, true)
	}
}

func TestASmallZoneIsWaitedForAndThenGetsTimeToBoot(t *testing.T) {
	withUnequalPlaces(t, func(c *cluster) {
		zone := []config.ServerID{3, 6, 9, 12, 15, 18}
		c.kill(zone...)
		time.Sleep(90 * time.Second)
		c.wantNothingReplaced("in the outage", zone...)
		equal(c, "status shows it", must(c.admin.Status())(c).MassOutage, true)
		c.silence(false, zone[:5]...)
		time.Sleep(55 * time.Second)
		c.wantNothingReplaced("while the zone boots", zone...)
		time.Sleep(40 * time.Second)
		equal(c, "routes and groups of the one that stayed down", c.naming(18)+c.memberships(18), 0)
	})
}

func TestAHostIsWaitedForWhileAnotherServerIsReplaced(t *testing.T) {
	withUnequalPlaces(t, func(c *cluster) {
		c.kill(1, 4, 7)
		time.Sleep(90 * time.Second)
		c.wantNothingReplaced("in the outage", 1, 4, 7)
		c.kill(2)
		time.Sleep(70 * time.Second)
		equal(c, "the other's slots are refilled", c.takeCopied() > 0, true)
		equal(c, "routes leaving the host", len(c.leavingNow(1)), 0)
	})
}

func TestRepairLeavesRoomForWrites(t *testing.T) {
	withGroups(t, 14, func(c *cluster) {
		var capacity int64
		for _, id := range c.serverIDs() {
			capacity = max(capacity, c.usedOn(id)*5/4)
		}
		c.setCapacity(capacity, c.serverIDs()...)
		c.kill(1, 4)
		c.watch(3*time.Minute, nil)
		equal(c, "something was repaired", c.takeCopied() > 0, true)
		fullest := func() (most int64) {
			for _, id := range c.serverIDs() {
				most = max(most, c.usedOn(id))
			}
			return most
		}
		if fullest() > capacity*9/10 {
			c.Fatalf("repair has filled a server to %d%%", 100*fullest()/capacity)
		}
	})
}

func TestAServerThatOthersHearIsNotReplaced(t *testing.T) {
	withGroups(t, 6, func(c *cluster) {
		slots := c.memberships(1)
		c.kill(1)
		for range 120 {
			c.members[0].heartbeats.Hear(wire.Sender{Server: 2, Boot: c.config().Server(2).Boot}, &wire.Report{Term: 1, Heard: []config.ServerID{1}})
			time.Sleep(time.Second)
		}
		equal(c, "bytes copied", c.takeCopied(), 0)
		equal(c, "its groups", c.memberships(1), slots)
		time.Sleep(90 * time.Second)
		equal(c, "its groups once nobody hears it", c.memberships(1), 0)
	})
}
