package env

import (
	"slices"
	"sync"
	"time"
)

// Mailbox carries values from any number of tasks to one. Its user bounds it, by the number of answers it asks for.
type Mailbox[T any] struct {
	rt      Runtime
	signal  Signal
	mu      sync.Mutex
	queue   []T
	discard func(T) // set by Close
	// During Gather, only the value that makes wanted of them, or an urgent one, wakes the task.
	wanted int
	urgent func(T) bool
}

// NewMailbox returns an empty mailbox.
func NewMailbox[T any](rt Runtime) *Mailbox[T] { return &Mailbox[T]{rt: rt, signal: rt.NewSignal()} }

// Put never blocks.
func (m *Mailbox[T]) Put(v T) {
	m.mu.Lock()
	if discard := m.discard; discard != nil {
		m.mu.Unlock()
		discard(v)
		return
	}
	m.queue = append(m.queue, v)
	wake := len(m.queue) >= m.wanted || m.urgent(v)
	m.mu.Unlock()
	if wake {
		m.signal.Notify()
	}
}

// Gather waits up to timeout until n values, or an urgent one, can be taken. It takes none.
// It is for a task that can do nothing with fewer, and saves waking that task for each.
func (m *Mailbox[T]) Gather(n int, urgent func(T) bool, timeout time.Duration) {
	began := m.rt.Elapsed()
	for {
		left := timeout - (m.rt.Elapsed() - began)
		m.mu.Lock()
		if left <= 0 || len(m.queue) >= n || slices.ContainsFunc(m.queue, urgent) {
			m.wanted = 0
			m.mu.Unlock()
			return
		}
		m.wanted, m.urgent = n, urgent
		m.mu.Unlock()
		m.signal.Wait(left)
	}
}

// Close is for values that own something, once nobody will take them. It hands discard those that are waiting,
// and Put hands it those that come later. discard must not block.
func (m *Mailbox[T]) Close(discard func(T)) {
	m.mu.Lock()
	waiting := m.queue
	m.queue, m.discard = nil, discard
	m.mu.Unlock()
	for _, v := range waiting {
		discard(v)
	}
}

// Take returns the oldest value, waiting up to timeout for one.
func (m *Mailbox[T]) Take(timeout time.Duration) (v T, ok bool) {
	began, left := m.rt.Elapsed(), timeout
	for {
		m.mu.Lock()
		if len(m.queue) > 0 {
			v, m.queue = m.queue[0], m.queue[1:]
			m.mu.Unlock()
			return v, true
		}
		m.mu.Unlock()
		if left <= 0 || !m.signal.Wait(left) {
			return v, false
		}
		if timeout != Forever {
			left = timeout - (m.rt.Elapsed() - began)
		}
	}
}
