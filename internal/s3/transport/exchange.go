package transport

import (
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/sys/arrival"
)

const (
	// strangersBodyWait lets a refused client that is quick with its body keep its connection.
	strangersBodyWait = time.Second
	// MaxHeaderNames is more than the metadata of any file can have. net/http takes 100 bytes for each, however short.
	MaxHeaderNames = 1200
)

// Exchange is one request and its answer, on a connection. Its owner embeds it, so that it costs no allocation.
type Exchange struct {
	// R may be replaced by a copy: one without its tail, or with a form's fields as its headers.
	R *http.Request
	// What the request names, once its owner has parsed that. The budgets and the gate are shared out by Bucket.
	Bucket, Key string
	Query       sigv4.Query

	Watch          Stopwatch
	Received, Sent int64 // bytes of the bodies
	Pace           Pacer // may be nil

	port    *Port
	w       http.ResponseWriter
	conn    net.Conn
	call    admission.Call // as it came to the gate
	came    time.Time
	isLong  atomic.Bool            // it has taken further turns
	owed    atomic.Int64           // the work that it has done since its last turn
	arrival *arrival.Request       // nil unless the request is a write
	tail    func() ([]byte, error) // reads the tail that follows the body, if one does
	answer  *backlog               // what the client has yet to take of a large document, or nil
	// answerBegun is set once KeepWaiting has sent the status and the XML declaration.
	answerBegun bool
	moved       chan struct{} // by which a copy tells KeepWaiting that it is not stuck

	// values backs the response's header values, which would otherwise cost an allocation each.
	values [12]string
	used   int
}

// Open makes a zero Exchange that of a request to the port's Server. The caller must Close it.
func (p *Port) Open(x *Exchange, w http.ResponseWriter, r *http.Request) {
	x.port, x.w, x.R, x.conn = p, w, r, r.Context().Value(connKey{}).(net.Conn)
}

// Close ends the watch on the request's arrival.
func (x *Exchange) Close() { x.arrival.Stop() }

// HasTooManyHeaders reports whether the request must get RefuseHeaders.
func (x *Exchange) HasTooManyHeaders() bool { return len(x.R.Header) > MaxHeaderNames }

// RefuseHeaders answers with status 431, and waits for no body.
func (x *Exchange) RefuseHeaders() {
	http.Error(x.w, "431 Request Header Fields Too Large", http.StatusRequestHeaderFieldsTooLarge)
	_ = x.conn.SetReadDeadline(time.Now())
}

// AwaitBody sets the deadline that covers what net/http does by itself: sending 100 Continue, and draining a refused body.
func (x *Exchange) AwaitBody() {
	if x.R.ContentLength != 0 {
		_ = x.conn.SetDeadline(time.Now().Add(x.port.limits.Idle))
	} else if x.expectsContinue() {
		// net/http skips this for an empty body, and botocore then misreads the connection's next response.
		x.w.WriteHeader(http.StatusContinue)
	}
}

// HurryBody keeps a stranger's request from holding memory while net/http waits for the rest of its body.
func (x *Exchange) HurryBody() {
	if x.R.ContentLength != 0 {
		_ = x.conn.SetReadDeadline(time.Now().Add(strangersBodyWait))
	}
}

// Arrival says when a write came. Its first call must come before the first read of the body.
func (x *Exchange) Arrival() *arrival.Request {
	if x.arrival == nil {
		x.arrival = arrival.Watch(x.conn, x.Watch.Began, x.R.ContentLength)
	}
	return x.arrival
}

// Unread returns how long the bytes that were last read had lain in the socket.
func (x *Exchange) Unread() time.Duration { return arrival.LayUnread(x.conn) }

// Header returns a request header by its canonical name. Repeats are joined, so that none is overlooked.
func (x *Exchange) Header(name string) string { return strings.Join(x.R.Header[name], ",") }

func (x *Exchange) expectsContinue() bool {
	return strings.EqualFold(x.Header("Expect"), "100-continue")
}

// Set sets a response header under exactly the given spelling.
func (x *Exchange) Set(name, value string) {
	if x.used == len(x.values) {
		x.w.Header()[name] = []string{value}
		return
	}
	x.values[x.used] = value
	x.used++
	x.w.Header()[name] = x.values[x.used-1 : x.used : x.used]
}

// ResponseHeader returns what has been Set.
func (x *Exchange) ResponseHeader() http.Header { return x.w.Header() }

// WriteHeader sends the status and the headers.
func (x *Exchange) WriteHeader(status int) {
	x.allowWrite()
	x.w.WriteHeader(status)
}
