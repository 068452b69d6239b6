package s3

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/s3/admission"
)

// switchedGate refuses every request while it is shut.
type switchedGate struct{ shut atomic.Bool }

func (g *switchedGate) Enter(context.Context, *admission.Seat, string) bool { return !g.shut.Load() }
func (g *switchedGate) Yield(*admission.Seat)                               {}
func (g *switchedGate) Leave(*admission.Seat)                               {}

func TestAShedUploadStoresNothingAndKeepsItsConnection(t *testing.T) {
	var g switchedGate
	f := start(t, func(f *fixture) { f.limits.gate = &g })
	f.put("k", "old")
	g.shut.Store(true)
	large := strings.Repeat("x", maxDrained)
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
