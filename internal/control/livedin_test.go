package control

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

const (
	livedInCapacity = 1000 * gib
	livedInBuckets  = 300
	// filesPerRecordByte is what files of 300 KB take for each byte of their records.
	filesPerRecordByte = 1200
)

// join starts an empty server with three disks of unequal size. The first, which has the records, is the smallest.
func (c *cluster) join(id config.ServerID) {
	c.editHolder(id, func(h *holder) { h.capacity, h.shares = livedInCapacity, []int64{15, 35, 50} })
	c.boot(id, true)
}

func (c *cluster) storedBytes() (bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, size := range c.stored {
		bytes += size
	}
	return bytes
}

// fill writes files of 300 KB until the servers are that full, taken together. Like writers, it passes over a group with a full holder.
func (c *cluster) fill(share float64, random *rand.Rand) {
	for float64(config.Copies*c.storedBytes()) < share*float64(c.config().ServerCount()*livedInCapacity) {
		quiesce()
		c.mu.Lock()
		used := map[config.ServerID]int64{}
		for id, h := range c.holders {
			used[id] = h.used()
		}
		for g := range c.config().Groups() {
			more := random.Int64N(gib)
			if !g.Closed && core.CountFunc(g.Holders, func(id config.ServerID) bool { return used[id]+more > livedInCapacity-gib }) == 0 {
				c.stored[g.ID] += more
				for _, id := range g.Holders {
					used[id] += more
				}
			}
		}
		c.mu.Unlock()
		time.Sleep(2 * reportEvery)
	}
	c.measureStored()
	c.takeCopied()
}

// measureStored has the owners report equal shares of the stored files, and returns the size of a bucket's records.
func (c *cluster) measureStored() (records int64) {
	files := c.storedBytes() / livedInBuckets
	c.measureFiles(files, files/filesPerRecordByte, 0)
	quiesce()
	return files / filesPerRecordByte
}

// withLivedInFleet runs a test on servers that are three quarters full, of which half joined later.
// Nobody has rebalanced them, so the first half have next to no room.
func withLivedInFleet(t *testing.T, servers config.ServerID, test func(*cluster)) {
	withCluster(t, 0, replacing(256), func(c *cluster) {
		random := rand.New(rand.NewPCG(1, 1))
		for id := range servers / 2 {
			c.join(id + 1)
		}
		c.create(livedInBuckets)
		c.work(true)
		c.fill(0.5, random)
		for id := servers / 2; id < servers; id++ {
			c.join(id + 1)
		}
		c.fill(0.75, random)
		test(c)
	})
}

func (c *cluster) wantZonesApart() {
	c.Helper()
	equal(c, "groups with bytes that leave out a zone", len(c.groups(func(g *config.Group) bool { return c.stored[g.ID] > 0 && !spansZones(g) })), 0)
	for r := range c.config().Routes() {
		equal(c, "a route spans the zones", spansZones(&config.Group{Holders: r.Last().Owners[:]}), true)
	}
}

func TestEveryOrderGoesThroughOnALivedInFleet(t *testing.T) {
	t.Parallel()
	for name, order := range map[string]func(*cluster){
		"move": func(c *cluster) {
			for replace := 3; replace > 0; replace-- {
				records := c.measureStored()
				moved := c.move(api.Move{Routes: livedInBuckets, Replace: replace})
				c.follow(moved)
				equal(c, "the bytes that it announced", moved.Bytes, int64(replace)*livedInBuckets*records)
			}
			equal(c, "bytes of pieces copied", c.takeCopied(), 0)
		},
		"loan": func(c *cluster) {
			c.move(api.Move{From: "s1", For: 10 * time.Second})
			c.complete()
		},
		"split": func(c *cluster) {
			c.follow(must(c.admin.Split(api.Split{Bucket: "b0"}))(c))
			halves := c.routes()
			equal(c, "owners that differ between the halves", replaced(halves[0].Last().Owners, halves[1].Last().Owners), 3)
		},
		"drain": func(c *cluster) {
			c.follow(must(c.admin.Drain(api.Drain{Server: "s1"}))(c))
			equal(c, "its routes and groups", c.naming(1)+c.memberships(1), 0)
		},
		"rebalance": func(c *cluster) {
			c.follow(must(c.admin.Rebalance(api.Rebalance{}))(c))
			for _, id := range c.serverIDs() {
				if routes, fair := c.naming(id), 3*livedInBuckets/c.config().ServerCount(); max(routes-fair, fair-routes) > 1 {
					c.Errorf("s%d has %d routes, and its due is %d", id, routes, fair)
				}
			}
		},
		"replacement": func(c *cluster) {
			c.kill(1)
			time.Sleep(time.Minute)
			c.complete()
			equal(c, "its routes and groups", c.naming(1)+c.memberships(1), 0)
			c.kill(2)
			equal(c, "routes that a second death stops", c.counts().Refusing, 0)
		},
		"redeploy": func(c *cluster) {
			f := newFleet(c)
			f.finish()
			equal(c, "servers restarted", len(f.restarts), c.config().ServerCount())
		},
	} {
		t.Run(name, func(t *testing.T) {
			withLivedInFleet(t, 18, func(c *cluster) {
				order(c)
				c.wantZonesApart()
			})
		})
	}
}

func TestARebalanceEvensOutALivedInFleetAndMovesLittle(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ servers, added config.ServerID }{{6, 0}, {12, 0}, {12, 3}, {24, 3}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			withLivedInFleet(t, test.servers, func(c *cluster) {
				for id := range test.added {
					c.join(test.servers + id + 1)
				}
				quiesce()
				fair := float64(config.Copies*c.storedBytes()) / float64(test.servers+test.added)
				var least, worst float64
				for _, id := range c.serverIDs() {
					least += max(0, fair-float64(c.usedOn(id)))
				}
				c.follow(must(c.admin.Rebalance(api.Rebalance{}))(c))
				quiesce()
				for _, id := range c.serverIDs() {
					worst = max(worst, math.Abs(float64(c.usedOn(id))/fair-1))
				}
				moved := float64(c.takeCopied()) / least
				c.Logf("moved %.2f of the least, and left a server %.1f%% from even", moved, 100*worst)
				if moved > 1.2 || worst > 0.05 {
					c.Fail()
				}
				c.wantZonesApart()
			})
		})
	}
}

func TestARouteWithADeadOwnerIsNotComplete(t *testing.T) {
	withCluster(t, 6, replacing(8), func(c *cluster) {
		c.create(1)
		c.work(true)
		c.measure(100*mib, 0)
		dead := c.route().Last().Owners[0]
		c.leaveRoom(50*mib, c.strangers()...)
		c.kill(dead)
		time.Sleep(2 * time.Minute)
		equal(c, "its groups", c.memberships(dead), 0)
		_, err := c.admin.Wait(c.Context(), api.Complete, time.Second, nil)
		c.refused(err, "1 of 1 routes and 0 of")
	})
}
