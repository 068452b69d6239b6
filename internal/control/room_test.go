package control

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const (
	mib    = 1 << 20
	plenty = 1 << 50
)

func (c *cluster) diskOf(id config.ServerID) wire.Usage {
	c.mu.Lock()
	defer c.mu.Unlock()
	if usage, ok := c.disks[id]; ok {
		return usage
	}
	return c.holder(id).recordsDisk()
}

// setDisks returns when the controller has heard.
func (c *cluster) setDisks(usage wire.Usage, ids ...config.ServerID) {
	c.mu.Lock()
	for _, id := range ids {
		c.disks[id] = usage
	}
	c.mu.Unlock()
	time.Sleep(2 * reportEvery)
}

func (c *cluster) leaveRoom(room int64, ids ...config.ServerID) {
	c.setDisks(wire.Usage{Free: 32*mib + room, Reserved: 32 * mib}, ids...)
}

// strangers returns the servers that do not own b0.
func (c *cluster) strangers() (ids []config.ServerID) {
	owners := c.route().Last().Owners
	for s := range c.config().Servers() {
		if !owners.Has(s.ID) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

func TestStatusAndWaitTellOfAFullDisk(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(12)
		c.work(true)
		short := func(reason string) {
			c.Helper()
			equal(c, "routes short", c.counts().Short, c.naming(1))
			equal(c, "routes out of space", c.counts().Full, 0)
			must(c.admin.Wait(c.Context(), api.Settled, time.Second, nil))(c)
			_, err := c.admin.Wait(c.Context(), api.Complete, time.Second, nil)
			c.refused(err, reason)
		}
		c.leaveRoom(0, 1)
		short("disks full: [s1]")
		c.setDisks(wire.Usage{Free: plenty, Behind: true}, 1)
		short("catching up after a full disk: [s1]")
		c.leaveRoom(mib, 1)
		equal(c, "routes short", c.counts().Short, 0)
		c.complete()
	})
}

func TestNewBucketsAvoidFullServers(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.leaveRoom(0, 1, 4) // a whole zone
		c.create(20)
		equal(c, "routes on full servers", c.naming(1)+c.naming(4), 0)
		c.leaveRoom(0, 2, 3, 5)
		equal(c, "the answer with one server left", c.change(wire.BucketChange{Name: "more"}).Status, wire.Full)
	})
}

func TestOrdersGoWhereThereIsRoomOrAreRefused(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		c.measure(100*mib, 0)
		others, owner := c.strangers(), name(c.route().Last().Owners[0])
		c.leaveRoom(50*mib, others...)
		_, err := c.admin.Move(api.Move{Bucket: "b0", Replace: 1})
		c.refused(err, `no room for a route of bucket "b0": its records need 100.0 MiB`)
		_, err = c.admin.Drain(api.Drain{Server: owner})
		c.refused(err, "no room")
		equal(c, "the routes that a split moves", must(c.admin.Split(api.Split{Order: api.Order{DryRun: true}, Bucket: "b0"}))(c).Routes, 0)

		c.leaveRoom(0, others...)
		_, err = c.admin.Move(api.Move{Bucket: "b0", Replace: 1, For: time.Hour})
		c.refused(err, "no room")

		for _, roomy := range others {
			c.leaveRoom(0, others...)
			c.leaveRoom(200*mib, roomy)
			_, err = c.admin.Move(api.Move{Bucket: "b0", Replace: 2})
			c.refused(err, "no room")
			moved := c.move(api.Move{Bucket: "b0", Replace: 1, In: time.Hour})
			equal(c, "the move goes to the server with room", c.route().Planned[0].Owners.Has(roomy), true)
			c.cancel(moved)
		}
	})
}

func TestPlannedMovesUseUpRoom(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.create(3)
		c.measure(100*mib, 0)
		c.boot(4, true)
		c.leaveRoom(250*mib, 4)
		_, err := c.admin.Move(api.Move{Routes: 3, To: "s4", In: time.Hour})
		c.refused(err, "s4 has 27.3 MiB left")
		c.move(api.Move{Bucket: "b0", To: "s4", In: time.Hour})
		c.setDisks(wire.Usage{Used: 100 * mib, Free: 150 * mib}, 4) // what it has copied ahead counts only once
		c.move(api.Move{Bucket: "b1", To: "s4", In: time.Hour})
		_, err = c.admin.Move(api.Move{Bucket: "b2", To: "s4", In: time.Hour})
		c.refused(err, "no room")
	})
}

