package s3

import (
	"crypto/tls"
	"errors"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// writeStep is how much of a response a client must take within each idle timeout.
const writeStep = 512 << 10

// Deadlines follow the real clock, whatever Options.Now says. Setting one fails only on a closed connection,
// which the next read or write reports.

func (q *request) allowWrite() { _ = q.conn.SetWriteDeadline(time.Now().Add(q.limits.idle)) }

// Read reads the raw request body. It fails if the client sends nothing for the idle timeout.
func (q *request) Read(p []byte) (int, error) {
	_ = q.conn.SetReadDeadline(time.Now().Add(q.limits.idle))
	n, err := q.r.Body.Read(p)
	q.trace.Received += int64(n)
	return n, err
}

// Write writes the response body. It fails if the client stops taking it.
func (q *request) Write(p []byte) (int, error) {
	written := 0
	for step := range slices.Chunk(p, writeStep) {
		q.allowWrite()
		n, err := q.w.Write(step)
		q.trace.Sent += int64(n)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// abandoned reports whether the client has closed the connection. It asks the kernel: in a process that has just
// woken from a pause, the goroutine that would cancel the request's context may not have run yet.
func (q *request) abandoned() bool {
	conn := q.conn
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return true
	}
	open := false
	err = raw.Control(func(fd uintptr) {
		// A reset shows as POLLHUP or POLLERR, which are always reported.
		fds := [1]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		ready, err := unix.Poll(fds[:], 0)
		for errors.Is(err, unix.EINTR) {
			ready, err = unix.Poll(fds[:], 0)
		}
		open = err == nil && ready == 0
	})
	return err != nil || !open
}
