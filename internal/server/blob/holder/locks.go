package holder

import (
	"sync"

	"baton.example/baton/internal/sys/env"
)

// locks has a lock for every key. A task may block while it holds one. The zero value is ready.
type locks[K comparable] struct {
	mu sync.Mutex
	// held has a latch for each key that is locked. The latch opens once the key is free.
	held map[K]*env.Latch
}

// lock takes all the keys in one step, so two tasks never wait for each other.
func (l *locks[K]) lock(rt env.Runtime, keys ...K) (unlock func()) {
	freed := &env.Latch{}
	for rival := l.tryLock(keys, freed); rival != nil; rival = l.tryLock(keys, freed) {
		rival.Wait(rt, env.Forever)
	}
	return func() {
		l.mu.Lock()
		for _, key := range keys {
			delete(l.held, key)
		}
		l.mu.Unlock()
		freed.Open()
	}
}

func (l *locks[K]) tryLock(keys []K, freed *env.Latch) (rival *env.Latch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, key := range keys {
		if rival := l.held[key]; rival != nil {
			return rival
		}
	}
	if l.held == nil {
		l.held = map[K]*env.Latch{}
	}
	for _, key := range keys {
		l.held[key] = freed
	}
	return nil
}

// await returns once each task that held one of the keys at the call has let go.
func (l *locks[K]) await(rt env.Runtime, keys []K) {
	var rivals []*env.Latch
	l.mu.Lock()
	for _, key := range keys {
		if rival := l.held[key]; rival != nil {
			rivals = append(rivals, rival)
		}
	}
	l.mu.Unlock()
	for _, rival := range rivals {
		rival.Wait(rt, env.Forever)
	}
}
