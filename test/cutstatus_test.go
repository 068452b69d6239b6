package test

import (
	"fmt"
	"testing"

	"baton.example/baton/internal/ops/local"
)

// pidsOf is a cut's only.
func (c *cluster) pidsOf(names ...string) map[string]func() int {
	pids := map[string]func() int{}
	for _, name := range names {
		pids[name] = func() int { return c.PID(name) }
	}
	return pids
}

func TestRoutesAreExposedWhileTwoOfTheirOwnersAreCutApart(t *testing.T) {
	share(t)
	links := &network{t: t}
	c := startCluster(t, local.Options{Servers: 3, Adjust: links.adopt})
	awaitExposed := func(want int) {
		c.eventually(func() error {
			_ = c.user("s1").put("bucket", "file", nil) // each side must have called the other
			_ = c.user("s2").put("bucket", "file", nil)
			if got := c.status().Routes.Exposed; got != want {
				return fmt.Errorf("%d routes are exposed, want %d", got, want)
			}
			return nil
		})
	}
	must(t, c.user("s1").createBucket("bucket"))
	awaitExposed(0)
	heal := links.partition(&cut{victim: "s1", pid: c.PID("s1"), deaf: true, mute: true, only: c.pidsOf("s2")})
	awaitExposed(1)
	heal()
	awaitExposed(0)
}

func TestALostFileIsFoundThoughTheControllerReachesNoServer(t *testing.T) {
	share(t)
	links := &network{t: t}
	c := startCluster(t, local.Options{Servers: 3, Adjust: links.adopt})
	u, body := c.user("s1"), content(1, 100_000)
	must(t, u.createBucket("bucket"))
	must(t, u.put("bucket", "file", body))
	c.rot("bucket", "file", body, 0, 3)
	controller := c.controller()
	defer links.partition(&cut{victim: controller, pid: c.PID(controller), deaf: true, mute: true, only: c.pidsOf(c.serversBut()...)})()
	c.readDamagedCopy("s1", "bucket", "file", len(body))
	c.awaitLost(1)
}
