package client

import (
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/client/shared/extension"
)

const (
	// A throttled bucket is sent sendFactor times what the servers have lately accepted, and spareRequests requests more.
	sendFactor    = 1.15
	spareRequests = 5
	// throttleMemory is the time constant of "lately". A throttle ends throttleFor after a server's last refusal.
	throttleMemory = 500 * time.Millisecond
	throttleFor    = time.Second
)

// throttle refuses calls on behalf of overloaded servers, for which even a refusal costs a good part of a small request.
// Buckets share throttles by hash. Times are instants of the pool.
type throttle struct {
	until atomic.Int64

	mu              sync.Mutex
	at              int64
	calls, accepted float64
}

func (c *Client) throttleOf(bucket string) *throttle {
	return &c.throttles[extension.KeyHash(bucket)%uint64(len(c.throttles))]
}

// refuses takes a random number in [0, 1).
func (t *throttle) refuses(now int64, chance float64) bool {
	if now >= t.until.Load() {
		return false
	}
	t.mu.Lock()
	refused := chance*t.calls > sendFactor*t.accepted+spareRequests
	t.mu.Unlock()
	if refused {
		t.count(now, 0)
	}
	return refused
}

// observe takes the outcome of a call that was sent.
func (t *throttle) observe(now int64, shed bool) {
	if shed {
		t.until.Store(now + int64(throttleFor))
		t.count(now, 0)
	} else if now < t.until.Load() {
		t.count(now, 1)
	}
}

func (t *throttle) count(now int64, accepted float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	decay := math.Exp(float64(min(t.at-now, 0)) / float64(throttleMemory))
	t.at, t.calls, t.accepted = max(t.at, now), t.calls*decay+1, t.accepted*decay+accepted
}

// throttled runs a call, unless its bucket's throttle refuses it. The refusal is a server's, so the SDK backs off as usual.
func (k *call) throttled(run func() (*http.Response, error)) (*http.Response, error) {
	c := k.client
	t := c.throttleOf(k.bucket)
	if t.refuses(c.servers.instant(), rand.Float64()) {
		c.throttled.Add(1)
		closeBody(k.request)
		const document = "<Error><Code>SlowDown</Code><Message>The servers are overloaded, so the client did not send this request.</Message></Error>"
		return &http.Response{
			Status: "503 Service Unavailable", StatusCode: http.StatusServiceUnavailable, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
			Header: http.Header{extension.OverloadHeader: {"1"}}, Request: k.request,
			Body: io.NopCloser(strings.NewReader(document)), ContentLength: int64(len(document)),
		}, nil
	}
	response, err := run()
	t.observe(c.servers.instant(), err == nil && wasShed(response))
	return response, err
}

func wasShed(r *http.Response) bool {
	return r.StatusCode == http.StatusServiceUnavailable && r.Header[extension.OverloadHeader] != nil
}
