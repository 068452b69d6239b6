package coord

import (
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

const (
	// firstYield is how long a request waits for a round under way. It doubles with each new round that the request sees.
	// yieldCommits times the usual commit comes on top, so that a round has the time it needs however slow the disks are.
	firstYield   = 20 * time.Millisecond
	yieldCommits = 2
	// leastPoll is about how long a key is quiet between two rounds that follow each other at once.
	leastPoll   = time.Millisecond
	longestPoll = 50 * time.Millisecond
)

// rivalry is a request's patience with other requests' rounds on its key. Readers and conditional writers both leave
// a round alone, and look for the quiet moment after it. They keep looking often: one that backed off further and
// further would starve behind a client that never has to wait.
type rivalry struct {
	promise      record.Ballot // the last one seen
	since, yield time.Duration
}

// giveWay waits a moment for the round that made a promise. It reports false instead if that promise has stood
// for so long that the request must run a round itself.
func (r *rivalry) giveWay(c *Coordinator, promise record.Ballot) bool {
	rt := c.Runtime
	now := rt.Elapsed()
	if promise != r.promise {
		r.promise, r.since, r.yield = promise, now, min(max(2*r.yield, firstYield), env.MaxBackoff)
	}
	stood := now - r.since
	if stood >= r.yield+yieldCommits*c.commits.Time() {
		return false
	}
	env.Sleep(rt, env.Jitter(rt, leastPoll+min(stood/2, longestPoll)))
	return true
}
