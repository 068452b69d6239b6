package env

import "sync"

// Relay runs an inquiry for any number of tasks, one lap at a time. A task gets the outcome of a lap that began after
// it asked, so the outcome is fresh, and however many ask, the inquiry costs no more than if one did.
type Relay[T any] struct {
	mu      sync.Mutex
	next    *lap[T]
	running bool
}

type lap[T any] struct {
	inquire func() T
	ended   Latch
	outcome T
}

// Start has a lap run, and does not block. Any of the askers' inquiries may be the one that runs, and it must end by itself.
func (r *Relay[T]) Start(rt Runtime, inquire func() T) { r.join(rt, inquire) }

func (r *Relay[T]) join(rt Runtime, inquire func() T) *lap[T] {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next == nil {
		r.next = &lap[T]{inquire: inquire}
	}
	if !r.running {
		r.running = true
		rt.Go(func() {
			for l := r.take(); l != nil; l = r.take() {
				l.outcome = l.inquire()
				l.ended.Open()
			}
		})
	}
	return r.next
}

func (r *Relay[T]) take() *lap[T] {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.next
	r.next, r.running = nil, l != nil
	return l
}

// Await is Start, and returns the lap's outcome.
func (r *Relay[T]) Await(rt Runtime, inquire func() T) T {
	l := r.join(rt, inquire)
	l.ended.Wait(rt, Forever)
	return l.outcome
}
