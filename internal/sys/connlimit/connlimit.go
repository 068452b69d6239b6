// Package connlimit bounds the connections of an HTTP server, so that those of strangers and idle ones lock nobody out.
package connlimit

import (
	"bytes"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/netutil"
)

const (
	maxConnections = 16384
	// At the limit, a connection is closed once it has been idle for idleWhenFull. evictEvery is how often that is checked.
	idleWhenFull = 500 * time.Millisecond
	evictEvery   = 100 * time.Millisecond
	// A full server that is behind makes room after one response in closeOneIn. A new connection costs half a small call.
	closeOneIn = 4
)

// Listener returns a listener for server that keeps at most limit connections open, and never over 16,384.
// Further clients wait in the kernel's backlog, which takes no descriptors. So that they do not wait long, a full server
// closes each connection that is idle or whose request nobody has vouched for with Keep, and the others after their next response.
// It also bounds the memory that headers take between them. l must be a TCP listener.
func Listener(server *http.Server, l net.Listener, limit int) net.Listener {
	limit = min(limit, maxConnections)
	c := &connections{limit: int64(limit), strangers: make(chan struct{}, limit/2), seats: newSeats(limit)}
	handler := server.Handler
	c.backlog, _ = handler.(Backlogged)
	server.ConnState, server.ErrorLog = c.track, spare(server.ErrorLog)
	inner := server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if inner != nil {
			ctx = inner(ctx, conn)
		}
		t := &meterOf(conn).seat
		t.conn = conn
		ctx, t.cancel = context.WithCancel(ctx)
		return context.WithValue(ctx, keeperKey{}, keeper{c, t})
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !charge(r, parsedSize(r)) {
			clear(r.Header)
			w.Header().Set("Connection", "close")
			http.Error(w, "This server holds too many large headers. Try again.", http.StatusServiceUnavailable)
			_ = http.NewResponseController(w).SetReadDeadline(time.Now())
			return
		}
		if c.full() && (!c.behind() || rand.N(closeOneIn) == 0) {
			w.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(w, r)
	})
	sockets := &socketKeeper{Listener: l}
	return &limitedListener{Listener: netutil.LimitListener(sockets, limit), sockets: sockets, seats: c.seats, headers: make(chan struct{}, headerSteps)}
}

// Backlogged is a handler that knows when it is short of CPU. Connections then look idle because the server has yet to
// get to them. Closing them would bring their clients back at a higher cost, so none is closed before its response.
type Backlogged interface{ Behind() bool }

type keeperKey struct{}

// keeper is a request's connection, among its server's.
type keeper struct {
	*connections
	*seat
}

// Keep protects a request's connection until its response has been sent. It is for requests whose caller is known.
func Keep(r *http.Request) { KeepFor(r, "") }

// KeepFor is Keep where callers must be told apart. It protects nothing, and reports false, if the caller has nearly all
// the connections or large headers that there may be.
func KeepFor(r *http.Request, caller string) bool {
	k, limited := r.Context().Value(keeperKey{}).(keeper)
	if !limited {
		return true
	}
	kept := k.seats.keep(k.seat, caller)
	if kept {
		k.idleSince.Delete(k.conn)
	}
	return kept
}

// ChargeLines is for a part of a body that is parsed like a header, before Keep. It reports false if there is no room for it.
func ChargeLines(r *http.Request, text []byte) bool {
	return charge(r, len(text)+lineBytes*bytes.Count(text, []byte("\n")))
}

func charge(r *http.Request, parsed int) bool {
	k, limited := r.Context().Value(keeperKey{}).(keeper)
	return !limited || k.seats.charge(k.seat, parsed)
}

// KeepStranger is Keep for a request with no key. It protects at most half of the connections so.
// The request must call done as it ends.
func KeepStranger(r *http.Request) (done func()) {
	k, limited := r.Context().Value(keeperKey{}).(keeper)
	if limited {
		select {
		case k.strangers <- struct{}{}:
			Keep(r)
			return func() { <-k.strangers }
		default:
		}
	}
	return func() {}
}

