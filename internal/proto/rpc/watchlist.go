package rpc

import (
	"sync"
	"sync/atomic"
	"time"
)

// Silence is counted in ticks and not in elapsed time, so that a process which was paused, or is short of CPU,
// does not take its peers for dead.
const tick = 200 * time.Millisecond

// everyTick calls f at each tick, until stop is closed. A process's clients and servers tick together, so that it
// wakes once.
func everyTick(stop <-chan struct{}, f func()) {
	time.Sleep(time.Until(time.Now().Truncate(tick).Add(tick)))
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-stop:
			return
		case <-ticker.C:
			f()
		}
	}
}

// watchlist has the connections to be checked at the next tick, so that thousands of idle ones cost nothing.
type watchlist struct {
	mu   sync.Mutex
	next []*watch
}

// watch is one connection's entry.
type watch struct {
	listed atomic.Bool
	check  func() (again bool)
}

// add must follow the event that the check is to notice.
func (l *watchlist) add(w *watch) {
	if w.listed.Load() || w.listed.Swap(true) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.next = append(l.next, w)
}

func (l *watchlist) check() {
	l.mu.Lock()
	due := l.next
	l.next = nil
	l.mu.Unlock()
	for _, w := range due {
		w.listed.Store(false)
		if w.check() {
			l.add(w)
		}
	}
}
