package handover

import (
	"sync"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// claimWait is how long a page waits for others to bring the keys that they have claimed, before it brings them itself.
const claimWait = 200 * time.Millisecond

// claims keeps the pages of several sources from collecting the same entries at once, which a route's three owners
// would otherwise all send. It saves work and decides nothing: each page checks the store again before it ends.
type claims struct {
	mu   sync.Mutex
	keys map[record.Key]*env.Latch
}

// claim takes the keys that nobody else has. It returns them, the latches of the others, and how to let go.
func (c *claims) claim(wanted []record.Digest) (mine, theirs []record.Digest, others []*env.Latch, release func()) {
	released := &env.Latch{}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, d := range wanted {
		other, taken := c.keys[d.Key]
		if !taken {
			c.keys[d.Key], mine = released, append(mine, d)
			continue
		}
		if theirs = append(theirs, d); len(others) == 0 || others[len(others)-1] != other {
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
