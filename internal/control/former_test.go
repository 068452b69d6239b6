package control

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
)

func TestANewControllerKnowsThatAReplacedProcessMayTrustItsKeys(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		trust := func() time.Duration { return must(c.admin.Status())(c).FormerTrust }
		c.failOver()
		time.Sleep(time.Second)
		equal(c, "the trust, with no replacement", trust(), 0)

		c.kill(1)
		elsewhere := c.registration(1, false)
		elsewhere.Register.Boot.Address = "elsewhere:1"
		equal(c, "the boot elsewhere", c.call(elsewhere).Status, wire.OK)
		c.failOver()
		time.Sleep(time.Second)
		equal(c, "a revocation outwaits the replaced process", trust() >= api.KeysTrustedFor-time.Second, true)

		time.Sleep(2 * api.KeysTrustedFor)
		c.failOver()
		time.Sleep(time.Second)
		equal(c, "the trust, long afterwards", trust(), 0)
	})
}

func TestTheReplacementThatEndsAnUpgradeOutlastsItsController(t *testing.T) {
	withClusterAfter(t, historyAt(format.Five, config.ClusterID{Random: 7}, "s1"), 0, Options{}, func(c *cluster) {
		c.kill(1)
		time.Sleep(2 * api.KeysTrustedFor)
		elsewhere := c.registration(1, false)
		elsewhere.Register.Boot.Address = "elsewhere:1"
		equal(c, "the boot elsewhere", c.call(elsewhere).Status, wire.OK)
		time.Sleep(time.Second)
		equal(c, "the format", c.config().Format, format.Newest)
		trust := func() time.Duration {
			c.failOver()
			time.Sleep(time.Second)
			return must(c.admin.Status())(c).FormerTrust
		}
		equal(c, "a revocation outwaits the replaced process", trust() >= api.KeysTrustedFor-2*time.Second, true)
		time.Sleep(2 * api.KeysTrustedFor)
		equal(c, "the trust, long afterwards", trust(), 0)
	})
}
