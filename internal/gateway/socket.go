package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"syscall"

	"golang.org/x/sys/unix"
)

// socketKey finds a request's socket in its context.
type socketKey struct{}

func withSocket(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, socketKey{}, conn)
}

// hungUp reports whether the client has closed its connection. It asks the kernel: in a process that has just woken
// from a pause, the goroutine that would cancel the request's context may not have run yet.
func hungUp(r *http.Request) bool {
	raw, err := r.Context().Value(socketKey{}).(syscall.Conn).SyscallConn()
	if err != nil {
		return true
	}
	events := 0
	closed := raw.Control(func(fd uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			events, err = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		}
	})
	return closed != nil || err != nil || events > 0
}