// connections follows the state of a server's connections.
type connections struct {
	limit     int64
	open      atomic.Int64
	calls     atomic.Int64 // see Call
	idleSince sync.Map     // net.Conn to time.Time, for those that have no request which is kept
	evicting  atomic.Bool
	backlog   Backlogged // or nil
	seats     *seats
	strangers chan struct{} // has an element for each connection that KeepStranger protects
}

func (c *connections) full() bool { return c.open.Load()+c.calls.Load() >= c.limit }

func (c *connections) behind() bool { return c.backlog != nil && c.backlog.Behind() }

// meterOf takes a connection of a limitedListener, under any layers.
func meterOf(conn net.Conn) *meter {
	raw, _ := socketOf(conn).(syscall.Conn).SyscallConn() // that of a limitedConn never fails
	return raw.(*meter)
}

func (c *connections) track(conn net.Conn, state http.ConnState) {
	m := meterOf(conn)
	_, secure := conn.(*tls.Conn)
	m.set(state == http.StateNew || state == http.StateIdle, secure)
	if state != http.StateActive {
		c.seats.leave(&m.seat)
	}
	switch state {
	case http.StateNew:
		c.idleSince.Store(conn, time.Now())
		c.open.Add(1)
		c.evictSoonIfFull()
	case http.StateIdle, http.StateActive:
		c.idleSince.Store(conn, time.Now())
	case http.StateClosed, http.StateHijacked:
		c.idleSince.Delete(conn)
		c.open.Add(-1)
	}
}

func (c *connections) evictSoonIfFull() {
	if c.full() && c.evicting.CompareAndSwap(false, true) {
		time.AfterFunc(evictEvery, c.evict)
	}
}

func (c *connections) evict() {
	for key, since := range c.idleSince.Range {
		if c.behind() {
			break
		}
		if time.Since(since.(time.Time)) < idleWhenFull || !c.idleSince.CompareAndDelete(key, since) {
			continue
		}
		_ = socketOf(key.(net.Conn)).Close() // closing TLS writes, and so may wait for the client
	}
	c.evicting.Store(false)
	c.evictSoonIfFull()
}

// socketOf returns the connection under any TLS.
func socketOf(conn net.Conn) net.Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return conn
}

// limitedListener exposes the socket under netutil's connections. We poll it to learn whether a client has abandoned its
// request.
type limitedListener struct {
	net.Listener
	mu      sync.Mutex
	sockets *socketKeeper
	seats   *seats
	headers chan struct{} // see meter
}

func (l *limitedListener) Accept() (net.Conn, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	counted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// If the process dies, its connections are reset, so that no peer takes their end for an orderly one.
	_ = l.sockets.last.SetLinger(0)
	c := &limitedConn{TCPConn: l.sockets.last, counted: counted, seats: l.seats}
	raw, _ := c.TCPConn.SyscallConn() // it fails only for a nil connection
	c.meter = meter{RawConn: raw, socket: c, store: l.headers, closed: make(chan struct{})}
	return c, nil
}

// socketKeeper remembers the connection that it accepted last.
type socketKeeper struct {
	net.Listener
	last *net.TCPConn
}

func (k *socketKeeper) Accept() (net.Conn, error) {
	conn, err := k.Listener.Accept()
	k.last, _ = conn.(*net.TCPConn)
	return conn, err
}

type limitedConn struct {
	*net.TCPConn
	counted net.Conn
	seats   *seats
	meter   meter
	closing sync.Once
}

func (c *limitedConn) SyscallConn() (syscall.RawConn, error) { return &c.meter, nil }

func (c *limitedConn) Read(b []byte) (int, error) {
	n, err := c.TCPConn.Read(b[:c.meter.Allow(len(b))])
	c.meter.Count(b[:n])
	return n, err
}

// Close is orderly, so the kernel still sends what it has been given.
func (c *limitedConn) Close() error {
	// The next connection is accepted at once. If this one still counted, that one's caller could seem to have too many.
	c.seats.leaveIfKept(&c.meter.seat)
	_ = c.SetLinger(-1)
	defer c.closing.Do(func() { close(c.meter.closed) })
	return c.counted.Close()
}
