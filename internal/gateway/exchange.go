package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/sys/arrival"
	"baton.example/baton/internal/sys/connlimit"
)

// exchange is one client's request and its answer. It implements client.Sender.
//
// Setting a deadline fails only on a closed connection, which the next read or write reports.
type exchange struct {
	*Gateway
	w    http.ResponseWriter
	r    *http.Request
	conn net.Conn

	bucket, key     string
	lane            lane
	expectsContinue bool
	share           share
	arrival         *arrival.Request // nil unless the request is a write
	body            *body            // nil if it has none
	// known says that a server has accepted the signature. Until then the client gets no share of the budget.
	known bool

	mu sync.Mutex // guards these three, and w while an attempt may run
	// begun says that an early 200 has been sent, and answered that no more of it may be.
	begun, answered bool
	firstBeat       time.Time // when a server first showed that a long copy goes on
}

func (x *exchange) Target() (bucket, key string) { return x.bucket, x.key }
func (x *exchange) Waited() time.Duration        { return x.arrival.Waited() }
func (x *exchange) HungUp() bool                 { return arrival.HungUp(x.conn) }
func (x *exchange) Hold(bytes int64) bool        { return x.share.take(bytes) }
func (x *exchange) AwaitTurn() error             { return x.queue.await(sendLane, 0, x.HungUp) }

func (x *exchange) Lead() ([]byte, error) {
	defer x.closeAfter(idleWait).Stop()
	return x.body.lead(extension.LeadBytes)
}

func (x *exchange) closeAfter(wait time.Duration) *time.Timer {
	return time.AfterFunc(wait, func() { _ = arrival.Socket(x.conn).Close() })
}

func (x *exchange) KeepBody() func() (io.ReadCloser, error) {
	x.known = true
	connlimit.KeepFor(x.r, x.bucket)
	if x.body == nil {
		return nil
	}
	if !x.body.keep(extension.AnnouncedBytes(x.r)) {
		x.streamed.Inc()
		return nil
	}
	return x.body.open
}

// Read reads the request's body. It fails if the client sends nothing for idleWait.
func (x *exchange) Read(p []byte) (int, error) {
	_ = x.conn.SetDeadline(time.Now().Add(idleWait)) // the first read may have to send 100 Continue
	return x.arrival.ReadBody(x.r.Body, p)
}

func (x *exchange) forward() {
	x.share = share{budget: x.memory, bucket: x.bucket}
	defer x.share.release()
	var waited time.Duration
	if x.r.Method != http.MethodGet && x.r.Method != http.MethodHead {
		x.arrival = arrival.Watch(x.conn, time.Now(), x.r.ContentLength)
		defer x.arrival.Stop()
		x.lane, waited = reserveLane, x.Waited()
	}
	out := outgoing(x.r)
	x.vouch(out, arrival.LayUnread(x.conn))
	switch {
	case x.r.ContentLength == 0 && !claimsKey(x.r):
		defer connlimit.KeepStranger(x.r)() // it may download a public file, as slowly as it likes
	case x.r.ContentLength == 0:
		connlimit.KeepFor(x.r, x.bucket) // it waits for a server, and not for its client
	default:
		x.body = &body{from: x, pool: x.buffers, share: &x.share, length: x.r.ContentLength}
		out = out.WithContext(context.WithValue(out.Context(), bodyKey{}, x.body))
		out.Body, _ = x.body.open() // nothing has been read yet
		defer x.dropRest()
	}
	if !x.awaitConfirmation() {
		x.refuse(http.StatusServiceUnavailable, "ServiceUnavailable", "No server has confirmed the gateway's key yet. Nothing has changed.")
		return
	}
	response, err := x.forwardInTurn(out, waited)
	x.stopWaiting()
	if err != nil {
		x.fail(err)
		return
	}
	defer func() { _ = response.Body.Close() }()
	x.relay(response)
}

func (x *exchange) forwardInTurn(out *http.Request, waited time.Duration) (*http.Response, error) {
	if err := x.queue.await(x.lane, waited, x.HungUp); err != nil {
		return nil, err
	}
	if x.lane == readLane {
		answered, err := x.reads.enter(x.r.Context(), x.bucket, x.queue.behind.Load())
		if err != nil {
			return nil, err
		}
		defer answered()
	}
	return x.options.Client.Forward(out, x)
}

func (g *Gateway) awaitConfirmation() bool {
	if g.options.Confirmed == nil {
		return true
	}
	select {
	case <-g.options.Confirmed:
		return true
	default: // which spares every later request a timer
	}
	select {
	case <-g.options.Confirmed:
		return true
	case <-time.After(confirmWait):
		return false
	}
}

// bodyUnread reports whether the client may still be sending.
func (x *exchange) bodyUnread() bool { return x.body != nil && x.body.ending() == nil }

func (x *exchange) bodyBroke() bool {
	return x.body != nil && !x.bodyUnread() && !errors.Is(x.body.ending(), io.EOF)
}

// dropRest follows the answer, and reads what is left of the body for a while. Closing a socket with bytes unread
// resets it, and a client that reads only once it has sent everything would see that instead of its answer.
func (x *exchange) dropRest() {
	if !x.bodyUnread() {
		x.body.close()
		if x.bodyBroke() {
			x.dropConnection()
		}
		return
	}
	_ = http.NewResponseController(x.w).Flush()
	wait := strangersWait
	if x.known {
		wait = lingerFor
	}
	defer x.closeAfter(wait).Stop()
	x.body.close()
	x.share.release()
	if _, err := io.Copy(io.Discard, x.r.Body); err != nil || x.bodyBroke() {
		x.dropConnection()
	}
}

// dropConnection follows the answer to a request whose body has broken off. net/http would go on reading that body
// beside the next request, and panic.
func (x *exchange) dropConnection() {
	controller := http.NewResponseController(x.w)
	_ = controller.Flush() // if the client has gone, there is nobody to tell
	if conn, _, err := controller.Hijack(); err == nil {
		_ = conn.Close()
	}
}
