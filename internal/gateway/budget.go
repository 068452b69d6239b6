package gateway

import "sync"

// budget bounds the bytes of bodies in memory. Nobody waits for it: a body that gets no room is streamed.
//
// A bucket may hold no more than it leaves free. So one team's slow or large uploads take half at most.
type budget struct {
	limit int64

	mu       sync.Mutex
	used     int64
	byBucket map[string]int64
}

func newBudget(limit int64) *budget { return &budget{limit: limit, byBucket: map[string]int64{}} }

func (b *budget) inUse() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// share is what one request has of a budget.
type share struct {
	budget *budget
	bucket string
	// These are guarded by the budget. An attempt that has lost may ask for more after its request has ended.
	bytes    int64
	released bool
}

func (s *share) take(bytes int64) bool {
	b := s.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if s.released || b.byBucket[s.bucket]+bytes > b.limit-b.used-bytes {
		return false
	}
	s.add(bytes)
	return true
}

func (s *share) release() {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	s.add(-s.bytes)
	s.released = true
}

func (s *share) add(bytes int64) {
	b := s.budget
	s.bytes += bytes
	b.used += bytes
	if held := b.byBucket[s.bucket] + bytes; held > 0 {
		b.byBucket[s.bucket] = held
	} else {
		delete(b.byBucket, s.bucket)
	}
}
