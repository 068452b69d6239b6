package env_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/sys/env"
)

// A wait that made a timer here would crash the race detector.
func TestAWaitThatIsAlreadyOverMakesNoTimer(t *testing.T) {
	signal := env.Real(0).NewSignal()
	if allocations := testing.AllocsPerRun(100, func() { signal.Wait(0) }); allocations > 0 {
		t.Errorf("a wait of 0 allocates %v times", allocations)
	}
	synctest.Test(t, func(t *testing.T) {
		var waiters sync.WaitGroup
		for range 8 {
			waiters.Go(func() {
				signal := env.Real(0).NewSignal()
				for i := range 20_000 {
					notified := i%100 == 0
					if notified {
						signal.Notify()
					}
					if got := signal.Wait(-time.Duration(i % 3)); got != notified {
						t.Errorf("wait %d reports %v", i, got)
						return
					}
				}
			})
		}
		waiters.Wait()
	})
}
