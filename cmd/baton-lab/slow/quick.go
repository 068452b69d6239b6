package slow

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/check/bench"
)

// quickEvery is how often each kind of quick call is due.
const quickEvery = 20 * time.Millisecond

// quickClient is another team, whose calls are quick and never retried.
type quickClient struct {
	bucket  string // its URL
	keyring *sigv4.Keyring
	client  http.Client
}

func (q *quickClient) prepare() error {
	q.client.Transport = &http.Transport{MaxIdleConnsPerHost: 64}
	return errors.Join(q.call(http.MethodPut, "", nil), q.call(http.MethodPut, "GET4000", make([]byte, 4000)), q.call(http.MethodPut, "GET300000", make([]byte, 300_000)))
}

// time makes each kind of call at a fixed rate, and prints how long they took.
func (q *quickClient) time(label string, duration time.Duration) {
	var kinds sync.WaitGroup
	for _, size := range []int{4000, 300_000} {
		for method, body := range map[string][]byte{http.MethodGet: nil, http.MethodPut: make([]byte, size)} {
			kinds.Go(func() {
				w := repeat(duration, func() error { return q.call(method, fmt.Sprint(method, size), body) })
				fmt.Printf("%-12s %s %6d bytes: p50 %7.2f ms, p99 %7.2f ms, %d of %d failed\n", label, method, size, w.P50, w.P99, w.Failed, w.Count)
			})
		}
	}
	kinds.Wait()
}

// repeat does not let a slow call hold up the next.
func repeat(duration time.Duration, call func() error) bench.Waits {
	waits := make([]time.Duration, duration/quickEvery)
	errs := make([]error, len(waits))
	var calls sync.WaitGroup
	for i := range waits {
		calls.Go(func() {
			began := time.Now()
			errs[i] = call()
			waits[i] = time.Since(began)
		})
		time.Sleep(quickEvery)
	}
	calls.Wait()
	summary := bench.SummarizeWaits(waits)
	for _, err := range errs {
		if err != nil {
			summary.Failed++
		}
	}
	return summary
}

func (q *quickClient) call(method, key string, body []byte) error {
	request, err := http.NewRequest(method, q.bucket+"/"+key, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if err := q.keyring.Sign(request, time.Now()); err != nil {
		return err
	}
	response, err := q.client.Do(request)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: %s", method, key, response.Status)
	}
	return errors.Join(err, response.Body.Close())
}
