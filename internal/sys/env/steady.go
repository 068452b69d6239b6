package env

import (
	"sync"
	"time"
)

// Steady is how long something has taken at least, twice in a row. One stall does not raise it, however many calls that catches.
// The zero value is ready, and safe for concurrent use.
type Steady struct {
	mu sync.Mutex
	// last is the latest sample that overlapped no earlier such one, and ended is when it did.
	last, ended time.Duration
	least       time.Duration
}

// Observe adds a sample, by its instants on one clock.
func (s *Steady) Observe(began, ended time.Duration) {
	took := min(ended-began, longestUsual)
	s.mu.Lock()
	defer s.mu.Unlock()
	if began < s.ended {
		s.least = min(s.least, took)
		return
	}
	s.least = min(s.last, took)
	s.last, s.ended = took, ended
}

// Time returns the least of the recent samples.
func (s *Steady) Time() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.least
}
