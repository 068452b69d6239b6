package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// oldFiles are written before any fault and then left alone, so no stand-in has their records.
type oldFiles struct{ c *cluster }

const (
	oldBucket    = "left-alone"
	oldFileCount = 20
)

// content makes every other file too large to be kept in its record.
func (oldFiles) content(i int) []byte { return content(i, 1000+i%2*100_000) }

func (c *cluster) writeOldFiles() oldFiles {
	c.t.Helper()
	o, u := oldFiles{c}, c.user("s1")
	must(c.t, u.createBucket(oldBucket))
	for i := range oldFileCount {
		must(c.t, u.put(oldBucket, fmt.Sprint(i), o.content(i)))
	}
	must(c.t, u.put(oldBucket, "deleted", o.content(0)))
	must(c.t, u.delete(oldBucket, "deleted"))
	c.awaitComplete()
	return o
}

func (o oldFiles) check(through string) {
	o.c.t.Helper()
	u := o.c.user(through)
	for i := range oldFileCount {
		must(o.c.t, u.expect(oldBucket, fmt.Sprint(i), o.content(i)))
	}
	must(o.c.t, u.expect(oldBucket, "deleted", nil))
}

// awaitStandIns waits until the servers own no route, and every route could bear another fault.
func (c *cluster) awaitStandIns(dead ...string) {
	c.t.Helper()
	c.eventually(func() error {
		s := c.status()
		for _, server := range s.Servers {
			if slices.Contains(dead, server.Name) && server.Routes > 0 {
				return fmt.Errorf("%s has %d routes with no stand-in", server.Name, server.Routes)
			}
		}
		if s.Routes.Exposed+s.Routes.Refusing > 0 {
			return fmt.Errorf("the routes are %+v", s.Routes)
		}
		return nil
	})
	c.logf("%v have stand-ins", dead)
}

// awaitNoRefusal waits until the controller has noticed that a server is down, and fails if a route then refuses.
func (c *cluster) awaitNoRefusal(dead string) {
	c.t.Helper()
	c.awaitHealth(dead, api.Down)
	if refusing := c.status().Routes.Refusing; refusing > 0 {
		c.t.Errorf("%d routes refuse", refusing)
	}
}

func TestASecondServerFailsBesideADeadOne(t *testing.T) {
	t.Parallel()
	for _, second := range []string{"dies", "reboots"} {
		t.Run(second, func(t *testing.T) {
			share(t)
			c := startCluster(t, local.Options{Servers: 6, Skew: storm.Skew})
			old, l := c.writeOldFiles(), c.startLoad()
			owners := c.owners(oldBucket)
			c.kill(owners[0])
			c.awaitStandIns(owners[0])
			c.prints("status", ", for "+owners[0])

			c.cutPower(owners[1])
			if second == "reboots" {
				c.restart(owners[1])
				old.check(owners[1])
				c.awaitStandIns(owners[0])
			} else {
				old.check(owners[2])
				c.awaitNoRefusal(owners[1])
				c.awaitStandIns(owners[:2]...)
			}
			l.serverFails = true
			l.verifyUnharmed()

			if second == "dies" {
				c.restart(owners[1])
			}
			c.restart(owners[0])
			c.awaitComplete()
			if now := c.windows(oldBucket)[0].Owners; !slices.Equal(now, owners) {
				t.Errorf("the route has gone from %v to %v", owners, now)
			}
			old.check(owners[0])
		})
	}
}

func TestAServerDiesWhileAZoneIsDown(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 9, Skew: storm.Skew})
	old, l := c.writeOldFiles(), c.startLoad()
	owners := c.owners(oldBucket)
	var zone []string
	for _, server := range c.Servers {
		if server.Zone == c.Process(owners[0]).Zone {
			zone = append(zone, server.Name)
		}
	}
	controller := c.controller()
	c.cutPower(append(zone, controller)...)
	c.awaitStandIns(zone...)

	c.cutPower(owners[1])
	old.check(owners[2])
	c.awaitNoRefusal(owners[1])
	c.awaitStandIns(owners[1])
	l.serverFails = true
	l.verifyUnharmed()

	c.restart(append(zone, controller, owners[1])...)
	c.awaitComplete()
	if routes := c.status().Routes; routes.Lent+routes.Crowded > 0 {
		t.Errorf("with every server back, the routes are %+v", routes)
	}
	old.check(owners[0])
}

// The dead server was shut out before the power cut, so no route needs its word on the rebooted disks.
func TestEveryMachineRebootsBesideADeadServersStandIns(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 6})
	old, l := c.writeOldFiles(), c.startLoad()
	owners := c.owners(oldBucket)
	c.kill(owners[0])
	c.awaitStandIns(owners[0])

	others := slices.Concat(c.controls(), c.serversBut(owners[0]))
	c.cutPower(others...)
	c.restart(others...)
	c.awaitStandIns(owners[0])
	old.check(owners[1])
	l.verify(powerCutLimit)
}

// replace-after is ten minutes, and the test waits two for each server.
func TestARedeployEndsBesideADeadServer(t *testing.T) {
	share(t)
	const dead = "s5"
	c := startCluster(t, local.Options{Servers: 6})
	r := &rollout{cluster: c, asks: t.TempDir(), next: binary, restarts: map[string]int{}}
	old, l := c.writeOldFiles(), c.startLoad()
	c.kill(dead)
	c.awaitStandIns(dead)

	run := r.run()
	for range c.serversBut(dead) {
		r.upgrade(r.asked())
	}
	var result admin.Redeployed
	must(t, errors.Join(run.Wait(), json.Unmarshal(run.stdout.Bytes(), &result)))
	if !slices.Equal(result.Left, []string{dead}) {
		t.Errorf("want only %s to be left: %+v", dead, result)
	}
	old.check("s1")
	l.serverFails = true
	l.verifyUnharmed()
}
