package control

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// A move takes a second owner from one zone rather than one that is down.
func TestCrowdedRoutesAreShownAndAwaitedUntilTheyMoveApart(t *testing.T) {
	withCluster(t, 9, Options{}, func(c *cluster) {
		c.create(4)
		c.complete()
		equal(c, "crowded routes at first", c.counts().Crowded, 0)

		c.kill(3, 6, 9)
		c.move(api.Move{Routes: 4, Replace: 3, In: 5 * time.Second})
		time.Sleep(time.Minute)
		equal(c, "crowded routes after the move", c.counts().Crowded, 4)

		c.measure(gib, 0)
		c.leaveRoom(gib/2, 3, 6, 9)
		c.silence(false, 3, 6, 9)
		time.Sleep(time.Minute)
		made := c.windowsMade()
		time.Sleep(time.Minute)
		equal(c, "the windows while the zone has no room", c.windowsMade(), made)
		equal(c, "the routes that a wait is for", must(c.admin.Status())(c).Awaited.Complete, 4)
		c.waitIsHeldUp("have two copies in one zone")

		c.leaveRoom(100*gib, 3, 6, 9)
		c.complete()
		equal(c, "crowded routes once it has room", c.crowded(), 0)
		equal(c, "the windows that they took", c.windowsMade(), made+4)
	})
}

func TestSeparatingLeavesStandingWhatAnOrderDid(t *testing.T) {
	for slot := range config.Copies {
		withCluster(t, 6, Options{}, func(c *cluster) {
			c.create(1)
			c.complete()
			twinOf := func(id config.ServerID) config.ServerID { return (id+2)%6 + 1 }
			owners := c.route().Last().Owners
			from, to := owners[slot], twinOf(owners[(slot+1)%config.Copies])
			c.move(api.Move{From: name(from), To: name(to)})
			c.complete()
			if now := c.route().Last().Owners; c.crowded() > 0 || now.Has(from) || !now.Has(to) {
				c.Errorf("after a move from %d to %d, the route is on %v", from, to, now)
			}
		})
	}
}
