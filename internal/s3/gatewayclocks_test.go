package s3

import (
	"testing"
	"time"
)

func TestAGatewaysClockShowsTheTimeLostOnTheWayAndNotItsDrift(t *testing.T) {
	var g gatewayClocks
	start := time.Now()
	// lost sends a request that reached the gateway at some time. The gateway's clock loses 100 parts in a million.
	lost := func(clock uint32, at, delay time.Duration) time.Duration {
		return g.since(clock, time.Duration(clock)*time.Hour+at-at/10_000, start.Add(at+delay)).Round(10 * time.Millisecond)
	}
	for at := time.Duration(0); at < 24*time.Hour; at += time.Minute {
		if got := lost(1, at, time.Millisecond) + lost(2, at, 3*time.Millisecond); got != 0 {
			t.Fatalf("after %v, prompt requests have lost %v", at, got)
		}
		for range 2 {
			if got := lost(1, at+time.Second, 601*time.Millisecond); got != 600*time.Millisecond {
				t.Fatalf("after %v, a request that was held up for 600 ms has lost %v", at, got)
			}
		}
	}
	for clock := range uint32(3 * maxGatewayClocks) {
		lost(clock, 25*time.Hour, 0)
	}
	if len(g.clocks) > maxGatewayClocks {
		t.Errorf("%d clocks are kept", len(g.clocks))
	}
}
