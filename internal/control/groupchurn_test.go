package control

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// Orders, faults and changes of controller come in any order. No change is invalid, rule B7 holds throughout, and
// once every server is back the groups heal and then stay as they are.
func TestGroupsHealAfterChurn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			settings := config.DefaultSettings()
			settings.ReplaceAfter = 4 * time.Second
			withCluster(t, 4+int(seed%5), Options{Settings: settings}, func(c *cluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				c.create(1)
				c.work(true)
				c.store(gib)
				for range 30 {
					c.disturb(random)
					c.watch(time.Duration(random.IntN(5000))*time.Millisecond, nil)
				}
				for _, id := range c.serverIDs() {
					c.stall(false, id)
					c.setCapacity(plenty, id)
					c.boot(id, true)
				}
				c.complete()
				c.watch(10*time.Second, nil)
				version := c.config().Version
				c.watch(10*time.Second, nil)
				equal(c, "the version once all has healed", c.config().Version, version)
				equal(c, "there is a group to write to", c.groupCounts().Writable > 0, true)
			})
		})
	}
}

// disturb ignores refusals, which many of its orders deserve.
func (c *cluster) disturb(random *rand.Rand) {
	id := config.ServerID(1 + random.IntN(c.config().ServerCount()))
	switch random.IntN(11) {
	case 0, 1:
		c.silence(true, id)
	case 2, 3:
		c.boot(id, true)
	case 4:
		c.boot(config.ServerID(c.config().ServerCount()+1), true)
	case 5:
		c.stall(random.IntN(2) == 0, id)
	case 6:
		c.setCapacity(c.usedOn(id), id)
	case 7:
		_, _ = c.admin.Drain(api.Drain{Server: name(id)})
	case 8:
		_, _ = c.admin.Rebalance(api.Rebalance{})
	case 9:
		_, _ = c.admin.Cancel(c.config().LastPlan.String())
	case 10:
		c.failOver()
	}
}
