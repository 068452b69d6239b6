package control

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

func (c *cluster) countDown() (n int) {
	for _, s := range c.members[0].Status().Servers {
		if s.Health == api.Down {
			n++
		}
	}
	return n
}

func TestAFleetWhoseReportsAllComeLateIsNotTakenForDead(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		all := []config.ServerID{1, 2, 3, 4, 5, 6}
		reportThenWait := func(ids []config.ServerID, gap time.Duration) {
			for _, id := range ids {
				c.report(id)
			}
			time.Sleep(gap)
		}
		c.silence(true, all...)
		for _, seconds := range []int{1, 1, 1, 2, 3, 3} {
			reportThenWait(all, time.Duration(seconds)*time.Second)
			equal(c, "servers down under overload", c.countDown(), 0)
		}
		for range 3 {
			reportThenWait(all[1:], 3*time.Second)
		}
		equal(c, "servers down once one has died under overload", c.countDown(), 1)

		c.silence(false, all...)
		time.Sleep(core.Silence)
		c.kill(all[1:]...)
		equal(c, "servers down once most of a sound fleet has died", c.countDown(), 5)
	})
}

func TestCallersWhoComeBackShareAVersion(t *testing.T) {
	const callers, each = 32, 20
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		time.Sleep(core.Silence)
		before := c.config().Version
		var all sync.WaitGroup
		for caller := range callers {
			all.Go(func() {
				for i := range each {
					c.change(wire.BucketChange{Name: fmt.Sprint("c", caller, "-", i)})
					time.Sleep(appendTime * time.Duration(caller) / callers) // the answer's way, and the next call's
				}
			})
		}
		all.Wait()
		if versions := c.config().Version - before; versions > each*3/2 {
			t.Errorf("%d calls by each caller took %d versions", each, versions)
		}
	})
}
