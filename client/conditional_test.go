package client

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
)

// A conditional write mostly waits for rivals. A second attempt would be one more, and could cost the first its outcome.
func TestAConditionalWriteIsHedgedOnlyOnceItsTurnIsOver(t *testing.T) {
	for _, header := range []string{"If-Match", "If-None-Match"} {
		var puts atomic.Int32
		began, hedged := time.Now(), make(chan struct{})
		slow := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(extension.ReservationHeader, "token")
			if r.Method != http.MethodPut {
				return
			}
			if puts.Add(1) == 2 {
				if after := time.Since(began); after < conditionalHedgeDelay {
					t.Errorf("a write with %s was hedged after %v", header, after)
				}
				close(hedged)
			}
			select {
			case <-hedged:
			case <-time.After(time.Minute):
				t.Errorf("a write with %s was never hedged", header)
			}
		})
		first, second := httptest.NewServer(slow), httptest.NewServer(slow)
		t.Cleanup(first.Close)
		t.Cleanup(second.Close)
		c, err := New(Options{Endpoints: []string{first.URL, second.URL}, AccessKey: "a", SecretKey: "s"})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.Close)
		r, err := http.NewRequestWithContext(t.Context(), http.MethodPut, first.URL+"/bucket/key", strings.NewReader("body"))
		if err != nil {
			t.Fatal(err)
		}
		r.Header.Set(header, "*")
		response, err := c.RoundTrip(r)
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
	}
}
