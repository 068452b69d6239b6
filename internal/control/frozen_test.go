package control

import (
	"strings"
	"testing"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

func TestAnOrderIsRefusedWithoutEffectWhileMostServersAreDown(t *testing.T) {
	withCluster(t, 9, Options{}, func(c *cluster) {
		c.create(1)
		c.complete()
		most := []config.ServerID{1, 2, 3, 4, 5}
		c.log.freeze()
		c.kill(most...)
		for range 5 { // before the ledger has given up waiting, and after
			_, err := c.admin.Drain(api.Drain{Server: "s1"})
			if err == nil || !strings.HasPrefix(err.Error(), wire.ConfigFrozen) || strings.Contains(err.Error(), "doubt") {
				c.Errorf("the drain is not simply refused: %v", err)
			}
			if s := must(c.admin.Status())(c); !strings.HasPrefix(s.Frozen, wire.ConfigFrozen) {
				c.Errorf("status says %q", s.Frozen)
			}
		}
		c.log.thaw()
		c.silence(false, most...)
		quiesce()
		equal(c, "when s1 leaves", c.config().Server(1).Leaves, 0)
		equal(c, "what status says", must(c.admin.Status())(c).Frozen, "")
		must(c.admin.Drain(api.Drain{Server: "s1"}))(c)
	})
}

// Servers that are starting, and so do not report, still note versions. Those that were declared lost are not asked.
func TestOnlyTheLedgerDecidesThatTheConfigIsFrozen(t *testing.T) {
	withCluster(t, 9, Options{}, func(c *cluster) {
		c.create(1)
		c.kill(1, 2, 3, 4, 5)
		equal(c, "what status says", must(c.admin.Status())(c).Frozen, "")
		must(c.admin.Drain(api.Drain{Server: "s1"}))(c)
	})
}
