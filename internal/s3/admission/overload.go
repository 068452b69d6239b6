package admission

import "time"

const (
	// A lane is crowded once it holds this weight, running or waiting.
	crowded = 512
	// An overloaded lane refuses the requests that would wait behind more than this weight.
	mostAhead = 256
	// A crowded lane is overloaded once it has been offered clearly more than its peak for riseFor.
	// So it is if it has been offered clearly more than it serves, and its queue would take longWait: the peak may be of cheaper work.
	// Otherwise it is once its queue has failed to drain for standFor.
	clearly  = 1.25
	riseFor  = 400 * time.Millisecond
	longWait = time.Second
	standFor = 4 * time.Second
	// An overload ends when nothing has been refused for this long.
	calmFor = time.Second

	tick = 100 * time.Millisecond
	// peakKept is what each calm tick leaves of the peak: half in 7 s.
	peakKept = 0.99
)

// overload tells too much load from a hiccup. Both leave a long queue. But in a hiccup the load is what the server has just
// been serving, and the queue drains afterwards.
type overload struct {
	// These are weights: of this tick, and then for each second.
	arrivals, completions int
	offered, served, peak float64
	// rerouted is the part of arrivals whose routes change hands. The cluster has been serving that load, so it is no rise.
	rerouted int
	// excused is the weight that may have piled up outside while the server was paused or cut off.
	excused float64

	// strain is an overload at 1.
	strain      float64
	lastRefusal time.Duration
}

func (o *overload) overloaded() bool { return o.strain >= 1 }

func (l *lane) crowded() bool { return l.running.weight+l.waitingWeight >= crowded }

// takes reports whether serving the queue would take longer than d.
func (l *lane) takes(d time.Duration) bool { return float64(l.waitingWeight) > l.served*d.Seconds() }

// endTick judges the span that has passed.
func (l *lane) endTick(now, span time.Duration) {
	seconds := span.Seconds()
	arriving, serving := float64(l.arrivals)/seconds, float64(l.completions)/seconds
	excess := max(arriving-float64(l.rerouted)/seconds-clearly*max(l.peak, serving), 0) * seconds
	risen := excess > l.excused
	l.excused = max(l.excused-excess, 0) * peakKept
	if span > 2*tick {
		l.excused += l.offered * min(span, maxWait).Seconds()
	}
	l.offered += (arriving - l.offered) / 3
	l.served += (serving - l.served) / 3
	l.peak = max(l.peak, l.served)
	l.arrivals, l.rerouted, l.completions = 0, 0, 0

	stalled := l.served < min(l.peak, l.offered)/4
	swamped := !stalled && l.excused < crowded && min(l.offered, arriving) > clearly*max(l.served, serving) && l.takes(longWait)
	// The queue of a closed loop does not grow. It may stand for ever, unless the clients are very many.
	growing := l.offered > 1.05*l.served
	standing := l.offered > 0.85*l.served && len(l.waiting) >= crowded
	switch {
	case l.overloaded() && now-l.lastRefusal < calmFor:
		l.peak = l.served
	case len(l.waiting) == 0 && !stalled:
		l.strain, l.peak = 0, l.peak*peakKept
	case !l.crowded():
		l.strain = 0
	case risen && l.offered > clearly*l.peak, swamped:
		l.strain += float64(tick) / float64(riseFor)
	case !stalled && (growing || standing):
		l.strain += float64(tick) / float64(standFor)
	default:
		l.strain = max(min(l.strain, 1)-float64(tick)/float64(standFor), 0)
	}
}
