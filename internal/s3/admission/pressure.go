package admission

import (
	"math"
	"time"
)

const (
	// patience is how long a long queue may stand without growing or shrinking.
	patience = 8 * time.Second
	// A load above the server's recent peak wears patience out sooner: at twice the peak, in a third of a second.
	excessWeight = 23
	// A queue that drains wears it out more slowly, and not at all if the load is under 75% of what is being served.
	drainWeight = 4
	// With a short queue, patience returns recoverySpeed times as fast as time passes.
	recoverySpeed = 8
	// margin keeps a short lull from ending an overload.
	margin = 2 * time.Second

	halfLife = 6 * time.Second // of the peak, and of what a silence excuses
	// A load has risen if it is over riseFactor times its mean, which has a half-life of its own.
	riseFactor, meanHalfLife = 2, 2 * time.Second
	// A server that completes less than stalledBelow of its peak is stalled, and its queue says nothing of the load.
	stalledBelow = 0.1
	// silence is a span so long that the server may have been paused or cut off.
	silence = 4 * tick
)

// pressure tells overload from a hiccup. Both leave a long queue. In a hiccup the load is what the server has just been
// serving, and the queue drains afterwards.
type pressure struct {
	arrivals, completions, refusals int // in this tick

	offered, served float64 // recent rates, a second
	peak            float64 // of served
	mean            float64 // of offered, before any restraint
	excused         float64 // how many requests may have piled up outside during a silence
	level           time.Duration
}

func (p *pressure) overloaded() bool { return p.level >= patience }

// withinCapacity reports whether the server has lately served about as much as it is being offered.
// In doubt, it keeps to what was true before.
func (p *pressure) withinCapacity() bool {
	return p.offered <= 0.85*p.peak || p.offered <= 1.25*p.peak && !p.overloaded()
}

// blameless reports whether the load fits and has not risen. To fit is not enough: where servers share something,
// one can serve a flood with what the others free by restraining it, at everyone's cost.
func (p *pressure) blameless() bool { return p.withinCapacity() && p.offered <= riseFactor*p.mean }

// catchingUp reports whether the queue is long with what piled up outside during a silence.
func (p *pressure) catchingUp(waiting int) bool {
	return waiting >= longQueue && float64(waiting) < 2*p.excused
}

// remains is the share that a span leaves of something that decays.
func remains(span, halfLife time.Duration) float64 {
	return math.Exp2(-float64(span) / float64(halfLife))
}

// tick ends a span. While a flow is restrained, the server serves less than it could, and what it has gathered is no overload.
func (p *pressure) tick(span time.Duration, waiting, gathered int, restraining bool) {
	decay := remains(span, halfLife)
	p.excused *= decay
	if span > silence {
		p.excused = min(p.excused+p.offered*span.Seconds(), maxWaiting)
	}
	p.offered += (float64(p.arrivals)/span.Seconds() - p.offered) / 2
	p.served += (float64(p.completions)/span.Seconds() - p.served) / 2
	if !restraining {
		if waiting < longQueue { // or a hiccup would wear the peak down until the same load looked like a rise
			p.peak *= decay
		}
		p.mean += (float64(p.arrivals)/span.Seconds() - p.mean) * (1 - remains(span, meanHalfLife))
	}
	p.peak = max(p.peak, p.served)
	if p.overloaded() && !restraining {
		p.peak = p.served
	}

	switch {
	case p.refusals == 0 && float64(waiting) < longQueue+p.excused, restraining && p.withinCapacity() && waiting < longQueue+gathered:
		p.level -= recoverySpeed * span
	case p.served > stalledBelow*p.peak, restraining && !p.withinCapacity():
		excess, drain := min(max(p.offered/max(p.peak, 1)-1, 0), 1), max(1-p.offered/max(p.served, 1), 0)
		p.level += time.Duration(float64(min(span, silence)) * (1 + excessWeight*excess - drainWeight*drain))
	}
	p.level = min(max(p.level, 0), patience+margin)
	p.arrivals, p.completions, p.refusals = 0, 0, 0
}
