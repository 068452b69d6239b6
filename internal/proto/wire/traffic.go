package wire

import "time"

// waitClasses is the number of WaitBounds, plus one for longer waits.
const waitClasses = 20

// WaitBound returns the longest wait of a class: 250 µs, doubling up to 66 s.
func WaitBound(class int) time.Duration { return 250 * time.Microsecond << class }

// Traffic is how many S3 requests a second have lately been answered.
type Traffic struct {
	Waits  [waitClasses]float32 // by how long they waited
	Failed float32              // those of them with a status of 500 or more
}

// Add adds another server's traffic.
func (t *Traffic) Add(other *Traffic) {
	for class, rate := range other.Waits {
		t.Waits[class] += rate
	}
	t.Failed += other.Failed
}

// Rate returns the requests a second.
func (t *Traffic) Rate() (rate float64) {
	for _, r := range t.Waits {
		rate += float64(r)
	}
	return rate
}

// Quantile estimates the wait that a share of the requests stay within, by interpolating inside its class.
func (t *Traffic) Quantile(share float64) time.Duration {
	rank, below := share*t.Rate(), time.Duration(0)
	for class, r := range t.Waits {
		rate := float64(r)
		if rate > 0 && rank <= rate {
			return below + time.Duration(float64(WaitBound(class)-below)*rank/rate)
		}
		rank, below = rank-rate, WaitBound(class)
	}
	return 0
}
