package bench

import (
	"errors"
	"maps"
	"sync"
	"sync/atomic"
)

const maxCauses = 20

// counters counts what happens to the attempts and calls of several callers.
type counters struct {
	retries, misses atomic.Int64
	attempts, calls causes // those that failed
}

// causes counts errors by their innermost message.
type causes struct {
	mu     sync.Mutex
	counts map[string]int
}

func (c *causes) note(prefix string, err error) {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	cause := prefix + err.Error()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.counts == nil {
		c.counts = map[string]int{}
	}
	if c.counts[cause] == 0 && len(c.counts) >= maxCauses {
		cause = "other"
	}
	c.counts[cause]++
}

func (c *causes) all() map[string]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.counts)
}
