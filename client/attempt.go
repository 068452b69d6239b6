package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/client/shared/extension"
)

var errSilent = errors.New("baton: the server has fallen silent")

// attempt is one sending of a request to one server.
type attempt struct {
	server  *server
	started int64 // an instant of the pool
	cancel  context.CancelCauseFunc
	upload  *upload // nil without a body
	call    *call
	// moved is the instant at which its server last sent some of a long copy's answer.
	moved atomic.Int64

	// These are set before the attempt is sent to its call's results.
	response *http.Response
	err      error
	held     bool // the response's body is in memory
	// collected means that the call has received it, and may read response and err.
	collected  bool
	dropped    bool  // the call has ended it early
	sentBefore int64 // how much of its body had been read when streaming last looked
}

// succeeded is for a collected attempt. A form succeeds with a redirect.
func (a *attempt) succeeded() bool { return a.err == nil && a.response.StatusCode < 400 }

// aside reports whether the server of a collected attempt has said that it is cut off or slow.
func (a *attempt) aside() bool {
	return a.err == nil && a.response.Header[extension.AsideHeader] != nil
}

// misdirected reports whether an attempt has been collected, and had reached another cluster.
func (a *attempt) misdirected() bool { return a.collected && errors.Is(a.err, errForeign) }

// unserved reports whether a collected attempt has found no cluster that works.
func (a *attempt) unserved() bool {
	return a.err != nil || a.response.StatusCode == http.StatusServiceUnavailable && !wasShed(a.response)
}

// discard is for an attempt that has come back.
func (a *attempt) discard() {
	if a.err == nil {
		_ = a.response.Body.Close()
	}
}

// final reports whether a collected attempt was refused in a way that holds for all attempts of its write.
func (a *attempt) final() bool {
	return a.err == nil && a.response.Header[extension.FinalHeader] != nil
}

// streaming reports whether the attempt has sent much of its body since this was last asked. A socket to a silent server soon
// takes no more, and a probe would only wait behind these bytes.
func (a *attempt) streaming() bool {
	if a.upload == nil {
		return false
	}
	before := a.sentBefore
	a.sentBefore = a.upload.read.Load()
	return a.sentBefore < a.upload.size && a.sentBefore-before > smallUpload
}

func (a *attempt) incomplete() bool { return a.upload != nil && a.upload.incomplete() }

// dropIfIncomplete ends an attempt that has not sent its whole body, and so cannot have taken effect. If it went on, it could
// finish sending into the socket buffer of a paused server, and the write's outcome would be unknown.
func (a *attempt) dropIfIncomplete() {
	if a.upload != nil && a.upload.withholdRest() {
		a.dropped = true
		a.end()
	}
}

// leave ends an attempt with an error that makes the SDK try again.
func (a *attempt) leave() {
	a.dropped = true
	a.cancel(errSilent)
}

func (a *attempt) age() time.Duration { return time.Duration(a.server.pool.instant() - a.started) }

// idle returns how long the attempt has waited for its server, with no byte sent or received.
func (a *attempt) idle() time.Duration {
	idle := time.Duration(a.server.pool.instant() - max(a.started, a.moved.Load()))
	if a.upload != nil {
		return min(idle, a.upload.idle())
	}
	return idle
}

// send returns the attempt through its call's results, which must have room.
func (a *attempt) send(r *http.Request) {
	target := *r.URL
	target.Scheme, target.Host = a.server.url.Scheme, a.server.url.Host
	r.URL = &target
	if a.upload != nil {
		// Clear GetBody, so that the transport reads the body only through a.upload, which counts the bytes.
		r.Body, r.GetBody = io.NopCloser(a.upload), nil
	}
	a.server.inFlight.Add(1)
	a.ask(r)
	if a.err == nil && !a.held && a.call.needsSocket(a.response) {
		_ = a.response.Body.Close()
		a.ask(r.WithContext(context.WithValue(r.Context(), ownConnectionKey{}, true)))
	}
	a.server.inFlight.Add(-1)
	a.call.results <- a
}

