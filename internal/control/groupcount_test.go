package control

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/groups"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// overwriter replaces files at random. The replaced ones stay on the disks until it releases them.
type overwriter struct {
	*cluster
	random  *rand.Rand
	garbage map[record.GroupID]int64
}

// overwrite replaces that share of the live bytes, and reports whether there was room for all of it.
func (o *overwriter) overwrite(share float64) bool {
	const files = 500
	open := o.groups(func(g *config.Group) bool { return !g.Closed })
	o.mu.Lock()
	defer o.mu.Unlock()
	var live int64
	for id, bytes := range o.stored {
		live += bytes - o.garbage[id]
	}
	room, size, written := map[config.ServerID]int64{}, int64(share*float64(live)/files), int64(0)
	for id, h := range o.holders {
		room[id] = h.capacity - h.used()
	}
	added := map[record.GroupID]int64{}
	for tries := 0; tries < 10*files && written < files; tries++ {
		g := open[o.random.IntN(len(open))]
		if core.CountFunc(g.Holders, func(id config.ServerID) bool { return room[id] < size }) > 0 {
			continue
		}
		added[g.ID], written = added[g.ID]+size, written+1
		for _, id := range g.Holders {
			room[id] -= size
		}
	}
	for id, bytes := range o.stored {
		o.garbage[id] += int64(float64(bytes-o.garbage[id]) * float64(written*size) / float64(live))
	}
	for id, bytes := range added {
		o.stored[id] += bytes
	}
	return written == files
}

// release frees an eighth of the garbage.
func (o *overwriter) release() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for id, bytes := range o.garbage {
		o.stored[id] -= bytes / 8
		o.garbage[id] -= bytes / 8
	}
}

// The disks stay all but full, so groups close at their limit.
func TestOverwritingAddsNoGroupsOnceTheDisksHaveFilled(t *testing.T) {
	withBoundedGroups(t, 6, 1, func(c *cluster, random *rand.Rand) {
		o := overwriter{c, random, map[record.GroupID]int64{}}
		for range 300 {
			fitted := o.overwrite(0.02)
			time.Sleep(time.Second)
			if !fitted {
				o.release()
				time.Sleep(time.Second)
			}
		}
	})
}

// cram fills a server's disks with garbage, or drops that.
func (c *cluster) cram(id config.ServerID, full bool) {
	c.editHolder(id, func(h *holder) {
		delete(h.groups, record.MaxGroupID)
		if full {
			h.groups[record.MaxGroupID] = wire.GroupProgress{Bytes: h.capacity - h.used()}
		}
	})
}

// Each set of servers that have room asks for groups of its own, and some of those sets lack a zone.
func TestServersThatAreFullByTurnsAddNoGroups(t *testing.T) {
	t.Parallel()
	for _, turn := range []time.Duration{time.Second, 2 * groups.FullAfter} {
		t.Run(turn.String(), func(t *testing.T) {
			withBoundedGroups(t, 9, 2, func(c *cluster, random *rand.Rand) {
				for range 40 {
					for _, id := range c.serverIDs() {
						c.cram(id, random.IntN(2) == 0)
					}
					time.Sleep(turn)
					for _, g := range c.groups(func(g *config.Group) bool { return !g.Closed }) {
						c.mu.Lock()
						c.stored[g.ID] += mib
						c.mu.Unlock()
					}
				}
			})
		})
	}
}

// withBoundedGroups runs a test on servers that are 70% full, and then allows that multiple of the groups that they need.
func withBoundedGroups(t *testing.T, servers config.ServerID, allowance float64, test func(*cluster, *rand.Rand)) {
	withCluster(t, 0, Options{}, func(c *cluster) {
		random := rand.New(rand.NewPCG(1, 1))
		for id := range servers {
			c.join(id + 1)
		}
		c.create(livedInBuckets)
		c.work(true)
		c.fill(0.7, random)
		test(c, random)
		// A server needs enough closed groups to fill it, and the open ones.
		most := allowance * float64(servers) * (groups.SlotsPerServer/groups.ReopenBelow + place.GroupsPerServer) / config.Copies
		made := c.config().LastGroup
		c.Logf("%d groups were made", made)
		if float64(made) > most {
			c.Errorf("%.0f are enough", most)
		}
	})
}
