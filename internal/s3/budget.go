package s3

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
)

const (
	// streamingBytes is the most that one body counts for: a longer one passes through a few blobs at a time.
	streamingBytes = blob.HeldBlobs * record.MaxBlobSize
	// freeBytes is the size up to which a body is not charged to a budget. Such a body takes about as much memory as its
	// connection, so the limit on connections bounds it. Small requests therefore never queue behind large ones.
	freeBytes = 16 << 10
	// spoolBufferBytes is what a slow download passes through, from the spool to its socket.
	spoolBufferBytes = 8 << 10
)

// budgets bound the memory of bodies in one direction, uploads or downloads. Slow clients have a separate budget, so that quick
// ones never queue behind them, here or at the owners' disks.
type budgets struct{ quick, slow *budget }

func newBudgets(l limits) budgets {
	return budgets{quick: newBudget(l.bodyBytes, l.admission), slow: newBudget(l.bodyBytes/8, l.admission)}
}

// budget is an amount of memory, or a keyPool's keys. Waiters get theirs in order. Nobody waits for a budget while holding some of it.
type budget struct {
	all *semaphore.Weighted
	// groups holds each bucket to half of all, so that one team cannot shut out the others.
	// Buckets share them by hash, which keeps the state constant in size.
	groups  [256]*semaphore.Weighted
	wait    time.Duration
	waiters atomic.Int32
}

func newBudget(bytes int64, wait time.Duration) *budget {
	b := budgetOf(max(bytes, 2*streamingBytes))
	b.wait = wait
	return b
}

// budgetOf returns a budget in any unit.
func budgetOf(amount int64) *budget {
	b := &budget{all: semaphore.NewWeighted(amount)}
	for i := range b.groups {
		b.groups[i] = semaphore.NewWeighted(amount / 2)
	}
	return b
}

// share is a body's part of a budget. The zero share holds nothing.
type share struct {
	budget *budget
	group  *semaphore.Weighted
	bytes  int64
}

// emptyShare returns a share that can grow.
func (b *budget) emptyShare(bucket string) share {
	return share{budget: b, group: b.groups[record.Hash(bucket)%uint64(len(b.groups))]}
}

// tryGrow adds to a share, up to streamingBytes, and reports false if that would mean waiting.
func (s *share) tryGrow(bytes int64) bool {
	bytes = min(bytes, streamingBytes-s.bytes)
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

// tryReadAhead is tryGrow for memory that a download can do without. It leaves a blob for the next download, since one that stalls
// with no room in the spool keeps what it has.
func (s *share) tryReadAhead(bytes int64) bool {
	if bytes <= 0 || s.bytes == streamingBytes {
		return true
	}
	spare := share{budget: s.budget, group: s.group}
	defer spare.release()
	return spare.tryGrow(record.MaxBlobSize) && s.tryGrow(bytes)
}

// await waits for a share for as long as ctx allows.
func (b *budget) await(ctx context.Context, bucket string, size int64) (share, error) {
	s := b.emptyShare(bucket)
	if s.tryGrow(size) {
		return s, nil
	}
	b.waiters.Add(1)
	defer b.waiters.Add(-1)
	s.bytes = min(size, streamingBytes)
	if s.group.Acquire(ctx, s.bytes) != nil {
		return share{}, errNoMemory()
	}
	if b.all.Acquire(ctx, s.bytes) != nil {
		s.group.Release(s.bytes)
		return share{}, errNoMemory()
	}
	return s, nil
}

// admit is await for a body that can still be refused: it gives up after the budget's wait.
func (b *budget) admit(ctx context.Context, bucket string, size int64) (share, error) {
	if size <= freeBytes {
		return share{}, nil
	}
	if s := b.emptyShare(bucket); s.tryGrow(size) {
		return s, nil
	}
	ctx, cancel := context.WithTimeout(ctx, b.wait)
	defer cancel()
	return b.await(ctx, bucket, size)
}

func errNoMemory() error {
	return &apiError{http.StatusServiceUnavailable, "SlowDown", "This server has too many bytes in flight. Try again."}
}

// release may be called more than once.
func (s *share) release() {
	if s.bytes > 0 {
		s.group.Release(s.bytes)
		s.budget.all.Release(s.bytes)
	}
	*s = share{}
}
