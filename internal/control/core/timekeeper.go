package core

import (
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	// leastClocks is the fewest clocks that outvote a wrong one.
	leastClocks = 3
	// gatherFor is how long reports are gathered before the time is set. A server's first may have been slow to find
	// this member, which makes its clocks look slow too, and by then a second has replaced it.
	gatherFor = 500 * time.Millisecond
	// The time moves toward the median by at most slew every steerEvery, so that dates keep their order.
	steerEvery = 250 * time.Millisecond
	slew       = 250 * time.Microsecond
	// It jumps to a median that has been more than jumpOver away jumpAfter times in a row. Reports that have waited
	// out a pause of the controller look like slow clocks, but fresh ones replace them before that.
	jumpOver  = 3 * time.Second
	jumpAfter = 8
)

// timekeeper keeps the cluster's time for one term. It takes the time over from the servers, runs it on the monotonic
// clock, and steers it toward the median of the servers' wall clocks. Servers copy it from the answers to their reports.
//
// It holds each clock as an origin: what that clock read when this process's monotonic clock read zero.
type timekeeper struct {
	rt    env.Runtime
	began time.Duration

	mu         sync.Mutex
	origin     config.Time
	generation uint64 // 0 until the time is set
	clocks     map[config.ServerID]serverClocks
	first      time.Duration // when the first report came
	steered    time.Duration
	farOff     int // how many times in a row the median has been more than jumpOver away
}

// serverClocks is what a server last reported.
type serverClocks struct {
	heard         time.Duration
	wall, cluster config.Time // origins
	generation    uint64
}

func newTimekeeper(rt env.Runtime) *timekeeper {
	return &timekeeper{rt: rt, began: rt.Elapsed(), clocks: map[config.ServerID]serverClocks{}}
}

// Read returns the cluster's time, or the best guess at it.
func (k *timekeeper) Read() wire.ClusterTime {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := k.rt.Elapsed()
	if k.generation == 0 {
		k.origin = k.guess(now)
	}
	return wire.ClusterTime{Now: k.origin + config.Time(now), Generation: k.generation}
}

// Now returns the cluster's time, or the best guess at it.
func (k *timekeeper) Now() config.Time { return k.Read().Now }

// informed reports whether the time no longer rests on this member's clock alone, or waiting for that is in vain.
func (k *timekeeper) informed() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.generation != 0 || len(k.clocks) >= leastClocks-1 || k.rt.Elapsed()-k.began >= Silence
}

// Hear takes a server's clocks from its report.
func (k *timekeeper) Hear(from config.ServerID, report *wire.Report) {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := k.rt.Elapsed()
	if len(k.clocks) == 0 {
		k.first = now
	}
	k.clocks[from] = serverClocks{
		heard: now, wall: report.Clock - config.Time(now), cluster: report.Time.Now - config.Time(now), generation: report.Time.Generation,
	}
	switch {
	case k.generation == 0:
		k.setOnceKnown(now)
	case report.Time.Generation > k.generation:
		k.generation = report.Time.Generation + 1 // or that server would never listen
	case now-k.steered >= steerEvery:
		k.steer(now)
	}
}

// setOnceKnown starts a generation when enough servers have been heard. If few are left, those that have a time will do.
func (k *timekeeper) setOnceKnown(now time.Duration) {
	generation := k.latestGeneration()
	if now-k.first >= gatherFor && (len(k.clocks) >= leastClocks || generation != 0) {
		k.origin, k.generation = k.guess(now), generation+1
	}
}

func (k *timekeeper) latestGeneration() (generation uint64) {
	for _, c := range k.clocks {
		generation = max(generation, c.generation)
	}
	return generation
}

// guess returns the origin of the time that the servers carry over from earlier terms. After a start of the whole
// cluster they have none. It then goes by this member's wall clock, so that it holds still while the servers come up
// one by one, unless their clocks show that one to be wrong.
func (k *timekeeper) guess(now time.Duration) config.Time {
	own := config.TimeOf(k.rt.Now()) - config.Time(now)
	var carried, walls []config.Time
	generation := k.latestGeneration()
	for _, c := range k.clocks {
		walls = append(walls, c.wall)
		if generation != 0 && c.generation == generation {
			carried = append(carried, c.cluster)
		}
	}
	if len(carried) > 0 {
		slices.Sort(carried)
		return carried[len(carried)/2] // of two, the later: a report can be late, but not early
	}
	if middle := median(walls, own); time.Duration(middle-own).Abs() > jumpOver {
		return middle
	}
	return own
}

func (k *timekeeper) steer(now time.Duration) {
	k.steered = now
	var walls []config.Time
	for _, c := range k.clocks {
		if now-c.heard < Silence {
			walls = append(walls, c.wall)
		}
	}
	off := time.Duration(median(walls, k.origin) - k.origin)
	if off.Abs() > jumpOver {
		k.farOff++
	} else {
		k.farOff = 0
	}
	if k.farOff < jumpAfter {
		k.origin += config.Time(min(max(off, -slew), slew))
		return
	}
	k.origin += config.Time(off)
	k.generation++
	k.farOff = 0
}

// median returns the median of the clocks, with the tie-breaker added as often as makes them an odd number,
// and at least leastClocks. So one wrong clock cannot take the result outside the range of the others.
func median(clocks []config.Time, tieBreaker config.Time) config.Time {
	for len(clocks) < leastClocks || len(clocks)%2 == 0 {
		clocks = append(clocks, tieBreaker)
	}
	slices.Sort(clocks)
	return clocks[len(clocks)/2]
}