func (a *attempt) ask(r *http.Request) {
	a.response, a.err = a.server.pool.transport.RoundTrip(r) //nolint:bodyclose // the call closes it, or hands it to its caller
	if a.err == nil && a.call.cluster.disowns(a.response) {
		a.discard()
		a.err = errForeign
	} else if a.err == nil && awaitsOutcome(r, a.response) {
		a.err = readOutcome(a.response, heartbeat{a})
	} else if a.err == nil && a.call.mayHold(a.response) {
		a.held = true
		a.response.Body, a.err = a.call.client.buffers.hold(a.response.Body, int(a.response.ContentLength))
	}
}

// unsent reports whether a collected attempt certainly reached no server, and read none of its body.
func (a *attempt) unsent() bool {
	op, ok := errors.AsType[*net.OpError](a.err)
	return ok && op.Op == "dial" && (a.upload == nil || !a.upload.touched.Load())
}

// uncertain reports whether the attempt, if it is a write, may have taken effect without saying so.
// Its call must have run, so that an attempt without a response can send no more.
func (a *attempt) uncertain() bool {
	if a.misdirected() {
		return false
	}
	if !a.collected || a.err != nil {
		return !a.incomplete() && (!a.collected || !a.unsent())
	}
	switch status := a.response.StatusCode; status {
	case http.StatusNotImplemented, http.StatusServiceUnavailable, http.StatusInsufficientStorage:
		return false
	default:
		return status >= 500
	}
}

// end stops the attempt. Once it returns, no copy of a repeatable body is being read.
func (a *attempt) end() {
	a.cancel(nil)
	if a.upload != nil {
		a.upload.stop()
	}
}

// upload is one attempt's reader of the caller's body.
type upload struct {
	source io.ReadCloser
	// borrowed marks the only copy of a body. The call closes it, since another server may yet need it.
	borrowed  bool
	forwarded bool

	size  int64 // as its call's
	spare int64 // how much of its end a server may act without

	touched, reading, failed atomic.Bool
	read                     atomic.Int64 // bytes
	waited                   atomic.Int64 // nanoseconds spent in the source

	mu      sync.Mutex // held while the source is read
	stopped atomic.Bool

	handing  sync.Mutex // held while bytes that have been read are counted as sent
	withheld bool
	handed   time.Time // when bytes were last counted so
}

// idle returns how long ago the server last took bytes. It is zero while the caller's reader is awaited.
func (u *upload) idle() time.Duration {
	if u.reading.Load() {
		return 0
	}
	u.handing.Lock()
	defer u.handing.Unlock()
	return time.Since(u.handed)
}

func (u *upload) incomplete() bool { return u.read.Load() < u.size-u.spare }

// withholdRest makes sure that the body is never sent whole. It returns false if it is too late for that.
func (u *upload) withholdRest() bool {
	u.handing.Lock()
	defer u.handing.Unlock()
	u.withheld = u.incomplete()
	return u.withheld
}

func (u *upload) Read(p []byte) (int, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.stopped.Load() {
		return 0, context.Canceled
	}
	u.touched.Store(true)
	u.reading.Store(true)
	start := time.Now()
	n, err := u.source.Read(p)
	u.waited.Add(int64(time.Since(start)))
	defer u.reading.Store(false)
	u.handing.Lock()
	defer u.handing.Unlock()
	if u.withheld || u.stopped.Load() {
		return 0, context.Canceled // these bytes are not sent, so the server never gets the whole body
	}
	u.read.Add(int64(n))
	u.handed = time.Now()
	if err != nil && !errors.Is(err, io.EOF) {
		u.failed.Store(true)
	}
	return n, err
}

// trickles reports whether the caller's reader, and not the server, accounts for much of a delay.
func (u *upload) trickles(delay time.Duration) bool {
	return u != nil && (u.reading.Load() || time.Duration(u.waited.Load()) > delay/2)
}

// stop waits for a Read in progress. The caller may reuse its buffer once the call is over, and a losing
// attempt that read on would send those new bytes under a valid reservation.
func (u *upload) stop() {
	if u.borrowed {
		return
	}
	if u.stopped.CompareAndSwap(false, true) {
		_ = u.source.Close()
	}
	inProgress := &u.mu
	if u.forwarded {
		inProgress = &u.handing // a proxy guards its own buffers, and the Read may be waiting for its client
	}
	inProgress.Lock()
	defer inProgress.Unlock()
}
