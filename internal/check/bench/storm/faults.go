package storm

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/inject"
)

// Fault is what happens to one server at the boundary.
type Fault string

// The faults.
const (
	NoFault Fault = "none"
	Kill    Fault = "kill"   // SIGKILL, and a restart after the outage
	Wipe    Fault = "wipe"   // the same, and it comes back with empty disks
	Pause   Fault = "pause"  // SIGSTOP for the outage
	Starve  Fault = "starve" // it runs for a tenth of the time, as under a CPU quota or on a crowded host
	// These need servers that were built with the tag "inject".
	Cut      Fault = "cut"       // it is cut off from the cluster, but not from clients
	CutSome  Fault = "cut-some"  // it is cut off from every other server, but not from the control plane
	SlowLink Fault = "slow-link" // its link to the cluster is slow and narrow
	Slow     Fault = "slow"      // its disk is 100 times slower
	Hang     Fault = "hang"      // its disk finishes no sync
)

// A starved server runs for starvedRun in each starvedPeriod, which is that of Linux's CPU quotas.
const (
	starvedRun    = 10 * time.Millisecond
	starvedPeriod = 100 * time.Millisecond
)

// inflict begins a fault on the victim.
type inflict func(*local.Running) (end func() error, _ error)

// faultKind is all that the storm knows of a fault.
type faultKind struct {
	begin    inflict
	down, up string // what is said of the victim as the fault begins and ends
	injected bool   // it needs the tag "inject"
	silences bool   // the victim's clients may get neither an answer nor an error
}

func faultKinds() map[Fault]faultKind {
	const back, connected, sound = "is serving again", "is connected again", "has a sound disk again"
	return map[Fault]faultKind{
		NoFault:  {},
		Kill:     {begin: kill, down: "is killed", up: back},
		Wipe:     {begin: wipe, down: "is killed, and loses its disks", up: back},
		Pause:    {begin: pause, down: "is paused", up: "runs again", silences: true},
		Starve:   {begin: starve, down: "is starved of CPU", up: "has its CPU again"},
		Cut:      {begin: toggle(inject.Cut), down: "is cut off", up: connected, injected: true, silences: true},
		CutSome:  {begin: cutSome, down: "is cut off from half of the servers", up: connected, injected: true},
		SlowLink: {begin: slowLink, down: "has a slow link", up: "has a sound link again", injected: true},
		Slow:     {begin: toggle(inject.SlowDisk), down: "has a slow disk", up: sound, injected: true},
		Hang:     {begin: toggle(inject.FrozenDisk), down: "has a hung disk", up: sound, injected: true},
	}
}

// Faults lists the faults' names, for people.
func Faults() string {
	var names []string
	for _, f := range slices.Sorted(maps.Keys(faultKinds())) {
		names = append(names, string(f))
	}
	return strings.Join(names, ", ")
}

func kill(c *local.Running) (func() error, error) {
	return func() error { return c.Restart(victim) }, c.Kill(victim)
}

func wipe(c *local.Running) (func() error, error) {
	restart, err := kill(c)
	command := c.Process(victim).Command
	for i, word := range command {
		if word == "--dir" {
			err = errors.Join(err, os.RemoveAll(command[i+1]), os.Mkdir(command[i+1], 0o700))
		}
	}
	return restart, err
}

func pause(c *local.Running) (func() error, error) {
	return func() error { return c.Resume(victim) }, c.Pause(victim)
}

func starve(c *local.Running) (func() error, error) {
	ctx, relent := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() {
		var err error
		for err == nil && bench.Sleep(ctx, starvedRun) {
			err = c.Pause(victim)
			bench.Sleep(ctx, starvedPeriod-starvedRun)
			err = errors.Join(err, c.Resume(victim))
		}
		ended <- err
	}()
	return func() error { relent(); return <-ended }, nil
}

func toggle(fault syscall.Signal) inflict {
	return func(c *local.Running) (func() error, error) {
		return func() error { return c.Signal(victim, fault) }, c.Signal(victim, fault)
	}
}

func slowLink(c *local.Running) (func() error, error) {
	return setLinks(c, map[string]inject.Links{victim: {Slow: true}})
}

func cutSome(c *local.Running) (func() error, error) {
	links := map[string]inject.Links{}
	var far []string
	for i := 1; i < len(c.Servers); i += 2 {
		links[c.Servers[i].Name] = inject.Links{Unreachable: []string{c.Process(victim).Address}}
		far = append(far, c.Servers[i].Address)
	}
	links[victim] = inject.Links{Unreachable: far}
	return setLinks(c, links)
}

func setLinks(c *local.Running, links map[string]inject.Links) (mend func() error, err error) {
	for server, l := range links {
		err = errors.Join(err, l.Impose(c.PID(server)))
	}
	return func() (err error) {
		for server := range links {
			err = errors.Join(err, inject.Links{}.Impose(c.PID(server)))
		}
		return err
	}, err
}