func TestAPlannedWindowWaitsForOwnersThatHaveFilledUp(t *testing.T) {
	withCluster(t, 5, Options{}, func(c *cluster) {
		c.create(1)
		c.work(true)
		others := c.strangers()
		c.move(api.Move{Bucket: "b0", Replace: 2, In: 10 * time.Second})
		c.leaveRoom(0, others...)
		time.Sleep(time.Minute)
		equal(c, "the last window", c.route().Last().Num, 1)
		c.leaveRoom(plenty, others...)
		c.complete()
		equal(c, "the move took place", c.route().Last().Owners.Has(others[0]), true)
	})
}

func TestADeadServerIsReplacedOnlyByOnesWithRoom(t *testing.T) {
	withCluster(t, 6, replacing(8), func(c *cluster) {
		c.create(1)
		c.work(true)
		c.measure(100*mib, 0)
		others, dead := c.strangers(), c.route().Last().Owners[0]
		c.leaveRoom(50*mib, others...)
		c.kill(dead)
		time.Sleep(2 * time.Minute)
		equal(c, "routes leaving with nowhere to go", len(c.leavingNow(dead)), 0)
		roomy := others[slices.IndexFunc(others, func(id config.ServerID) bool { return id%3 != dead%3 })]
		c.leaveRoom(plenty, roomy)
		time.Sleep(10 * time.Second)
		equal(c, "the server with room took over", c.route().Last().Owners.Has(roomy), true)
	})
}

func TestARouteThatCannotStoreFilesLeavesItsFullOwners(t *testing.T) {
	for name, second := range map[string]func(*cluster, config.ServerID){
		"two full":          func(c *cluster, id config.ServerID) { c.leaveRoom(0, id) },
		"one full one dead": func(c *cluster, id config.ServerID) { c.kill(id) },
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 6, Options{}, func(c *cluster) {
				c.create(1)
				c.work(true)
				owners, others := c.route().Last().Owners, c.strangers()
				c.leaveRoom(0, owners[0])
				time.Sleep(time.Minute)
				equal(c, "the owners while two can store files", c.route().Last().Owners, owners)
				c.leaveRoom(0, others...)
				second(c, owners[1])
				time.Sleep(time.Minute)
				equal(c, "the owners while no server has room", c.route().Last().Owners, owners)
				equal(c, "routes out of space", c.counts().Full, 1)
				c.leaveRoom(plenty, others...)
				time.Sleep(10 * time.Second)
				equal(c, "the full server is an owner", c.route().Last().Owners.Has(owners[0]), false)
				equal(c, "routes out of space", c.counts().Full, 0)
			})
		})
	}
}

func TestARebalanceFillsNoDiskAndRelievesAFullOne(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.create(100)
		c.measure(10*mib, 0)
		c.setDisks(wire.Usage{Used: 400 * mib, Free: mib, Reserved: mib}, 2)
		_, err := c.admin.Rebalance(api.Rebalance{})
		c.refused(err, "the disk of s2 is full")
		c.boot(4, true) // in the zone of s1
		c.boot(5, true) // in that of s2
		c.leaveRoom(110*mib, 4)
		c.follow(must(c.admin.Rebalance(api.Rebalance{}))(c))
		if small, full := c.naming(4), c.naming(2); small < 5 || small > 9 || full > 36 {
			c.Errorf("a server with room for 10 routes got %d, and one with room for 36 kept %d", small, full)
		}
	})
}

func TestARedeployLendsNothingToAFullServer(t *testing.T) {
	withFleet(t, 4, 1, func(f *fleet) {
		owners, full := f.route().Last().Owners, f.strangers()[0]
		f.leaveRoom(0, full)
		f.fails(f.restart, "the disk of "+name(full)+" is full")
		equal(f.cluster, "the owners", f.route().Last().Owners, owners)
	})
}
