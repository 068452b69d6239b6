package client

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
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
// Times are instants of the pool.
type throttle struct {
	until atomic.Int64
	// bucket is the one that it last throttled. Buckets share throttles by hash, and take turns.
	bucket atomic.Pointer[string]

	mu              sync.Mutex
	at              int64
	calls, accepted float64
}

func (c *Client) throttleOf(bucket string) *throttle {
	return &c.throttles[extension.KeyHash(bucket)%uint64(len(c.throttles))]
}

// holds reports whether the throttle is a bucket's.
func (t *throttle) holds(bucket string) bool {
	held := t.bucket.Load()
	return held != nil && *held == bucket
}

// observeOf is observe for a call to any of the throttle's buckets. One that is shed gets the throttle, if that is idle.
func (t *throttle) observeOf(bucket string, now int64, shed bool) {
	if shed && now >= t.until.Load() {
		t.bucket.Store(new(bucket))
	}
	if t.holds(bucket) {
		t.observe(now, shed)
	}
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
	if t.holds(k.bucket) && t.refuses(c.servers.instant(), rand.Float64()) {
		c.throttled.Add(1)
		closeBody(k.request)
		refusal := ownAnswer(k.request, http.StatusServiceUnavailable, "SlowDown", "The servers are overloaded, so the client did not send this request.")
		extension.SayOverloaded(refusal.Header.Set)
		return refusal, nil
	}
	response, err := run()
	t.observeOf(k.bucket, c.servers.instant(), err == nil && wasShed(response) && !wasLimited(response))
	return response, err
}

func wasShed(r *http.Response) bool {
	return r.StatusCode == http.StatusServiceUnavailable && r.Header[extension.OverloadHeader] != nil
}

func wasLimited(r *http.Response) bool { return r.Header[extension.LimitHeader] != nil }

// ownAnswer returns an error as a server would have sent it.
func ownAnswer(r *http.Request, status int, code, message string) *http.Response {
	document := "<Error><Code>" + code + "</Code><Message>" + message + "</Message></Error>"
	return &http.Response{
		Status: fmt.Sprint(status, " ", http.StatusText(status)), StatusCode: status, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header:  http.Header{"Content-Length": {strconv.Itoa(len(document))}}, // a gateway may pass it on before a body that never comes
		Request: r, Body: io.NopCloser(strings.NewReader(document)), ContentLength: int64(len(document)),
	}
}
