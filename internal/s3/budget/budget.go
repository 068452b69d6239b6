// Package budget bounds the memory that requests hold, so that a burst waits or gets SlowDown instead of killing the server.
package budget

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/server/blob"
)

const (
	// StreamingBytes is the most that one body counts for: a longer one passes through a few blobs at a time.
	StreamingBytes = blob.HeldBlobs * record.MaxBlobSize
	// FreeBytes is the size up to which a body is not charged to a budget. Such a body takes about as much memory as its
	// connection, so the limit on connections bounds it. Small requests therefore never queue behind large ones.
	FreeBytes = 16 << 10
)

// Budget is an amount of memory, or of anything else that calls hold. Waiters get theirs in order. Nobody waits for a budget while holding some of it.
type Budget struct {
	all *semaphore.Weighted
	// groups holds each bucket to half of all, so that one team cannot shut out the others.
	// Buckets share them by hash, which keeps the state constant in size.
	groups  [256]*semaphore.Weighted
	wait    time.Duration
	waiters atomic.Int32
}

// New returns a budget of memory, for which Admit waits so long.
func New(bytes int64, wait time.Duration) *Budget {
	b := Of(max(bytes, 2*StreamingBytes))
	b.wait = wait
	return b
}

// Of returns a budget in any unit.
func Of(amount int64) *Budget {
	b := &Budget{all: semaphore.NewWeighted(amount)}
	for i := range b.groups {
		b.groups[i] = semaphore.NewWeighted(amount / 2)
	}
	return b
}

// Share is a body's part of a budget. The zero share holds nothing.
type Share struct {
	budget *Budget
	group  *semaphore.Weighted
	bytes  int64
}

// EmptyShare returns a share that can grow.
func (b *Budget) EmptyShare(bucket string) Share {
	return Share{budget: b, group: b.groups[record.Hash(bucket)%uint64(len(b.groups))]}
}

// TryGrow adds to a share, up to StreamingBytes, and reports false if that would mean waiting.
func (s *Share) TryGrow(bytes int64) bool {
	bytes = min(bytes, StreamingBytes-s.bytes)
	if bytes == 0 {
		return true
	}
	if !s.group.TryAcquire(bytes) {
		return false
	}
	if !s.budget.all.TryAcquire(bytes) {
		s.group.Release(bytes)
		return false
	}
	s.bytes += bytes
	return true
}

// TryReadAhead is TryGrow for memory that a download can do without. It leaves a blob for the next download, since one that stalls
// with no room in the spool keeps what it has.
func (s *Share) TryReadAhead(bytes int64) bool {
	if bytes <= 0 || s.bytes == StreamingBytes {
		return true
	}
	spare := Share{budget: s.budget, group: s.group}
	defer spare.Release()
	return spare.TryGrow(record.MaxBlobSize) && s.TryGrow(bytes)
}

// Await waits for a share for as long as ctx allows.
func (b *Budget) Await(ctx context.Context, bucket string, size int64) (Share, error) {
	s := b.EmptyShare(bucket)
	if s.TryGrow(size) {
		return s, nil
	}
	b.waiters.Add(1)
	defer b.waiters.Add(-1)
	s.bytes = min(size, StreamingBytes)
	if s.group.Acquire(ctx, s.bytes) != nil {
		return Share{}, s3err.NoMemory()
	}
	if b.all.Acquire(ctx, s.bytes) != nil {
		s.group.Release(s.bytes)
		return Share{}, s3err.NoMemory()
	}
	return s, nil
}

// Admit is Await for a body that can still be refused: it gives up after the budget's wait.
func (b *Budget) Admit(ctx context.Context, bucket string, size int64) (Share, error) {
	if size <= FreeBytes {
		return Share{}, nil
	}
	if s := b.EmptyShare(bucket); s.TryGrow(size) {
		return s, nil
	}
	ctx, cancel := context.WithTimeout(ctx, b.wait)
	defer cancel()
	return b.Await(ctx, bucket, size)
}

// Release may be called more than once.
func (s *Share) Release() {
	if s.bytes > 0 {
		s.group.Release(s.bytes)
		s.budget.all.Release(s.bytes)
	}
	*s = Share{}
}

// Contended reports whether anybody is waiting for a share.
func (b *Budget) Contended() bool { return b.waiters.Load() > 0 }

// Bytes returns how much the share holds.
func (s *Share) Bytes() int64 { return s.bytes }

// Budget is nil for the zero Share.
func (s *Share) Budget() *Budget { return s.budget }
