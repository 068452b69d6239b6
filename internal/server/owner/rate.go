package owner

import (
	"math"
	"time"
)

const (
	// rateSlack is the share by which a reported rate may be wrong for good.
	rateSlack = 0.2
	// noticeableOps is the change, in requests a second, that is reported at once.
	noticeableOps = 10
	// noticeableDrift is the number of requests to which a smaller change must add up.
	noticeableDrift = 16
	// idleAfter is the silence after which a route has no rate. A route in light use often has one empty period.
	idleAfter = 6 * time.Second
)

// drift is the evidence that a route's reported rate is wrong. At a low rate, one period's count is too noisy to tell.
// Over several periods noise cancels, and a lasting change adds up.
type drift struct {
	excess float64 // requests beyond the reported rate and its slack, or below them if negative
	// served and span cover the periods in which the excess has built up.
	served int
	span   time.Duration

	silence time.Duration // since the last period with a request
}

// add takes a period's count. It returns the route's rate, and whether that rate must be reported.
func (d *drift) add(served int, period time.Duration, reported float64) (rate float64, news bool) {
	rate = float64(served) / period.Seconds()
	change := rate - reported
	jumped := differ(rate, reported, rateSlack) && math.Abs(change) > noticeableOps
	d.silence += period
	if served > 0 {
		d.silence = 0
	}
	if stopped := d.silence >= idleAfter && reported > 0; jumped || stopped {
		return rate, true
	}
	excess := d.excess + change*period.Seconds()
	beyondSlack := math.Abs(excess) - rateSlack*max(rate, reported)*period.Seconds()
	if beyondSlack <= 0 {
		*d = drift{silence: d.silence}
		return rate, false
	}
	*d = drift{math.Copysign(beyondSlack, excess), d.served + served, d.span + period, d.silence}
	if beyondSlack < noticeableDrift {
		return rate, false
	}
	return float64(d.served) / d.span.Seconds(), true
}
