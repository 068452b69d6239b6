package control

import (
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

func TestOnlyAClusterThatIsRestoredAsAWholeTakesPlainServersAgain(t *testing.T) {
	withCluster(t, 4, Options{}, func(c *cluster) {
		boot := func(id config.ServerID, folders config.Encryption, restored bool) wire.Status {
			request := c.registration(id, !restored)
			request.Register.Boot.Encryption, request.Register.Restored = folders, restored
			return c.call(request).Status
		}
		for _, id := range c.serverIDs() {
			boot(id, config.Protected, false)
		}
		l := c.ledgers[0]
		l.set(func() { l.allAnswered = true })
		time.Sleep(time.Second)
		for id := range config.ServerID(3) {
			c.kill(id + 1)
		}
		time.Sleep(2 * core.Silence)
		for id := range config.ServerID(3) {
			equal(c, "a restored server beside an encrypted one", boot(id+1, config.Plain, true), wire.Failed)
		}
		c.kill(4)
		time.Sleep(10 * time.Second)
		equal(c, "one of four", boot(1, config.Plain, true), wire.Failed)
		equal(c, "two of four", boot(2, config.Plain, true), wire.Failed)
		equal(c, "a new plain folder", boot(3, config.Plain, false), wire.Failed)
		equal(c, "encrypted so far", c.config().Encrypted, true)
		equal(c, "three of four", boot(3, config.Plain, true), wire.OK)
		equal(c, "encrypted in the end", c.config().Encrypted, false)
	})
}
