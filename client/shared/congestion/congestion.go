// Package congestion keeps BBR off TCP connections within a data centre.
//
// BBR paces a connection at the rate that it has lately measured. A connection that has carried only small messages
// has a low one, so its next large message can take 100 ms on an idle link.
//
// A socket on which BBR has once begun stays paced under any algorithm. So BBR is set aside before the handshake,
// and comes back if that shows a long path. journal/decisions/a-calm-tail.md has the figures.
// If any step fails, the connection works as it is.
package congestion

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

// nearby covers the round trip between the zones of a region.
const nearby = 3 * time.Millisecond

// Dial returns a function that dials as d does. d must have no Control.
func Dial(d *net.Dialer) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		var bbr atomic.Pointer[string] // several addresses may be dialled at once
		dialer := *d
		dialer.Control = func(_, _ string, socket syscall.RawConn) error {
			return socket.Control(func(fd uintptr) { bbr.Store(new(setBBRAside(fd))) })
		}
		conn, err := dialer.DialContext(ctx, network, address)
		if err == nil {
			control(conn, func(fd uintptr) { restoreIfFar(fd, *bbr.Load(), nearby) })
		}
		return conn, err
	}
}

// Listen is net.Listen for TCP.
func Listen(address string) (net.Listener, error) {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return wrap(l), nil
}

func wrap(l net.Listener) listener {
	wrapped := listener{Listener: l, nearby: nearby}
	control(l, func(fd uintptr) { wrapped.bbr = setBBRAside(fd) })
	return wrapped
}

type listener struct {
	net.Listener
	bbr    string
	nearby time.Duration
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		control(conn, func(fd uintptr) { restoreIfFar(fd, l.bbr, l.nearby) })
	}
	return conn, err
}

func control(socket interface{ Close() error }, f func(fd uintptr)) {
	if s, ok := socket.(syscall.Conn); ok {
		if raw, err := s.SyscallConn(); err == nil {
			_ = raw.Control(f)
		}
	}
}
