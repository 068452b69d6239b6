package standby

import (
	"context"
	"sync"
	"time"
)

const firstRetry, longestRetry = 200 * time.Millisecond, 5 * time.Second

// queue holds the debts that wait for a slot. It has each at most once, so the bound on debts is its own.
type queue[Debt any] struct {
	mu      sync.Mutex
	waiting []Debt
	added   chan struct{}
}

func newQueue[Debt any]() *queue[Debt] { return &queue[Debt]{added: make(chan struct{}, 1)} }

func (q *queue[Debt]) add(debts ...Debt) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, debts...)
	select {
	case q.added <- struct{}{}:
	default:
	}
}

// serve pays the debts in order, each in a slot, until the context ends. It returns once every call of pay has.
func (q *queue[Debt]) serve(ctx context.Context, slots chan struct{}, pay func(context.Context, Debt)) {
	var running sync.WaitGroup
	defer running.Wait()
	for {
		select {
		case <-q.added:
		case <-ctx.Done():
			return
		}
		q.mu.Lock()
		batch := q.waiting
		q.waiting = nil
		q.mu.Unlock()
		for _, debt := range batch {
			select {
			case slots <- struct{}{}:
			case <-ctx.Done():
				return
			}
			running.Go(func() {
				pay(ctx, debt)
				<-slots
			})
		}
	}
}

func retryAfter(failures int) time.Duration {
	return min(firstRetry<<min(failures-1, 8), longestRetry)
}

// pause reports whether the context has outlasted it.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
