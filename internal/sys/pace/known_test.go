package pace

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/sys/env"
)

// The one core runs steps in order of arrival, for four clients and for repair. A piece costs ten times as much as a call.
func TestRepairLeavesFullCoresToClients(t *testing.T) {
	const call, piece, span = 100 * time.Microsecond, time.Millisecond, 3 * time.Second
	withAdapting(t, -0.5, func(p *Pacer, _ *atomic.Int64) {
		var mu sync.Mutex
		var served, repaired time.Duration
		freeAt, tasks := time.Now(), env.NewGroup(p.rt)
		work := func(d time.Duration, total *time.Duration) {
			mu.Lock()
			freeAt, *total = freeAt.Add(d), *total+d
			until := freeAt
			mu.Unlock()
			time.Sleep(time.Until(until))
		}
		for range 4 {
			tasks.Go(func() {
				for !tasks.Stopped() {
					work(call, &served)
				}
			})
		}
		for peer := range uint64(defaultTurns) {
			tasks.Go(func() {
				for !tasks.Stopped() {
					done := p.Turn(Work{Class: Repair, Bytes: pieceSize, Peer: 1 + peer%2})
					work(piece, &repaired)
					done()
				}
			})
		}
		time.Sleep(span)
		tasks.Stop()
		if served == 0 || repaired == 0 {
			t.Fatalf("clients had %v of the core, and repair %v", served, repaired)
		}
		var broken error
		if share := float64(repaired) / float64(served+repaired); share > 0.25 {
			broken = fmt.Errorf("repair has taken %.2f of a core that had nothing to spare", share)
		}
		known.Bug(t, broken)
	})
}

// A move copies a batch of records, and then rests for as long as it is told.
func TestAMoveLeavesFullCoresToClients(t *testing.T) {
	const batch, span = 10 * time.Millisecond, 3 * time.Second
	withAdapting(t, -0.5, func(p *Pacer, _ *atomic.Int64) {
		var worked time.Duration
		for began := time.Now(); time.Since(began) < span; worked += batch {
			time.Sleep(batch)
			time.Sleep(p.Rest(batch))
		}
		var broken error
		if share := float64(worked) / float64(span); share > 0.25 {
			broken = fmt.Errorf("it has worked for %.2f of the time, with no core to spare", share)
		}
		known.Bug(t, broken)
	})
}
