package client

import (
	"slices"
	"sync/atomic"
	"time"
)

// If this process's own machine or link is slow, every server looks late or silent. Leaving one for another then only adds
// to the load. So each wait for a server is longer by a grace, which follows how late most servers are to answer a probe.
// Only servers that do answer count. Dead ones earn no grace, however many they are, and nor do a few slow ones.

// lagMemory is how long a server's answer, and its lateness, count.
const lagMemory = 2 * time.Second

// Grace returns how much longer than usual this process must wait before it blames a server. It is zero unless most are late.
func (c *Client) Grace() time.Duration { return c.servers.grace() }

// cachedGrace spares each of many waiting calls a walk over all servers.
type cachedGrace struct{ value, until atomic.Int64 }

func (p *pool) grace() time.Duration {
	now, cache := p.instant(), &p.lastGrace
	if until := cache.until.Load(); now >= until && cache.until.CompareAndSwap(until, now+int64(minHedgeDelay)) {
		cache.value.Store(int64(slowerThanWitness * p.lag(now)))
	}
	return time.Duration(cache.value.Load())
}

// lag is the median lateness of the servers that have lately answered anything, or zero if that is within quietSpan.
func (p *pool) lag(now int64) time.Duration {
	p.mu.RLock()
	defer p.mu.RUnlock()
	var late []time.Duration
	prompt := 0
	for _, s := range p.all {
		if lateness, known := s.lateness(now); lateness > quietSpan {
			late = append(late, lateness)
		} else if known {
			prompt++
		}
	}
	if len(late) <= prompt {
		return 0
	}
	slices.Sort(late)
	return late[(len(late)-prompt-1)/2]
}

// echo is how long a server has taken to answer probes. Times are instants of the pool.
type echo struct {
	// owed is when the first probe since its last answer to one was sent, or 0.
	owed atomic.Int64
	// before is how long the server had kept a call waiting by then. If the probe is late too, that was the same stall.
	before             atomic.Int64
	slowest, slowestAt atomic.Int64
}

func (e *echo) sent(now int64) { e.owed.CompareAndSwap(0, max(now, 1)) }

func (e *echo) answered(now int64) {
	owed, before := e.owed.Swap(0), e.before.Swap(0)
	took, faded := now-owed, float64(now-e.slowestAt.Load())/float64(lagMemory)
	if took > int64(quietSpan) {
		took += before
	}
	if owed != 0 && float64(took) >= float64(e.slowest.Load())*(1-faded) {
		e.slowest.Store(took)
		e.slowestAt.Store(now)
	}
}

// lateness is the longest that a probe has lately waited for the server, as far as that is known to have been alive.
func (s *server) lateness(now int64) (_ time.Duration, known bool) {
	var late int64
	recent := now - int64(lagMemory)
	if at := s.echo.slowestAt.Load(); at > max(recent, 0) {
		late, known = s.echo.slowest.Load(), true
	}
	if heard := s.heard.Load(); heard > max(recent, 0) {
		known = true
		if owed := s.echo.owed.Load(); owed != 0 {
			late = max(late, heard-owed)
		}
	}
	return time.Duration(late), known
}

// overdue reports whether the server has owed the answer to a probe for so long, and for the grace.
func (s *server) overdue(wait time.Duration) bool {
	return s.since(&s.echo.owed) >= wait+s.pool.grace()
}
