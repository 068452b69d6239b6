package peers

import (
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// Within a generation, one answer can put the clock back by maxSetback, and by 1/driftShare of the time since the last answer,
// which is more than the controller steers. A process whose machine was suspended has lost time without knowing it,
// and must not drag the others after it.
const (
	maxSetback = 2 * time.Millisecond
	driftShare = 500
)

// ClusterClock is a server's copy of the cluster's time, which the controller keeps at the median of the servers'
// wall clocks. It runs on the monotonic clock, so this server's own wall clock does not move it.
// It is safe for concurrent use.
type ClusterClock struct {
	rt     env.Runtime
	origin atomic.Int64 // the config.Time at which the monotonic clock read zero

	mu         sync.Mutex // also orders the writes of origin
	generation uint64
	heard      time.Duration // when the last answer came
	set        bool          // an answer has replaced the wall clock's time
}

// NewClusterClock returns a clock that shows the wall clock's time until it first hears another.
func NewClusterClock(rt env.Runtime) *ClusterClock {
	c := &ClusterClock{rt: rt}
	c.origin.Store(rt.Now().UnixNano() - int64(rt.Elapsed()))
	return c
}

// Now returns the cluster's time.
func (c *ClusterClock) Now() config.Time {
	return config.Time(c.origin.Load() + int64(c.rt.Elapsed()))
}

// Read returns the time with its generation, for another process.
func (c *ClusterClock) Read() wire.ClusterTime {
	c.mu.Lock()
	defer c.mu.Unlock()
	return wire.ClusterTime{Now: c.Now(), Generation: c.generation}
}

// Hear takes the answer, if there is one, to a question that was sent when the monotonic clock read asked.
// The other side read its clock between then and now, which bounds the origin on both sides. The clock moves only if
// it is outside those bounds, so a slow answer, or a pause on either side, does no harm.
func (c *ClusterClock) Hear(answer *wire.ClusterTime, asked time.Duration) {
	if answer == nil {
		return
	}
	now := c.rt.Elapsed()
	earliest := int64(answer.Now) - int64(now)
	latest := int64(answer.Now) - int64(asked)

	c.mu.Lock()
	defer c.mu.Unlock()
	if answer.Generation < c.generation {
		return
	}
	switch origin := c.origin.Load(); {
	case origin < earliest, !c.set:
		c.origin.Store(earliest)
	case origin > latest && (answer.Generation > c.generation || c.generation == 0):
		c.origin.Store(earliest)
	case origin > latest:
		c.origin.Store(max(latest, origin-int64(maxSetback+(now-c.heard)/driftShare)))
	}
	c.generation, c.heard, c.set = answer.Generation, now, true
}

// ClusterTime is the time for dates and ages. Servers agree on it to within a round trip, whatever their wall clocks
// say. Like any clock it can be put back, so nothing that must be safe may rest on it.
func (p *Peers) ClusterTime() time.Time { return p.Clock.Now().Std() }
