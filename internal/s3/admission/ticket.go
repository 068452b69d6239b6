package admission

import "time"

// flowID is the hash of a bucket's name. Zero is none.
type flowID uint64

// Flows share the slots in which they are counted, which keeps the state constant in size. They never share a restraint.
const slots = 4096

func (f flowID) slot() int { return int(f % slots) }

type state uint8

const (
	outside state = iota // refused, gone, or running past its tenure
	waiting
	running
)

// Ticket is one request's place. The caller provides it, so that admission allocates nothing unless the request waits.
type Ticket struct {
	state            state
	flow             flowID
	lane             *lane
	arrived, started time.Duration
	prev, next       *Ticket
	delayed          bool // it was refused on arrival, and must not be told so for refusalDelay
	yielded          bool // it has given up its turn to wait for its client

	// These do not change once decided is closed.
	decided chan struct{}
	expired bool // it waited too long
}

// queue is a list of tickets, oldest first. container/list would allocate for each.
type queue struct {
	first, last *Ticket
	len         int
}

func (q *queue) push(t *Ticket) {
	t.prev, t.next = q.last, nil
	if q.last == nil {
		q.first = t
	} else {
		q.last.next = t
	}
	q.last = t
	q.len++
}

func (q *queue) remove(t *Ticket) {
	if t.prev == nil {
		q.first = t.next
	} else {
		t.prev.next = t.next
	}
	if t.next == nil {
		q.last = t.prev
	} else {
		t.next.prev = t.prev
	}
	t.prev, t.next = nil, nil
	q.len--
}
