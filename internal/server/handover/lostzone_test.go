package handover

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// On a starved host every answer is slow, so each pull from a lost zone keeps its turn until it times out. Until the pulls
// from the live sources have ended, their routes are unsettled, and every quorum needs the starved host.
func TestALostZoneHoldsUpNoPullOfAStarvedServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const live, lost, slow = 200, 20, 500 * time.Millisecond
		f := &fleet{wait: func(id config.ServerID) time.Duration {
			if id >= live {
				return time.Hour
			}
			return slow
		}}
		turns := f.turns()
		pull := func(s *source) time.Duration {
			began, ended := time.Now(), make(chan struct{})
			turns.post(s, wire.Request{Scan: &wire.Scan{Pull: true}}, func(*wire.Reply, error) { close(ended) })
			<-ended
			return time.Since(began)
		}
		f.scanAll(turns)
		if took := pull(&source{id: 1}); took != slow {
			t.Fatalf("before the loss, a page took %v", took)
		}

		var followers sync.WaitGroup
		var stopped atomic.Bool
		for id := range config.ServerID(lost) {
			followers.Go(func() {
				for s := (&source{id: live + id}); !stopped.Load(); time.Sleep(retryAfter) {
					pull(s)
				}
			})
		}
		time.Sleep(30 * time.Second)
		took := pull(&source{id: 1})
		stopped.Store(true)
		followers.Wait()
		if took > slow+scanTimeout {
			t.Errorf("a page from a source that answers in %v took %v", slow, took)
		}
	})
}
