package s3

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/sys/turns"
)

// switchedGate refuses every request while it is shut.
type switchedGate struct{ shut atomic.Bool }

func (g *switchedGate) Enter(context.Context, admission.Call) bool { return !g.shut.Load() }
func (g *switchedGate) Leave(uint64, turns.Work, time.Duration)    {}

func TestAShedUploadStoresNothingAndKeepsItsConnection(t *testing.T) {
	var g switchedGate
	f := start(t, func(f *fixture) { f.limits.Gate = &g })
	f.put("k", "old")
	g.shut.Store(true)
	large := strings.Repeat("x", transport.MaxDrained)
	s := f.open(f.signed(http.MethodPut, "/files/k", large), 0)
	if got := s.reply(); got.code != "SlowDown" || got.header.Get(extension.OverloadHeader) == "" || got.header.Get("X-Amz-Retry-After") == "" {
		t.Fatalf("got %+v", got)
	}
	_, err := io.WriteString(s, "GET "+extension.ReadyPath+" HTTP/1.1\r\nHost: s1\r\n\r\n")
	f.must(err)
	if got := s.reply(); got.status != http.StatusOK {
		t.Errorf("a probe on the same connection got %+v", got)
	}
	if got := f.open(f.signed(http.MethodPut, "/files/k", large, "Expect: 100-continue"), len(large)).reply(); got.code != "SlowDown" {
		t.Errorf("a client that waited to send its body got %+v", got)
	}
	huge := strings.Repeat("x", 64<<20) // more than the sockets hold
	if got := f.open(f.signed(http.MethodPut, "/files/k", huge, "Expect: 100-continue"), 0).reply(); got.code != "SlowDown" {
		t.Errorf("a client that did not wait after all got %+v", got)
	}
	g.shut.Store(false)
	f.holds("k", "old")
}

// notingGate remembers what it has been told.
type notingGate struct {
	mu    sync.Mutex
	calls []admission.Call
}

func (g *notingGate) Leave(uint64, turns.Work, time.Duration) {}

func (g *notingGate) Enter(_ context.Context, c admission.Call) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.calls = append(g.calls, c)
	return true
}

// since returns the turns that have been taken since it was last called, and their work.
func (g *notingGate) since() (calls []admission.Call, work turns.Work) {
	g.mu.Lock()
	defer g.mu.Unlock()
	calls, g.calls = g.calls, nil
	for _, c := range calls {
		work += c.Work
	}
	return calls, work
}

func TestALongCallTakesTurnsForAllItsWork(t *testing.T) {
	var g notingGate
	f := start(t, func(f *fixture) { f.limits.Gate = &g })
	h := f.server.Config.Handler.(*handler)
	h.Backend = taggedFiles{h.Backend}
	for _, c := range []struct {
		method, target, body string
		work                 turns.Work
	}{
		{http.MethodPut, "/files/k", strings.Repeat("x", 8<<20), admission.OfBytes(8 << 20)},
		{http.MethodGet, "/files?list-type=2", "", spec.MaxPageKeys / admission.RecordsPerRead},
		{http.MethodPost, "/files?delete", deletionOfMany("k", 200), 200 * admission.Key},
	} {
		r := f.do(c.method, c.target, c.body)
		calls, work := g.since()
		if r.status != http.StatusOK || len(calls) < 2 || calls[0].Begun || !calls[1].Begun || work < c.work/2 || work > 2*c.work {
			t.Errorf("%s %s got %d, and took %d turns of %d in all, want %d", c.method, c.target, r.status, len(calls), work, c.work)
		}
	}
}

func TestStrangersSpendNoneOfABucketsTurns(t *testing.T) {
	var g notingGate
	f := start(t, func(f *fixture) { f.limits.Gate = &g })
	f.put("logo", "text")
	f.do(http.MethodPut, "/files?policy", publicPolicy)
	own, _ := g.since()
	for target, turns := range map[string]int{"/files/logo": 1, "/files/private": 0} {
		f.reply(f.server.Client().Get(f.server.URL + target))
		if calls, _ := g.since(); len(calls) != turns || turns > 0 && calls[0].Line == own[0].Line {
			t.Errorf("for %s a stranger took the turns %+v, and the bucket's line is %d", target, calls, own[0].Line)
		}
	}
}

func TestTheGateIsToldOfARouteThatChangesHands(t *testing.T) {
	var g notingGate
	f := start(t, func(f *fixture) { f.limits.Gate = &g })
	f.put("k", "text")
	if calls, _ := g.since(); calls[0].Rerouted {
		t.Error("a route that has never moved is said to change hands")
	}
	for _, age := range []time.Duration{time.Hour, 0, -time.Minute} {
		f.backend.Fix("files", config.Time(time.Now().Add(-age).UnixNano()), config.Owners{3, 2, 1})
		f.holds("k", "text")
		if calls, _ := g.since(); calls[0].Rerouted != (age <= 0) {
			t.Errorf("%v after a window's start, the gate was told %+v", age, calls[0])
		}
	}
}
