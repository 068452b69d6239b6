// Package pace decides how hard background copying may work, from the waits that requests are seeing.
package pace

import (
	"math"
	"sync"
	"time"

	"baton.example/baton/internal/sys/env"
)

// Throttle is how far background work must hold back, from 0 (not at all) to maxThrottle.
type Throttle uint8

const (
	// maxThrottle still leaves background work a share, so that repair is never starved.
	maxThrottle Throttle = 15
	// leastShare is that share: one part in so many of one task.
	leastShare = 8
	// firstThrottle is where a copy starts on a server that has requests. Their waits take half a second to tell more.
	firstThrottle Throttle = 13

	interval = 100 * time.Millisecond
	// memory is how long a throttle holds without news. A cluster with no requests has none.
	memory      = time.Second
	longestRest = 2 * time.Second
	// An interval with fewer requests than this is extended, since one slow request says little.
	leastSamples = 8
	// noise is how far one wait strays by chance. The mean of many strays less.
	noise = 4 * time.Millisecond
	// easeEvery is slow enough for the waits to show the effect of one step before the next is taken.
	easeEvery = 2 * interval
)

// Pacer is safe for concurrent use.
type Pacer struct {
	rt env.Runtime

	mu      sync.Mutex
	began   time.Duration
	sum     time.Duration
	samples int
	// calm is the mean wait without background work. It follows the mean down, but up only while the throttle is at its
	// most: the background is then too small to be the cause. So a long copy cannot pass its own effect off as normal.
	calm       time.Duration
	own, heard level
	eased      time.Duration // when own last changed
	// The allowances, of Rest and of Pause, are spent until these times.
	restUntil, choresUntil, pullsUntil time.Duration
	copyingUntil                       time.Duration // a copy that calls Rest after this is a new one
}

type level struct {
	throttle Throttle
	until    time.Duration
}

func (l level) at(now time.Duration) Throttle {
	if now >= l.until {
		return 0
	}
	return l.throttle
}

// New returns a pacer that holds nothing back.
func New(rt env.Runtime) *Pacer { return &Pacer{rt: rt} }

// Observe takes the time that one step of a request has waited for other servers.
func (p *Pacer) Observe(wait time.Duration) {
	now := p.rt.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sum += wait
	p.samples++
	if p.samples < leastSamples || now-p.began < interval {
		return
	}
	mean, throttle := p.sum/time.Duration(p.samples), p.own.at(now)
	slack := time.Duration(float64(noise) / math.Sqrt(float64(p.samples)))
	p.began, p.sum, p.samples = now, 0, 0
	switch {
	case p.calm == 0:
		p.calm = mean
	case mean < p.calm, throttle == maxThrottle:
		p.calm += (mean - p.calm) / 32
	}
	if mean > p.calm*7/5+slack {
		throttle, p.eased = min(throttle+3, maxThrottle), now
	} else if throttle > 0 && now-p.eased >= easeEvery {
		throttle, p.eased = throttle-1, now
	}
	p.own = level{throttle, now + memory}
}

// busy reports whether the server has requests. The caller holds the lock.
func (p *Pacer) busy(now time.Duration) bool { return now < p.own.until }

// Throttle returns what this server's own requests are seeing, for other servers to Hear.
func (p *Pacer) Throttle() Throttle {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.own.at(p.rt.Elapsed())
}

// Hear takes the throttle of a server that this one copies from. A new server has no requests of its own to go by.
func (p *Pacer) Hear(s Throttle) {
	now := p.rt.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	if s >= p.heard.at(now) {
		p.heard = level{min(s, maxThrottle), now + 2*interval}
	}
}

// Rest returns how long a background task should pause after working for a time. All tasks draw on one allowance,
// so their number does not matter: it halves with every two steps of throttle, from sixteen tasks' worth to an eighth of one.
func (p *Pacer) Rest(worked time.Duration) time.Duration {
	now := p.rt.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.busy(now) && now >= p.copyingUntil {
		p.own.throttle = max(p.own.throttle, firstThrottle)
	}
	p.copyingUntil = now + longestRest + memory
	throttle := float64(max(p.own.at(now), p.heard.at(now)))
	if throttle == 0 {
		return 0
	}
	cost := time.Duration(float64(worked) * leastShare * math.Exp2((throttle-float64(maxThrottle))/2))
	p.restUntil = min(max(p.restUntil, now)+cost, now+longestRest)
	return p.restUntil - now
}
