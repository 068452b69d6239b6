package control

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// crashLoop starts a server again and again. It reports for a time after each boot.
func (c *cluster) crashLoop(id config.ServerID, up, down, length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(down) {
		c.boot(id, true)
		time.Sleep(up)
		c.silence(true, id)
	}
}

func TestAServerInACrashLoopIsReplaced(t *testing.T) {
	for name, down := range map[string]time.Duration{"never found down": 500 * time.Millisecond, "down in between": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			withGroups(t, 6, func(c *cluster) {
				c.crashLoop(1, time.Second, down, 50*time.Second)
				equal(c, "it has groups before replace-after", c.memberships(1) > 0, true)
				c.crashLoop(1, time.Second, down, time.Minute)
				equal(c, "its routes and groups", c.naming(1)+c.memberships(1), 0)
				c.boot(1, true)
				time.Sleep(15 * time.Second)
				equal(c, "its health once it stays up", must(c.admin.Status())(c).Servers[0].Health, api.Up)
			})
		})
	}
}

func TestAServerThatServesBetweenRestartsIsNotReplaced(t *testing.T) {
	withGroups(t, 6, func(c *cluster) {
		slots := c.memberships(1)
		c.crashLoop(1, 15*time.Second, 3*time.Second, 3*time.Minute)
		equal(c, "its groups", c.memberships(1), slots)
	})
}
