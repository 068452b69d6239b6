package rpc

import (
	"container/heap"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/wire"
)

const never time.Duration = 1<<63 - 1

// call is a request that awaits its answer. Whoever removes it from its set must call done, exactly once.
type call struct {
	kind      wire.Kind
	id        callID
	deadline  time.Duration
	done      func(*wire.Reply, error)
	bulkBytes int64 // of the request and its answer, as far as they are known; 0 for a small call
	index     int   // in byDeadline
	ended     atomic.Bool
}

// calls is a set of calls, by id and by deadline.
type calls struct {
	byID       map[callID]*call
	byDeadline deadlineHeap
	bulkBytes  int64
}

func (s *calls) add(c *call) {
	s.byID[c.id] = c
	s.bulkBytes += c.bulkBytes
	heap.Push(&s.byDeadline, c)
}

// take removes a call. It returns nil if the call has already ended.
func (s *calls) take(id callID) *call {
	c := s.byID[id]
	if c != nil {
		delete(s.byID, id)
		s.bulkBytes -= c.bulkBytes
		heap.Remove(&s.byDeadline, c.index)
		c.ended.Store(true)
	}
	return c
}

// takeDue removes the calls whose deadline is no later than now.
func (s *calls) takeDue(now time.Duration) (due []*call) {
	for len(s.byDeadline) > 0 && s.byDeadline[0].deadline <= now {
		due = append(due, s.take(s.byDeadline[0].id))
	}
	return due
}

func (s *calls) earliest() time.Duration {
	if len(s.byDeadline) == 0 {
		return never
	}
	return s.byDeadline[0].deadline
}

type deadlineHeap []*call

func (h deadlineHeap) Len() int           { return len(h) }
func (h deadlineHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h deadlineHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *deadlineHeap) Push(x any) {
	c := x.(*call)
	c.index = len(*h)
	*h = append(*h, c)
}

func (h *deadlineHeap) Pop() any {
	last := len(*h) - 1
	c := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return c
}
