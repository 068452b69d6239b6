package s3

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/s3/transport"
)

// switchedGate refuses every request while it is shut.
type switchedGate struct{ shut atomic.Bool }

func (g *switchedGate) Enter(context.Context, *admission.Seat, string) bool { return !g.shut.Load() }
func (g *switchedGate) Yield(*admission.Seat)                               {}
func (g *switchedGate) Leave(*admission.Seat)                               {}

func TestAShedUploadStoresNothingAndKeepsItsConnection(t *testing.T) {
	var g switchedGate
	f := start(t, func(f *fixture) { f.limits.Gate = &g })
	f.put("k", "old")
	g.shut.Store(true)
	large := strings.Repeat("x", transport.MaxDrained)
	s := f.open(f.signed(http.MethodPut, "/files/k", large), 0)
	if got := s.reply(); got.code != "SlowDown" || got.header.Get(extension.OverloadHeader) == "" {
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

// reroutedGate remembers what the last seat said of its route.
type reroutedGate struct {
	switchedGate
	rerouted atomic.Bool
}

func (g *reroutedGate) Enter(_ context.Context, t *admission.Seat, _ string) bool {
	g.rerouted.Store(t.Rerouted)
	return true
}

func TestTheGateIsToldOfARouteThatChangesHands(t *testing.T) {
	var g reroutedGate
	f := start(t, func(f *fixture) { f.limits.Gate = &g })
	f.put("k", "text")
	if g.rerouted.Load() {
		t.Error("a route that has never moved is said to change hands")
	}
	for _, age := range []time.Duration{time.Hour, 0, -time.Minute} {
		f.backend.Fix("files", config.Time(time.Now().Add(-age).UnixNano()), config.Owners{3, 2, 1})
		f.holds("k", "text")
		if got := g.rerouted.Load(); got != (age <= 0) {
			t.Errorf("%v after a window's start, the gate was told %v", age, got)
		}
	}
}
