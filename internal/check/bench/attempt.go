package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/check/history"
)

const (
	plainAttempts = 4 // at most 1<<attemptBits
	firstBackoff  = 25 * time.Millisecond
	maxDocument   = 16 << 20
	slowDown      = "SlowDown" // the code with which a store sheds a request unserved
)

// caller makes one call at a time.
type caller struct {
	*Bench
	ctx      context.Context
	counters *counters
	rng      *rand.Rand
	once     bool                 // a call gets one attempt
	using    atomic.Pointer[conn] // the connection of its present attempt
	story    story

	// A plain attempt reuses these.
	attempt attempt
	request http.Request
	url     url.URL
	header  http.Header
}

func (b *Bench) newCaller(ctx context.Context, t *counters) *caller {
	c := &caller{Bench: b, ctx: ctx, counters: t, header: http.Header{}, rng: rand.New(rand.NewPCG(b.workload.Seed, b.callers.Add(1)))}
	context.AfterFunc(ctx, c.hangUp)
	return c
}

// hangUp ends the present attempt, if there is one. Any goroutine may call it.
func (c *caller) hangUp() {
	if conn := c.using.Swap(nil); conn != nil {
		_ = conn.Conn.Close()
	}
}

// attempt is one try at one endpoint.
type attempt struct {
	caller   *caller
	ctx      context.Context // it has the deadline only if the attempt is routed
	deadline time.Time
	number   int
	routed   bool
	endpoint *endpoint
}

type callOptions struct {
	extraTime time.Duration // beyond the timeout, for each attempt
}

// call behaves like an S3 client behind a list of endpoints: it picks one at random, and after a timeout, a broken
// connection or a 5xx it backs off and tries the next. The routing client makes its own attempts, so it gets another only after SlowDown.
func (c *caller) call(o callOptions, try func(*attempt) error) error {
	c.story = story{began: time.Now(), timed: c.connection.timeOneIn > 0 && c.rng.IntN(c.connection.timeOneIn) == 0}
	endpoints := c.connection.endpoints
	first := c.rng.IntN(len(endpoints))
	routed := c.connection.client == Routing || c.connection.client == Both && c.rng.IntN(2) == 0
	timeout := c.connection.timeout
	if routed {
		timeout *= plainAttempts
	}
	for n, counted := 0, 0; ; n++ {
		c.attempt = attempt{caller: c, ctx: c.ctx, deadline: time.Now().Add(timeout + o.extraTime), number: n, routed: routed, endpoint: endpoints[(first+n)%len(endpoints)]}
		err := c.attempt.run(try)
		if err == nil {
			return nil
		}
		c.counters.attempts.note("", err)
		if !c.attempt.excused(err) {
			counted++
		}
		spent := c.once || counted == plainAttempts || n+1 == 1<<attemptBits
		if routed && (c.connection.impatient || errorCode(err) != slowDown) || spent || rejected(err) || errors.Is(err, errWrong) {
			return err
		}
		pause := time.Duration(c.rng.Int64N(int64(firstBackoff << (2 * max(counted-1, 0)))))
		if neverSent(err) {
			pause = 0
		} else if routed {
			pause += time.Second // the client's throttle lasts that long
		}
		if !Sleep(c.ctx, pause) {
			return err
		}
		c.counters.retries.Add(1)
	}
}

// excused reports whether a plain attempt lost its connection to a server that is known to have been killed just then.
func (a *attempt) excused(err error) bool {
	broken := slices.ContainsFunc([]error{syscall.ECONNRESET, syscall.EPIPE, io.EOF, io.ErrUnexpectedEOF},
		func(target error) bool { return errors.Is(err, target) })
	return broken && !a.routed && a.caller.connection.killed != nil && a.caller.connection.killed(a.endpoint.url.String())
}

func (a *attempt) run(try func(*attempt) error) error {
	if a.routed {
		ctx, cancel := context.WithDeadline(a.ctx, a.deadline)
		defer cancel()
		a.ctx = ctx
	}
	return try(a)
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

// outcome maps an attempt's error to what the history checker may assume about its effect.
func (a *attempt) outcome(err error) history.Outcome {
	switch {
	case err == nil:
		return history.OK
	case !a.routed && (neverSent(err) || rejected(err) || errorCode(err) == slowDown):
		return history.Refused
	case !a.routed && a.caller.connection.direct && errors.Is(err, os.ErrDeadlineExceeded):
		return history.Abandoned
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

// send returns a 2xx answer, whose body the caller must close, or an error.
func (a *attempt) send(r request) (answer, error) {
	c := a.caller
	c.url = *a.endpoint.url
	c.url.Path, c.url.RawQuery = "/"+r.bucket, r.query.Encode()
	if r.name != "" {
		c.url.Path += "/" + r.name
	}
	if r.header == nil {
		r.header = c.header // signing replaces all that it holds
	}
	delete(r.header, extension.TimingHeader)
	if c.connection.explain || c.story.timed {
		r.header.Set(extension.TimingHeader, "true")
	}
	c.request = http.Request{Method: r.method, URL: &c.url, Host: c.url.Host, Header: r.header}
	if r.body != nil {
		c.request.Body, c.request.ContentLength = r.body(), r.size
	}
	response, err := a.do(&c.request, r.body)
	c.story.answered, c.story.size, c.story.timing = time.Now(), max(r.size, response.size), response.timing
	if err == nil && response.status/100 != 2 {
		err = readError(response)
	}
	if err != nil {
		return answer{}, fmt.Errorf("%s %s: %w", r.method, &c.url, err)
	}
	return response, nil
}

func (a *attempt) do(r *http.Request, body func() io.ReadCloser) (answer, error) {
	connection := a.caller.connection
	if !a.routed {
		if err := connection.keyring.Sign(r, time.Now()); err != nil {
			return answer{}, err
		}
		return a.endpoint.roundTrip(a.caller, r, a.deadline)
	}
	r = r.Clone(a.ctx)
	if body != nil {
		r.GetBody = func() (io.ReadCloser, error) { return body(), nil }
	}
	r.Header.Del("Authorization")                    // that of an earlier plain attempt
	response, err := connection.routing.RoundTrip(r) //nolint:bodyclose // it is the answer's
	if err != nil {
		return answer{}, err
	}
	return answer{
		status: response.StatusCode, etag: response.Header.Get("ETag"), version: response.Header.Get(versionHeader),
		versionID: response.Header.Get(versionIDHeader),
		timing:    response.Header.Get(timingHeader), size: response.ContentLength, body: response.Body,
	}, nil
}

func (a answer) read() ([]byte, error) {
	text := bytes.NewBuffer(make([]byte, 0, min(max(a.size, 0), maxDocument)+bytes.MinRead))
	_, err := text.ReadFrom(io.LimitReader(a.body, maxDocument))
	return text.Bytes(), err
}

// readAll also closes the answer.
func (a answer) readAll() ([]byte, error) {
	text, err := a.read()
	return text, errors.Join(err, a.body.Close())
}

func readError(response answer) error {
	text, err := response.readAll()
	if err != nil {
		return err
	}
	if len(text) == 0 && response.status == http.StatusServiceUnavailable {
		return &statusError{status: response.status, Code: slowDown} // a HEAD's error has no document to say which 503 it is
	}
	// Under overload most answers come here, so the document is searched rather than parsed.
	_, text, _ = bytes.Cut(text, []byte("<Code>"))
	code, _, _ := bytes.Cut(text, []byte("<"))
	return &statusError{status: response.status, Code: string(code)}
}
