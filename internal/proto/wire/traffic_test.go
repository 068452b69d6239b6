package wire

import (
	"testing"
	"time"
)

func TestQuantilesOfSeveralServers(t *testing.T) {
	var all, quick, slow Traffic
	quick.Waits[2], slow.Waits[12] = 980, 20 // up to 1 ms, and from 512 ms to 1,024 ms
	all.Add(&quick)
	all.Add(&slow)
	for share, want := range map[float64]time.Duration{0.49: 750 * time.Microsecond, 0.99: 768 * time.Millisecond} {
		if got := all.Quantile(share); (got - want).Abs() > time.Microsecond {
			t.Errorf("quantile %v is %v, not %v", share, got, want)
		}
	}
	if got := new(Traffic).Quantile(0.99); got != 0 {
		t.Errorf("no requests waited %v", got)
	}
}
