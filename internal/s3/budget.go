package s3

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"baton.example/baton/internal/record"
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
	all *semaphore.Weighted
	// groups holds each bucket to half of all, so that one team's slow transfers cannot shut out the others.
	// Buckets share them by hash, which keeps the state constant in size.
	groups [256]*semaphore.Weighted
	wait   time.Duration
}

func newBudget(l limits) *budget {
	b := &budget{all: semaphore.NewWeighted(l.bodyBytes), wait: l.admission}
	for i := range b.groups {
		b.groups[i] = semaphore.NewWeighted(l.bodyBytes / 2)
	}
	return b
}

// share is an admitted body's part of a budget. The zero share holds nothing.
type share struct {
	from  [2]*semaphore.Weighted
	bytes int64
}

func (b *budget) admit(ctx context.Context, bucket string, size int64) (share, error) {
	if size <= freeBytes {
		return share{}, nil
	}
	s := share{bytes: min(size, streamingBytes)}
	deadline := time.Now().Add(b.wait)
	for i, limit := range [...]*semaphore.Weighted{b.groups[record.Hash(bucket)%uint64(len(b.groups))], b.all} {
		if !limit.TryAcquire(s.bytes) && !acquireBy(ctx, deadline, limit, s.bytes) {
			s.release()
			return share{}, &apiError{http.StatusServiceUnavailable, "SlowDown", "This server has too many bytes in flight. Try again."}
		}
		s.from[i] = limit
	}
	return s, nil
}

func acquireBy(ctx context.Context, deadline time.Time, limit *semaphore.Weighted, bytes int64) bool {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return limit.Acquire(ctx, bytes) == nil
}

// release may be called more than once.
func (s *share) release() {
	for _, limit := range s.from {
		if limit != nil {
			limit.Release(s.bytes)
		}
	}
	*s = share{}
}
