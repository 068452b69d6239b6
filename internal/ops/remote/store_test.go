package remote

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	"baton.example/baton/internal/ops/local"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestACallsRetriesReachEveryEndpointWhateverOtherCallsDo(t *testing.T) {
	s, err := New(&local.Cluster{Servers: []local.Process{{Endpoint: "http://a.test"}, {Endpoint: "http://b.test"}}})
	if err != nil {
		t.Fatal(err)
	}
	// call makes two attempts, with other calls between them. None leaves the process.
	call := func(others int) (hosts []string) {
		ask := func(bucket string) {
			if _, err := s.Ask(t.Context(), Call{Method: http.MethodHead, Bucket: bucket}); err != nil {
				t.Error(err)
			}
		}
		s.Transport = transportFunc(func(r *http.Request) (*http.Response, error) {
			if r.URL.Path == "/retried" {
				if hosts = append(hosts, r.URL.Host); len(hosts) == 1 {
					for range others {
						ask("other")
					}
					return nil, errors.New("connection refused")
				}
			}
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
		})
		ask("retried")
		return hosts
	}
	for others := range 3 {
		if hosts := call(others); len(hosts) != 2 || hosts[0] == hosts[1] {
			t.Errorf("beside %d other calls, one has tried %v", others, hosts)
		}
	}
	if first, second := call(0), call(0); slices.Equal(first, second) {
		t.Errorf("two calls in a row have tried %v", first)
	}
}
