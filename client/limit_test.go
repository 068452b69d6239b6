package client

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"baton.example/baton/client/shared/extension"
)

func clientOf(t *testing.T, files func(*http.Request) *http.Response) *Client {
	c, err := New(Options{
		Endpoints: []string{"http://a.test", "http://b.test", "http://c.test"}, AccessKey: "key", SecretKey: "secret",
		Transport: transportFunc(func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/file") {
				return files(r), nil
			}
			return ownAnswer(r, http.StatusOK, "", ""), nil
		}),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func getFile(t *testing.T, c *Client) {
	answer, err := c.RoundTrip(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://a.test/ink/file", http.NoBody))
	if err != nil {
		t.Fatal(err)
	}
	_ = answer.Body.Close()
}

func TestALimitsRefusalIsNeitherSentElsewhereNorGuessed(t *testing.T) {
	var firsts atomic.Int64
	c := clientOf(t, func(r *http.Request) *http.Response {
		if r.Header[extension.FollowsHeader] == nil { // a stall of this process can cause a hedge
			firsts.Add(1)
		}
		refusal := ownAnswer(r, http.StatusServiceUnavailable, "SlowDown", "")
		refusal.Header = http.Header{extension.LimitHeader: {"calls"}, extension.OverloadHeader: {"1"}}
		return refusal
	})
	for range 100 {
		getFile(t, c)
	}
	if firsts.Load() != 100 {
		t.Errorf("100 calls made %d requests", firsts.Load())
	}
}

func TestAHedgeNamesTheServerOfTheFirstAttempt(t *testing.T) {
	first, named := make(chan string, maxAttempts), make(chan string, maxAttempts)
	c := clientOf(t, func(r *http.Request) *http.Response {
		if host := r.Header.Get(extension.FollowsHeader); host != "" {
			named <- host
		} else {
			first <- r.URL.Host
			<-r.Context().Done()
		}
		return ownAnswer(r, http.StatusOK, "", "")
	})
	getFile(t, c)
	if got, want := <-named, <-first; got != want {
		t.Errorf("the hedge names %s, and not %s", got, want)
	}
}
