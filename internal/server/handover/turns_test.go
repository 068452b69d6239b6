package handover

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// fleet answers each call after the wait that its server takes, and notes the calls.
type fleet struct {
	wait func(config.ServerID) time.Duration

	mu         sync.Mutex
	asked      []config.ServerID
	open, most int
}

func (f *fleet) send(to config.ServerID, _ wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.asked, f.open = append(f.asked, to), f.open+1
	f.most = max(f.most, f.open)
	time.AfterFunc(min(f.wait(to), timeout), func() {
		f.mu.Lock()
		f.open--
		f.mu.Unlock()
		if f.wait(to) > timeout {
			done(nil, wire.ErrTimeout)
		} else {
			done(&wire.Reply{}, nil)
		}
	})
}

// scanAll scans 200 sources at once, of which the last is pulled, and returns when all those scans have ended.
func (f *fleet) scanAll(t *turns) {
	var scans sync.WaitGroup
	for id := range config.ServerID(200) {
		scans.Add(1)
		t.post(&source{id: id}, wire.Request{Scan: &wire.Scan{Pull: id == 199}}, func(*wire.Reply, error) { scans.Done() })
	}
	scans.Wait()
}

func (f *fleet) turns() *turns {
	t := &turns{rt: env.Real(0), send: f.send, ended: func() bool { return false }}
	t.needed.Store(true)
	return t
}

func TestASlowFleetIsAskedLittleAtATimeAndPullsGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{wait: func(config.ServerID) time.Duration { return 300 * time.Millisecond }}
		turns := f.turns()
		f.scanAll(turns)
		if at := slices.Index(f.asked, 199); at > 2*mostAsked {
			t.Errorf("the pull came after %d other scans", at)
		}
		f.most = 0
		f.scanAll(turns)
		if f.most > mostAsked {
			t.Errorf("%d scans were under way at once", f.most)
		}
	})
}

func TestASilentZoneHoldsUpNoOtherSourceForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{wait: func(id config.ServerID) time.Duration {
			if id%3 == 0 {
				return time.Hour
			}
			return time.Millisecond
		}}
		began := time.Now()
		f.scanAll(f.turns())
		if took := time.Since(began); took > scanTimeout+time.Second {
			t.Errorf("the scans took %v", took)
		}
	})
}
