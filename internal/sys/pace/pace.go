// Package pace keeps background work from holding up requests. A quiet server does that work at full speed.
//
// A busy server bounds how much of it is under way, and not its rate. The work waits in the same queues as the requests,
// so it slows down as they lengthen, takes what they leave, and never stops. It delays a request by no more than that bound.
//
// Adapt raises a bound while long work wants more and delays nobody. While no core is idle, a bound on what is under way
// would let repair take most of them, since its steps are large. So it and moves are then held to a rate too.
package pace

import (
	"sync"
	"time"

	"baton.example/baton/internal/sys/env"
)

// Throttle is not zero for a server that has requests.
type Throttle uint8

const (
	busyThrottle Throttle = 1

	// On a busy server, all the tasks that Rest together work for one part in restShare of the time,
	// or in fullRestShare while its cores are full.
	restShare, fullRestShare = 2, 6

	// A server is busy for memory once it has had leastRequests within that time.
	memory        = time.Second
	leastRequests = 8
	longestRest   = 2 * time.Second
)

// Pacer is safe for concurrent use.
type Pacer struct {
	rt env.Runtime

	mu       sync.Mutex
	counting time.Duration // since when requests have been counted
	requests int
	// busyUntil is this server's own, and heardUntil that of a server which it copies from.
	busyUntil, heardUntil time.Duration
	// rests is the allowance of Rest, and the other two are those of Pause.
	rests, chores, pulls allowance
	turns                turns
	adapted              time.Duration // when Adapt last ended a period
	// fullCores is how many cores the server has, while they are full. Otherwise it is zero. hadRoom is when one was last idle.
	fullCores float64
	hadRoom   time.Duration
	// notePaced is called when work is held to an allowance.
	notePaced func()
}

// New returns a pacer that holds nothing back.
func New(rt env.Runtime) *Pacer {
	floor := allowance{boost: 1}
	return &Pacer{
		rt: rt, rests: floor, chores: floor, pulls: floor, notePaced: func() {},
		turns: turns{most: defaultTurns, boost: 1, ofPeer: map[uint64]load{}},
	}
}

// CountRequest is told of each step of a request.
func (p *Pacer) CountRequest() {
	now := p.rt.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	if now-p.counting > memory {
		p.counting, p.requests = now, 0
	}
	p.requests++
	if p.requests >= leastRequests {
		p.busyUntil = now + memory
	}
}

// busy reports whether the server has requests. The caller holds the lock.
func (p *Pacer) busy(now time.Duration) bool { return now < p.busyUntil }

// Throttle is for other servers to Hear.
func (p *Pacer) Throttle() Throttle {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.busy(p.rt.Elapsed()) {
		return busyThrottle
	}
	return 0
}

// Hear takes the throttle of a server that this one copies from. A new server has no requests of its own to go by.
func (p *Pacer) Hear(t Throttle) {
	if t == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heardUntil = p.rt.Elapsed() + memory
}

// holdsBack reports whether background work may be in some request's way. The caller holds the lock.
func (p *Pacer) holdsBack(now time.Duration) bool { return p.busy(now) || now < p.heardUntil }

// Rest returns how long a background task should pause after working for a time. All tasks draw on one allowance,
// so their number does not matter.
func (p *Pacer) Rest(worked time.Duration) time.Duration {
	now := p.rt.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.holdsBack(now) {
		return 0
	}
	p.notePaced()
	if p.fullCores > 0 {
		return p.rests.spend(now, worked, fullRestShare, longestRest)
	}
	return p.rests.spend(now, worked, restShare, longestRest)
}
