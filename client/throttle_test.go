package client

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAThrottleSendsLittleMoreThanIsAcceptedAndThenEnds(t *testing.T) {
	var th throttle
	rng, now := rand.New(rand.NewPCG(1, 2)), int64(0)
	// second offers 10,000 calls to a server that accepts so many.
	second := func(capacity float64) (sent, accepted int) {
		for credit, end := 0.0, now+int64(time.Second); now < end; now += int64(100 * time.Microsecond) {
			credit = min(credit+capacity/10_000, 20)
			if !th.refuses(now, rng.Float64()) {
				th.observe(now, credit < 1)
				if credit >= 1 {
					credit--
					accepted++
				}
				sent++
			}
		}
		return sent, accepted
	}
	second(2000)
	if sent, accepted := second(2000); accepted < 1950 || sent > 2500 {
		t.Fatalf("under overload, %d were sent and %d accepted", sent, accepted)
	}
	second(10_000)
	if sent, _ := second(10_000); sent != 10_000 {
		t.Fatalf("afterwards, only %d were sent", sent)
	}
}

func TestAThrottleHoldsOnlyTheBucketThatWasShed(t *testing.T) {
	var th throttle
	th.observeOf("flooded", 0, true)
	th.observeOf("quiet", 1, false)
	th.observeOf("other", 2, true)
	if !th.holds("flooded") || th.holds("quiet") || th.holds("other") {
		t.Errorf("it holds %q", *th.bucket.Load())
	}
	th.observeOf("other", int64(2*throttleFor), true)
	if !th.holds("other") {
		t.Error("an idle throttle is not handed on")
	}
}
