package gateway

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/check/known"
)

// The servers answer half of what comes. They see only the reads that the gateway has started, and so refuse none.
func TestAnOverloadOfReadsIsRefusedThoughItWaitsInTheGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const window, reads = 2 * readsPerTurn, 5000
		q, waits := newQueue(2, func() {}), make([]time.Duration, reads)
		var all sync.WaitGroup
		for i := range reads {
			all.Go(func() {
				began := time.Now()
				if q.await(readLane, 0, func() bool { return false }) == nil {
					defer q.lease(0)()
					waits[i] = time.Since(began)
					time.Sleep(2 * window * time.Millisecond)
				}
			})
			time.Sleep(time.Millisecond)
		}
		all.Wait()
		var broken error
		if last := waits[reads-1]; last > time.Second {
			broken = fmt.Errorf("a read was sent after %v", last)
		}
		known.Bug(t, broken)
	})
}
