package admission

import "time"

const (
	// A request weighs one unit, and one more for each unitBytes of its body. A long body is streamed, so heaviest bounds that.
	unitBytes = 32 << 10
	heaviest  = 32
)

func weigh(bytes int64) int { return int(min(1+max(bytes, 0)/unitBytes, heaviest)) }

type state uint8

const (
	outside state = iota // refused, gone, or running without a place
	waiting
	running
)

// Seat is one request's place. The caller provides it, and sets its exported fields.
type Seat struct {
	Write bool
	// Reserves says that the request only reserves a write, which follows by itself. Bytes is then that write's.
	Reserves bool
	// Bytes is the length of the body. A read sets it once it is known, and so tells the gate what the next reads will weigh.
	Bytes int64
	// Rerouted says that the request's route is changing hands. Clients that follow routes then bring a bucket's whole load
	// to its new owners at once, and that is no flood.
	Rerouted bool

	state            state
	bucket           *bucket
	lane             *lane
	weight           int
	arrived, started time.Duration
	turn             int64 // in its line
	index            int
	prev, next       *Seat
	yielded          bool          // it has given up its place to wait for its client
	delay            time.Duration // of a refusal
	admitted         chan struct{} // is closed when a seat that had to wait starts
}

// queue is a list of seats, oldest first. container/list would allocate for each.
type queue struct {
	first, last *Seat
	len, weight int
}

func (q *queue) push(t *Seat) {
	t.prev, t.next = q.last, nil
	if q.last == nil {
		q.first = t
	} else {
		q.last.next = t
	}
	q.last = t
	q.len++
	q.weight += t.weight
}

func (q *queue) remove(t *Seat) {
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
	q.weight -= t.weight
}
