package arrival

import (
	"sync"
	"time"
)

// stalls knows the last span in which this process did not run. A read that blocks cannot tell by itself.
type stalls struct {
	mu                sync.Mutex
	beat, from, until time.Time
	timer             *time.Timer // nil once it is stopped
}

// watchStalls must be followed by stop.
func watchStalls() *stalls {
	s := &stalls{beat: time.Now()}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer = time.AfterFunc(heartbeat, func() {
		s.last()
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.timer != nil {
			s.timer.Reset(heartbeat)
		}
	})
	return s
}

func (s *stalls) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer = nil
}

// last notes that the process runs, and returns its last stall. Stalls with no lull between them count as one.
func (s *stalls) last() (from, until time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if now.Sub(s.beat) > heartbeat+lull {
		if s.beat.Sub(s.until) > lull {
			s.from = s.beat
		}
		s.until = now
	}
	s.beat = now
	return s.from, s.until
}
