package turns

import "time"

const (
	// LongWait is the least that a queue takes before it counts as overloaded. It is then kept at shortWait,
	// until it has had slack for calm.
	LongWait, shortWait, calm = 200 * time.Millisecond, 60 * time.Millisecond, time.Second
	// A queue is overloaded once it has grown for riseFor under a load that has risen, or for stallFor under any.
	riseFor, stallFor = 700 * time.Millisecond, 6 * time.Second
	// span is how often a queue is judged. Rates are means over a few of them.
	span, spansInMean = 100 * time.Millisecond, 5
	// usualKept is the least that a span leaves of the usual rate, so that neither a lull nor the start of a stall counts for much.
	usualKept = 0.97
	// A queue that has gained less than this fraction of a span's arrivals may have done so by chance.
	growth = 16
)

// tally is what a queue has seen in one span.
type tally struct {
	began time.Duration
	// Of the turns that had to wait. Only unexpected work can be a rise.
	turns               int
	waited              time.Duration
	arrived, unexpected Work

	served            Work
	wasEmpty, wasFull bool
}

// overload tells too much load from the other causes of a long queue, which are waited out.
//
// The backlog after a pause drains, and the queue of many clients that each wait for their answer keeps its length. So only a queue
// that keeps growing counts. In a stall it grows too, but under the load that has just been served. So that is borne for longer.
type overload struct {
	tally
	// rate is the work served each second, and usual that in the spans in which the queue was empty.
	rate, usual float64
	// These count from when the queue was last empty. upstream is the part of it that waits elsewhere, as in a gateway.
	// surplus is the queue that the resource would have if it served at the usual rate.
	longest, upstream, surplus float64
	grownFor                   time.Duration

	isOverloaded bool
	strainedAt   time.Duration
}

func (o *overload) hasExcess(waiting Work) bool {
	return o.isOverloaded && float64(waiting)+o.upstream > o.rate*shortWait.Seconds()
}

func (o *overload) count(t *Turn, isFull bool) {
	o.turns++
	o.waited += t.Waited
	o.arrived += t.Work
	if !t.Expected {
		o.unexpected += t.Work
	}
	o.wasFull = o.wasFull || isFull
}

// see is told the queue's length whenever a turn comes, or waiters have started.
func (o *overload) see(now time.Duration, waiting Work) {
	o.wasEmpty = o.wasEmpty || waiting == 0
	if now-o.began >= span {
		o.judge(now, float64(waiting))
		o.tally = tally{began: now}
	}
}

// judge ends a span. One that has lasted longer, because the process was idle or paused, has no more weight than any other.
func (o *overload) judge(now time.Duration, waiting float64) {
	seconds := (now - o.began).Seconds()
	served := float64(o.served) / seconds
	o.rate += (served - o.rate) / spansInMean
	upstream := max(o.usual, o.rate) * o.waited.Seconds() / float64(max(o.turns, 1))
	o.surplus += float64(o.unexpected) + upstream - o.upstream - o.usual*seconds
	o.upstream = upstream
	length := waiting + upstream
	if o.wasEmpty {
		o.longest, o.surplus, o.grownFor = length, 0, 0
		o.usual = max(o.usual+(served-o.usual)/spansInMean, o.usual*usualKept)
	} else {
		o.strainedAt = now
	}
	o.isOverloaded = o.isOverloaded && now-o.strainedAt < calm
	if length <= o.longest+float64(o.arrived)/growth && !o.wasFull {
		o.grownFor = max(o.grownFor-span/spansInMean, 0) // slowly, since a resource may serve in batches
		return
	}
	o.longest, o.grownFor = length, o.grownFor+span
	hasRisen, isLong := o.surplus > length/2, length > o.rate*LongWait.Seconds()
	o.isOverloaded = o.isOverloaded || isLong && (o.grownFor >= stallFor || hasRisen && o.grownFor >= riseFor)
}
