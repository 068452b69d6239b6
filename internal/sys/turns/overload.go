package turns

import (
	"cmp"
	"time"
)

const (
	// LongWait is how long an overloaded queue is kept.
	LongWait = 200 * time.Millisecond
	// span is how often a queue is judged. An overload takes two to show.
	span, calm = 500 * time.Millisecond, 2 * time.Second
	// A queue has grown once it has gained this fraction of LongWait. Less may be chance.
	growth = 3
)

// overload tells too much load from other causes of a long queue. The backlog after a stall drains, and the queue of many clients
// that each wait for their answer keeps its length. Both are waited out.
// So a queue is overloaded only once it has been long for a whole span, has stayed so, and has grown beyond its length in that span.
// That ends once it has refused nothing for calm.
type overload struct {
	// These describe the present span.
	began             time.Duration
	served            Work
	shortest, longest Work

	long         Work // what took LongWait in the last span
	stood        Work // the longest queue in the first of the spans that have had only long ones, or zero
	isOverloaded bool
	refusedAt    time.Duration
}

func (o *overload) hasExcess(waiting Work) bool { return o.isOverloaded && waiting > o.long }

// see is told the queue's length whenever that is about to grow, or has shrunk.
func (o *overload) see(now time.Duration, waiting Work) {
	o.shortest, o.longest = min(o.shortest, waiting), max(o.longest, waiting)
	lasted := now - o.began
	if lasted < span {
		return
	}
	next := overload{began: now, shortest: waiting, longest: waiting, refusedAt: o.refusedAt}
	if lasted < 2*span { // or else there was no queue, or the process was paused
		next.long = Work(float64(o.served) * float64(LongWait) / float64(lasted))
		if o.shortest > next.long {
			next.stood = cmp.Or(o.stood, o.longest)
		}
		next.isOverloaded = o.isOverloaded && now-o.refusedAt < calm || next.stood > 0 && waiting > next.stood+next.long/growth
	}
	*o = next
}
