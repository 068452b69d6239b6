// Package arrival says how long ago an HTTP request reached this machine, and whether its client is still there.
//
// It asks the kernel, since a process that was paused has only just seen what has lain in its sockets.
// Servers and gateways tell a late write by it.
package arrival

import (
	"crypto/tls"
	"io"
	"net"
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
	return cork.NewBuffers(corkBytes).Listener(datingListener{nonblock.Listener(l)})
}

// Request follows the arrival of one request. A nil Request only reads and stops.
type Request struct {
	// Began is when the request's first bytes came.
	Began  time.Time
	conn   net.Conn
	holdup *holdup
}

// Watch follows a request that this process first saw at some time. length is that of its body, or -1.
// The caller must call Stop.
func Watch(conn net.Conn, seen time.Time, length int64) *Request {
	r := &Request{conn: conn, Began: time.Now().Add(-max(silence(conn), layUnread(conn), time.Since(seen)))}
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
	return r.holdup.readFrom(body, p)
}

// Waited returns how long ago the client may have sent its last byte.
func (r *Request) Waited() time.Duration { return max(silence(r.conn), r.holdup.waited()) }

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

// Polls reports whether a connection has an event, or is broken.
func Polls(conn net.Conn, event int16) bool {
	ready := false
	err := control(conn, func(fd uintptr) { ready = isReady(fd, event) })
	return err != nil || ready
}

// silence returns how long ago the last byte came. It returns 0 for a closed connection, which counts as hung up.
func silence(conn net.Conn) (silence time.Duration) {
	_ = control(conn, func(fd uintptr) { silence = silenceOf(fd) })
	return silence
}

// control calls f with the connection's descriptor, unless the connection is closed.
func control(conn net.Conn, f func(fd uintptr)) error {
	raw, err := Socket(conn).(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(f)
}

// layUnread returns how long ago the request's first bytes came, if they had to wait for this process.
func layUnread(conn net.Conn) time.Duration {
	if corked, ok := Socket(conn).(*cork.Conn); ok {
		if came := corked.Conn.(*datedConn).came.Load(); came != nil {
			return time.Since(*came)
		}
	}
	return 0
}
