// Package arrival says how long ago an HTTP request reached this machine, and whether its client is still there.
//
// It asks the kernel, since a process that was paused has only just seen what has lain in its sockets.
// Servers and gateways tell a late write by it.
package arrival

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"baton.example/baton/internal/sys/cork"
	"baton.example/baton/internal/sys/nonblock"
)

// corkBytes takes four TLS records. Without TLS, whatever follows a full buffer is not copied.
const corkBytes = 66 << 10

// Listener wraps a TCP listener, under any TLS. Its connections date their requests, and each is a *cork.Conn.
func Listener(l net.Listener) net.Listener {
	return cork.NewBuffers(corkBytes).Listener(datingListener{nonblock.Listener(l), watchStalls()})
}

// Request follows the arrival of one request. A nil Request only reads and stops.
type Request struct {
	// Began is when the request's first bytes came.
	Began  time.Time
	conn   net.Conn
	holdup *holdup
	// lasted is how long after Began the last of its bytes came that have been read.
	lasted atomic.Int64
}

// Watch follows a request that this process first saw at some time. length is that of its body, or -1.
// The caller must call Stop.
func Watch(conn net.Conn, seen time.Time, length int64) *Request {
	r := &Request{conn: conn, Began: time.Now().Add(-max(LayUnread(conn), time.Since(seen)))}
	if length < 0 || length > smallBody {
		r.holdup = newHoldup(r.Began)
	}
	return r
}

// ReadBody reads the request's body. Every read of that must come through here.
func (r *Request) ReadBody(body io.Reader, p []byte) (int, error) {
	if r == nil {
		return body.Read(p)
	}
	n, err := r.holdup.readFrom(body, p)
	switch {
	case n == 0:
	case r.holdup == nil:
		r.lasted.Store(int64(max(time.Since(r.Began)-LayUnread(r.conn), 0)))
	default:
		r.lasted.Store(int64(r.holdup.lastRead().Sub(r.Began)))
	}
	return n, err
}

// Waited returns how long ago the client may have sent the request's last byte. No later byte counts.
func (r *Request) Waited() time.Duration {
	return max(time.Since(r.Began)-time.Duration(r.lasted.Load()), r.holdup.waited())
}

// AwaitsClient reports whether a read of a large body is waiting, with nothing held up in any buffer.
func (r *Request) AwaitsClient() bool { return r.holdup.isDry() }

// Stop ends the watch.
func (r *Request) Stop() {
	if r != nil {
		r.holdup.stop()
	}
}

// Socket returns the connection under any TLS.
func Socket(conn net.Conn) net.Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return conn
}

// HungUp reports whether the client has closed the connection. In a process that has just woken from a pause,
// the goroutine that would cancel the request's context may not have run yet.
func HungUp(conn net.Conn) bool { return Polls(conn, unix.POLLRDHUP) }

// SaidGoodbye reports whether the client of the request with a context has ended its stream. TLS can do that and leave
// the socket open. net/http also cancels the context if a read times out, which says nothing.
func SaidGoodbye(ctx context.Context, conn net.Conn) bool {
	c := dated(conn)
	return ctx.Err() != nil && c != nil && !c.timedOut.Load()
}

// Stream is one call's part of a connection that many share. It lies under a *cork.Conn, and dates nothing.
type Stream interface{ Polls(event int16) bool }

// Polls reports whether a connection has an event, or is broken.
func Polls(conn net.Conn, event int16) bool {
	if corked, ok := conn.(*cork.Conn); ok {
		if stream, ok := corked.Conn.(Stream); ok {
			return stream.Polls(event)
		}
	}
	ready := false
	err := control(conn, func(fd uintptr) { ready = isReady(fd, event) })
	return err != nil || ready
}

// control calls f with the connection's descriptor, unless the connection is closed.
func control(conn net.Conn, f func(fd uintptr)) error {
	raw, err := Socket(conn).(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(f)
}

// LayUnread returns how long ago the bytes that were last read may have come.
func LayUnread(conn net.Conn) time.Duration {
	c := dated(conn)
	if c == nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.came)
}

// dated returns nil unless the connection is from a Listener.
func dated(conn net.Conn) *datedConn {
	if corked, ok := Socket(conn).(*cork.Conn); ok {
		c, _ := corked.Conn.(*datedConn)
		return c
	}
	return nil
}

// StopDating spares a connection that will carry no more writes two system calls for each read. None may be in progress.
func StopDating(conn net.Conn) {
	if c := dated(conn); c != nil {
		c.undated = true
	}
}
