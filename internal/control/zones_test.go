package control

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
)

// A move takes a second owner from one zone rather than one that is down. Status shows that until a rebalance.
func TestStatusCountsRoutesThatAMoveCrowdedIntoOneZone(t *testing.T) {
	withCluster(t, 9, Options{}, func(c *cluster) {
		crowded := func() int {
			s, err := c.admin.Status()
			equal(c, "the error of status", err, nil)
			return s.Routes.Crowded
		}
		c.create(4)
		c.complete()
		equal(c, "crowded routes at first", crowded(), 0)

		c.kill(3, 6, 9)
		c.move(api.Move{Routes: 4, Replace: 3, In: 5 * time.Second})
		c.silence(false, 3, 6, 9)
		c.complete()
		equal(c, "crowded routes after the move", crowded(), 4)

		_, err := c.admin.Rebalance(api.Rebalance{})
		equal(c, "the error of rebalance", err, nil)
		c.complete()
		equal(c, "crowded routes after a rebalance", crowded(), 0)
	})
}
