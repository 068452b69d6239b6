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
func TestAConditionalWriteStaysWithASlowServerThatAnswersProbes(t *testing.T) {
	for header, want := range map[string]int32{"X-Amz-Meta-Plain": 2, "If-Match": 1, "If-None-Match": 1} {
		var puts atomic.Int32
		slow := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(extension.ReservationHeader, "token")
			if r.Method == http.MethodPut {
				puts.Add(1)
				time.Sleep(6 * firstHedgeDelay)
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
		if puts.Load() != want {
			t.Errorf("a write with %s was sent %d times, and not %d", header, puts.Load(), want)
		}
	}
}
