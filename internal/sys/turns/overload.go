package turns

import "time"

const (
	// LongWait is how long an overloaded queue is kept.
	LongWait = 200 * time.Millisecond
	// span is how often a queue is judged. An overload takes two to show.
	span = 500 * time.Millisecond
)

// overload tells too much load from the backlog after a stall. Both make a long queue, but a backlog drains, and is waited out.
// A queue is overloaded once it has been long for two whole spans, and was no shorter in the second.
// That ends with the first span in which it refuses nothing.
type overload struct {
	// These describe the present span.
	began             time.Duration
	served            Work
	shortest, longest Work
	refused           bool

	// These describe the last one. long is the work that took LongWait then, and stood is its longest queue if it was always long.
	long, stood  Work
	isOverloaded bool
}

func (o *overload) refuses(waiting Work) bool { return o.isOverloaded && waiting > o.long }

// see is told the queue's length whenever that is about to grow, or has shrunk.
func (o *overload) see(now time.Duration, waiting Work) {
	o.shortest, o.longest = min(o.shortest, waiting), max(o.longest, waiting)
	lasted := now - o.began
	if lasted < span {
		return
	}
	next := overload{began: now, shortest: waiting, longest: waiting}
	if lasted < 2*span { // or else there was no queue, or the process was paused
		next.long = Work(float64(o.served) * float64(LongWait) / float64(lasted))
		if o.shortest > next.long {
			next.stood = o.longest
		}
		next.isOverloaded = o.isOverloaded && o.refused || o.stood > 0 && next.stood >= o.stood
	}
	*o = next
}
