package handover

import (
	"sync"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// inFlightWait is how long a page waits for others to bring the keys that they have taken, before it brings them itself.
const inFlightWait = 200 * time.Millisecond

// inFlight keeps the pages of several sources from collecting the same entries at once, which a route's three owners
// would otherwise all send. It saves work and decides nothing: each page checks the store again before it ends.
type inFlight struct {
	mu   sync.Mutex
	keys map[record.Key]*env.Latch
}

// take reserves the keys that nobody else has. It returns them, the latches of the others, and how to let go.
func (c *inFlight) take(wanted []record.Digest) (mine, theirs []record.Digest, others []*env.Latch, release func()) {
	released := &env.Latch{}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, d := range wanted {
		other, taken := c.keys[d.Key]
		if !taken {
			c.keys[d.Key], mine = released, append(mine, d)
			continue
		}
		theirs = append(theirs, d)
		if len(others) == 0 || others[len(others)-1] != other {
			others = append(others, other)
		}
	}
	return mine, theirs, others, func() {
		c.mu.Lock()
		for _, d := range mine {
			delete(c.keys, d.Key)
		}
		c.mu.Unlock()
		released.Open()
	}
}
