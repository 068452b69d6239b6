package test

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/sys/inject"
)

var calmFor = flag.Duration("calm", 0, "run TestHowSoonSlowServersAreNamed, with so long a calm")

// throttle lets a server run for a fifth of each period.
func (c *cluster) throttle(server string, period time.Duration) (release func()) {
	ctx, stop := context.WithCancel(c.t.Context())
	var throttling sync.WaitGroup
	throttling.Go(func() {
		for ctx.Err() == nil {
			_ = c.Signal(server, syscall.SIGSTOP) // a server that has ended fails the test by itself
			time.Sleep(period * 4 / 5)
			_ = c.Resume(server)
			time.Sleep(period / 5)
		}
	})
	release = func() { stop(); throttling.Wait() }
	c.t.Cleanup(release)
	return release
}

func (c *cluster) slowServers() map[string]api.Pace {
	slow := map[string]api.Pace{}
	for _, s := range c.status().Servers {
		if s.Slow {
			slow[s.Name] = s.Pace
		}
	}
	return slow
}

// awaitSlow waits until one server alone is slow, for a cause. With no name it waits until none is.
func (c *cluster) awaitSlow(name string, cause api.SlowCause) {
	c.t.Helper()
	c.eventually(func() error {
		if slow := c.slowServers(); slow[name].Cause != cause || len(slow) > min(len(name), 1) {
			return fmt.Errorf("the slow servers are %v", slow)
		}
		return nil
	})
}

func TestStatusNamesAServerThatRunsAFifthOfTheTime(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 5})
	c.eventually(func() error {
		if s := c.shown("s1"); s.RoundTrip == 0 || s.Sync == 0 {
			return fmt.Errorf("an idle server's timings are %+v", s.Pace)
		}
		return nil
	})
	c.kill("s5")
	release := c.throttle("s2", 400*time.Millisecond)
	c.awaitSlow("s2", api.SlowCPU)
	c.eventuallyPrints("status", "s2: its process is not running all the time")
	release()
	c.awaitSlow("", "")
}

// TestHowSoonSlowServersAreNamed is a measurement. It needs a machine with cores to spare, and a disk whose syncs take time.
func TestHowSoonSlowServersAreNamed(t *testing.T) {
	if *calmFor == 0 {
		t.Skip("needs -calm")
	}
	program := variant(t, "-tags", "inject")
	c := startCluster(t, local.Options{Servers: 6, Adjust: func(p *local.Process) { p.Command[0] = program }})
	inflict := func(cause api.SlowCause, victim string) (mend func()) {
		switch cause {
		case api.SlowLink:
			must(t, inject.Links{Slow: true}.Impose(c.PID(victim)))
			return func() { must(t, inject.Links{}.Impose(c.PID(victim))) }
		case api.SlowDisk:
			must(t, c.Signal(victim, inject.SlowDisk))
			return func() { must(t, c.Signal(victim, inject.SlowDisk)) }
		default:
			return c.throttle(victim, 100*time.Millisecond)
		}
	}
	timeEach := func(state string) {
		for i, cause := range []api.SlowCause{api.SlowCPU, api.SlowLink, api.SlowDisk} {
			time.Sleep(10 * time.Second)
			victim, began := fmt.Sprint("s", i+1), time.Now()
			mend := inflict(cause, victim)
			c.awaitSlow(victim, cause)
			c.logf("%s: named after %v: %s", state, time.Since(began).Round(100*time.Millisecond), c.shown(victim).Why())
			if time.Since(began) > 10*time.Second {
				t.Error("that is late")
			}
			mend()
			c.awaitSlow("", "")
		}
	}
	timeEach("idle")
	defer c.startLoad().running.Stop()
	timeEach("under load")
	time.Sleep(10 * time.Second)
	readings, alarms := 0, 0
	for began := time.Now(); time.Since(began) < *calmFor; time.Sleep(500 * time.Millisecond) {
		readings++
		if slow := c.slowServers(); len(slow) > 0 {
			alarms++
			t.Errorf("after %v of calm: %v", time.Since(began), slow)
		}
	}
	c.logf("%d alarms in %d calm readings", alarms, readings)
}
