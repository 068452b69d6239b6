package client

import (
	"testing"
	"time"
)

func TestOneStallHardlyDelaysTheNextHedges(t *testing.T) {
	var l latency
	for range 2000 {
		l.observe(time.Millisecond)
	}
	l.observe(maxHedgeDelay)
	if delay := l.hedgeDelay(); delay > 2*minHedgeDelay {
		t.Errorf("the next hedge comes after %v", delay)
	}
}

func TestFewAnswersAreLateWhateverTheirUsualTime(t *testing.T) {
	const requests = 20000
	for _, unit := range []time.Duration{20 * time.Microsecond, 500 * time.Microsecond} {
		var l latency
		late := 0
		for i := range requests {
			took := time.Duration(i*387%1000) * unit
			if took > l.hedgeDelay() {
				late++
			}
			l.observe(took)
		}
		if want := requests / lateOneIn; late < want/2 || late > want*3/2 {
			t.Errorf("with times of up to %v, %d answers are late", 1000*unit, late)
		}
	}
}
