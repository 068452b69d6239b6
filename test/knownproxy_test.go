//go:build known && browser

package test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
)

// Whichever server gets the read freezes. The other could answer it.
func TestHAProxySendsAReadElsewhereIfItsServerFreezes(t *testing.T) {
	t.Parallel()
	var frozen atomic.Int32
	arrived := make(chan struct{})
	stub := func(id int32) string {
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/files/k" && frozen.CompareAndSwap(0, id) {
				close(arrived)
			}
			if frozen.Load() == id {
				<-t.Context().Done()
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, behindHAProxy(t, stub(1), stub(2))+"/files/k", nil)
	must(t, err)
	answered := make(chan int, 1)
	go func() {
		status, _ := send(r)
		answered <- status
	}()
	select {
	case <-arrived:
	case <-time.After(patience):
		t.Fatal("the read has reached no server")
	}
	var broken error
	select {
	case status := <-answered:
		same(t, "the status", status, http.StatusOK)
	case <-time.After(10 * time.Second):
		broken = errors.New("the read has waited for 10 s")
	}
	known.Bug(t, broken)
}
