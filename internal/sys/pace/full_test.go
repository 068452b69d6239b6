package pace

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/internal/sys/env"
)

// resource is a core or a link, which serves in order of arrival.
type resource struct {
	mu               sync.Mutex
	freeAt           time.Time
	repaired, served time.Duration
}

func (r *resource) use(d time.Duration, repairs bool) {
	r.mu.Lock()
	wait := max(time.Until(r.freeAt), 0) + d
	r.freeAt = time.Now().Add(wait)
	if repairs {
		r.repaired += d
	} else {
		r.served += d
	}
	r.mu.Unlock()
	time.Sleep(wait)
}

func (r *resource) queue() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(time.Until(r.freeAt), 0)
}

func (r *resource) totals() (repaired, served time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.repaired, r.served
}

func oneFullCore() Room { return Room{Spare: -headroom, Cores: 1} }

// The one core runs steps in order of arrival, for four clients and for repair. A piece costs ten times as much as a call.
func TestRepairLeavesFullCoresToClientsButForALastCopy(t *testing.T) {
	const call, piece, span = 100 * time.Microsecond, time.Millisecond, 3 * time.Second
	for class, want := range map[Class][2]float64{LastCopy: {0.9, 1}, Repair: {0.02, 0.25}, Move: {0.02, 0.25}} {
		withAdapting(t, oneFullCore(), func(p *Pacer, _ *atomic.Int64) {
			core, tasks := &resource{}, env.NewGroup(p.rt)
			defer tasks.Stop()
			for range 4 {
				tasks.Go(func() {
					for !tasks.Stopped() {
						core.use(call, false)
					}
				})
			}
			for peer := range uint64(defaultTurns) {
				tasks.Go(func() {
					for !tasks.Stopped() {
						done := p.Turn(Work{Class: class, Bytes: pieceSize, Peer: 1 + peer%2})
						core.use(piece, true)
						done()
					}
				})
			}
			time.Sleep(span)
			repaired, served := core.totals()
			time.Sleep(span)
			later, _ := core.totals()
			first, then := float64(repaired)/float64(served+repaired), float64(later-repaired)/float64(span)
			if min(first, then) < want[0] || max(first, then) > want[1] {
				t.Errorf("class %d has taken %.2f of a core that had nothing to spare, and then %.2f", class, first, then)
			}
		})
	}
}

// A move copies a batch of records, and then rests for as long as it is told.
func TestAMoveLeavesFullCoresToClients(t *testing.T) {
	const batch, span = 10 * time.Millisecond, 3 * time.Second
	withAdapting(t, oneFullCore(), func(p *Pacer, _ *atomic.Int64) {
		var worked time.Duration
		for began := time.Now(); time.Since(began) < span; worked += batch {
			time.Sleep(batch)
			time.Sleep(p.Rest(batch))
		}
		if share := float64(worked) / float64(span); share < 0.1 || share > 0.25 {
			t.Errorf("it has worked for %.2f of the time, with no core to spare", share)
		}
	})
}
