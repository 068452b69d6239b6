package rpc

import (
	"crypto/tls"
	"net"
	"sync/atomic"

	"baton.example/baton/internal/sys/inject"
	"baton.example/baton/internal/sys/nonblock"
)

// link is one connection. As a net.Conn it is the bare socket, and notes whether bytes are moving.
type link struct {
	net.Conn
	tcp               *net.TCPConn
	socket            *nonblock.Conn // without any injected fault
	endpoint          *endpoint
	didRead, didWrite atomic.Bool // cleared at each tick
	listening         atomic.Bool // the reading goroutine is waiting for bytes, and not busy with those that came
	// beforeRead, if set, is called by the reading goroutine whenever it is about to ask the kernel, and may wait.
	beforeRead func()
	// express says that its packets go first. Only the reading goroutine uses it.
	express bool

	// The handshake sets these.
	frames   frameReader
	stream   *tls.Conn
	underTLS tlsSocket
}

func newLink(conn net.Conn, e *endpoint) *link {
	socket := nonblock.Wrap(conn)
	return &link{Conn: inject.Conn(socket), tcp: conn.(*net.TCPConn), socket: socket, endpoint: e}
}

func (l *link) close() { _ = l.socket.Close() }

func (l *link) Read(b []byte) (int, error) {
	if l.beforeRead != nil {
		l.beforeRead()
	}
	l.listening.Store(true)
	n, err := l.Conn.Read(b)
	l.didRead.Store(true)
	l.listening.Store(false)
	return n, err
}

// Write notes progress at each step, so that a large frame on a slow link is not taken for a stall.
func (l *link) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		n := l.tryWrite(b[written:])
		if n == 0 {
			n, err = l.Conn.Write(b[written:min(written+transferBytes, len(b))])
			l.didWrite.Store(true)
		}
		written += n
	}
	return written, err
}

// tryWrite writes as much as the kernel takes at once.
func (l *link) tryWrite(b []byte) int {
	if inject.LinksFaulty() {
		return 0
	}
	n := l.socket.TryWrite(b)
	if n > 0 {
		l.didWrite.Store(true)
	}
	return n
}
