package env

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Latch is an event that happens once and that any number of tasks can wait for. The zero value has not happened.
type Latch struct {
	mu      sync.Mutex
	open    atomic.Bool // set under mu
	waiters []Signal
}

// Open releases every present and future waiter.
func (l *Latch) Open() {
	l.mu.Lock()
	waiters := l.waiters
	l.open.Store(true)
	l.waiters = nil
	l.mu.Unlock()
	for _, w := range waiters {
		w.Notify()
	}
}

// IsOpen reports whether Open has been called.
func (l *Latch) IsOpen() bool { return l.open.Load() }

// Wait reports whether the latch opened before the timeout.
func (l *Latch) Wait(rt Runtime, timeout time.Duration) bool {
	l.mu.Lock()
	if l.IsOpen() {
		l.mu.Unlock()
		return true
	}
	signal := rt.NewSignal()
	l.waiters = append(l.waiters, signal)
	l.mu.Unlock()
	if signal.Wait(timeout) {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiters = slices.DeleteFunc(l.waiters, func(w Signal) bool { return w == signal })
	return l.IsOpen()
}
