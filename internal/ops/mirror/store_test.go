package mirror

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/ops/local"
)

type doFunc func(*http.Request) (*http.Response, error)

func (f doFunc) Do(r *http.Request) (*http.Response, error) { return f(r) }

func TestACallsRetriesReachEveryEndpointWhateverOtherCallsDo(t *testing.T) {
	var c local.Cluster
	const file = `{"access_key": "a", "secret_key": "s", "servers": [{"endpoint": "http://a.test"}, {"endpoint": "http://b.test"}]}`
	if err := json.Unmarshal([]byte(file), &c); err != nil {
		t.Fatal(err)
	}
	store, err := NewStore(&c)
	if err != nil {
		t.Fatal(err)
	}
	// call makes two attempts, neither of which leaves the process.
	call := func(meanwhile func()) (hosts []string) {
		_, _ = store.ListBuckets(t.Context(), nil, func(o *s3.Options) {
			o.Retryer = retry.NewStandard(func(o *retry.StandardOptions) {
				o.MaxAttempts = 2
				o.Backoff = retry.BackoffDelayerFunc(func(int, error) (time.Duration, error) { return 0, nil })
			})
			o.HTTPClient = doFunc(func(r *http.Request) (*http.Response, error) {
				hosts = append(hosts, r.URL.Host)
				meanwhile()
				return nil, errors.New("connection refused")
			})
		})
		return hosts
	}
	for others := range 3 {
		hosts := call(func() {
			for range others {
				call(func() {})
			}
		})
		slices.Sort(hosts)
		if fmt.Sprint(hosts) != "[a.test b.test]" {
			t.Errorf("beside %d other calls, one has tried %v", others, hosts)
		}
	}
	if first, second := call(func() {}), call(func() {}); first[0] == second[0] {
		t.Errorf("two calls in a row have begun with %s", first[0])
	}
}
