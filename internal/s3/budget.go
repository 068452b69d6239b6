package s3

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// streamingBytes is the most that one body counts for: a longer one passes through a few chunks at a time.
	streamingBytes = 4 << 20
	// freeBytes is the size up to which a body costs about as much as its connection, and is bounded with those.
	// Small requests therefore never queue behind large ones.
	freeBytes = 16 << 10
)

// budget bounds the memory that bodies in flight hold. Waiters are admitted in order.
type budget struct {
	bytes *semaphore.Weighted
	wait  time.Duration
}

func newBudget(l limits) *budget { return &budget{semaphore.NewWeighted(l.bodyBytes), l.admission} }

// share is an admitted body's part of a budget. The zero share holds nothing.
type share struct {
	budget *budget
	bytes  int64
}

func (b *budget) admit(ctx context.Context, size int64) (share, error) {
	if size <= freeBytes {
		return share{}, nil
	}
	size = min(size, streamingBytes)
	if !b.bytes.TryAcquire(size) {
		ctx, cancel := context.WithTimeout(ctx, b.wait)
		defer cancel()
		if b.bytes.Acquire(ctx, size) != nil {
			return share{}, &apiError{http.StatusServiceUnavailable, "SlowDown", "This server has too many bytes in flight. Try again."}
		}
	}
	return share{b, size}, nil
}

// release may be called more than once.
func (s *share) release() {
	if s.bytes > 0 {
		s.budget.bytes.Release(s.bytes)
		s.bytes = 0
	}
}
