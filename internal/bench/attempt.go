package bench

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"time"

	"baton.example/baton/internal/history"
)

const (
	plainAttempts = 4 // at most 1<<attemptBits
	firstBackoff  = 25 * time.Millisecond
)

// caller makes one call at a time.
type caller struct {
	*Bench
	ctx    context.Context
	tally  *tally
	rng    *rand.Rand
	buffer []byte
}

func (b *Bench) newCaller(ctx context.Context, t *tally) *caller {
	return &caller{Bench: b, ctx: ctx, tally: t, buffer: make([]byte, 64<<10),
		rng: rand.New(rand.NewPCG(b.workload.Seed, b.callers.Add(1)))}
}

// attempt is one try at one endpoint.
type attempt struct {
	ctx        context.Context
	number     int
	routed     bool
	endpoint   *endpoint
	connection *connection
}

type callOptions struct {
	extraTime   time.Duration // beyond the timeout, for each attempt
	conditional bool          // the routing client cannot repeat it, so it gets the time of one attempt
}

// call behaves like an S3 client behind a list of endpoints: it picks one at random, and after a timeout, a broken
// connection or a 5xx it backs off and tries the next. The routing client makes its own attempts, so it gets one.
func (c *caller) call(o callOptions, try func(*attempt) error) error {
	endpoints := c.connection.endpoints
	first := c.rng.IntN(len(endpoints))
	routed := c.connection.client == Routing || c.connection.client == Both && c.rng.IntN(2) == 0
	timeout := c.connection.timeout
	if routed && !o.conditional {
		timeout *= plainAttempts
	}
	for n := 0; ; n++ {
		ctx, cancel := context.WithTimeout(c.ctx, timeout+o.extraTime)
		err := try(&attempt{ctx: ctx, number: n, routed: routed, endpoint: endpoints[(first+n)%len(endpoints)], connection: c.connection})
		cancel()
		if err == nil {
			return nil
		}
		c.tally.attempts.note("", err)
		if routed || n+1 == plainAttempts || rejected(err) {
			return err
		}
		pause := time.Duration(c.rng.Int64N(int64(firstBackoff << (2 * n))))
		if neverSent(err) {
			pause = 0
		}
		if !Sleep(c.ctx, pause) {
			return err
		}
		c.tally.retries.Add(1)
	}
}

// statusError is an S3 error response.
type statusError struct {
	status int
	Code   string
}

func (e *statusError) Error() string { return fmt.Sprintf("HTTP %d %s", e.status, e.Code) }

func asStatus(err error) statusError {
	if e, ok := errors.AsType[*statusError](err); ok {
		return *e
	}
	return statusError{}
}

func errorCode(err error) string { return asStatus(err).Code }

// rejected reports whether the store turned the request down for good. A 409 asks for another try.
func rejected(err error) bool {
	e := asStatus(err)
	return e.status/100 == 4 && e.status != http.StatusConflict && e.status != http.StatusTooManyRequests && e.Code != "RequestTimeout"
}

func neverSent(err error) bool {
	e, ok := errors.AsType[*net.OpError](err)
	return ok && e.Op == "dial"
}

// outcome says what an attempt's error lets the checker assume.
func (a *attempt) outcome(err error) history.Outcome {
	switch {
	case err == nil:
		return history.OK
	case !a.routed && (neverSent(err) || rejected(err)):
		return history.Refused
	default:
		return history.Unknown
	}
}

type request struct {
	method, bucket, name string
	query                url.Values
	header               http.Header
	body                 func() io.ReadCloser
	size                 int64
}

// send returns a 2xx response, whose body the caller must close, or an error.
func (a *attempt) send(r request) (*http.Response, error) {
	target := *a.endpoint.url
	if target.Path, target.RawQuery = "/"+r.bucket, r.query.Encode(); r.name != "" {
		target.Path += "/" + r.name
	}
	if r.header == nil {
		r.header = make(http.Header, 4)
	}
	req := (&http.Request{Method: r.method, URL: &target, Host: target.Host, Header: r.header}).WithContext(a.ctx)
	if r.body != nil {
		req.GetBody = func() (io.ReadCloser, error) { return r.body(), nil }
		req.Body, req.ContentLength = r.body(), r.size
	}
	response, err := a.do(req)
	if err == nil && response.StatusCode/100 != 2 {
		err = readError(response)
	}
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", r.method, &target, err)
	}
	return response, nil
}

func (a *attempt) do(r *http.Request) (*http.Response, error) {
	if a.routed {
		return a.connection.routing.RoundTrip(r)
	}
	if err := a.connection.keyring.Sign(r, time.Now()); err != nil {
		return nil, err
	}
	return a.endpoint.roundTrip(r)
}

func readError(response *http.Response) error {
	text, err := io.ReadAll(io.LimitReader(response.Body, 64<<10))
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return err
	}
	e := &statusError{status: response.StatusCode}
	_ = xml.Unmarshal(text, e) // an error without a document, such as a HEAD's, has no code
	return e
}
