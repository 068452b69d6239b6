// Package nonblock reads and writes TCP sockets without telling Go's scheduler of each system call.
//
// These calls never block, but one that moves a file's bytes lasts long enough for the runtime to think that it has.
// It then hands the processor to another thread, and its monitor thread wakes every 20 µs to look for more such calls.
package nonblock

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"baton.example/baton/client/shared/congestion"
)

// mostBytes bounds one system call, since the garbage collector cannot stop the world during it.
const mostBytes = 1 << 20

// tcp is what a *net.TCPConn offers, less the methods that would go around Read and Write.
type tcp interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// Meter is a syscall.RawConn that has a say in reads.
type Meter interface {
	// Allow returns how many of size bytes may be read, which is at least one. It may wait.
	Allow(size int) int
	// Count sees those that were.
	Count(read []byte)
}

type conn struct {
	tcp
	raw   syscall.RawConn
	meter Meter // or nil
}

// Wrap takes a TCP connection. What it returns also has SyscallConn and CloseWrite.
func Wrap(c net.Conn) net.Conn {
	congestion.Suit(c)
	if raceDetector {
		return c
	}
	socket := c.(tcp)
	raw, _ := socket.SyscallConn() // it fails only for a nil connection
	meter, _ := raw.(Meter)
	return &conn{socket, raw, meter}
}

// transfer is a read or a write in progress.
type transfer struct {
	trap  uintptr
	left  []byte
	errno syscall.Errno
}

// step makes one system call, and reports false if the socket is not ready.
func (t *transfer) step(fd uintptr) bool {
	for {
		n, _, errno := syscall.RawSyscall(t.trap, fd, uintptr(unsafe.Pointer(&t.left[0])), uintptr(min(len(t.left), mostBytes)))
		switch errno {
		case syscall.EINTR:
			continue
		case syscall.EAGAIN:
			return false
		case 0:
			t.left = t.left[n:]
		}
		t.errno = errno
		return true
	}
}

func (c *conn) Read(b []byte) (n int, _ error) {
	if len(b) == 0 {
		return 0, nil
	}
	if c.meter != nil {
		b = b[:c.meter.Allow(len(b))]
		defer func() { c.meter.Count(b[:n]) }()
	}
	t := &transfer{trap: syscall.SYS_READ, left: b}
	if err := c.raw.Read(t.step); err != nil || t.errno != 0 {
		return 0, c.failure("read", err, t.errno)
	}
	if len(t.left) == len(b) {
		return 0, io.EOF
	}
	return len(b) - len(t.left), nil
}

func (c *conn) Write(b []byte) (int, error) {
	t := &transfer{trap: syscall.SYS_WRITE, left: b}
	for len(t.left) > 0 {
		if err := c.raw.Write(t.step); err != nil || t.errno != 0 {
			return len(b) - len(t.left), c.failure("write", err, t.errno)
		}
	}
	return len(b), nil
}

// failure returns the error that package net would, for a failed wait or else a failed system call.
func (c *conn) failure(op string, wait error, errno syscall.Errno) error {
	if raw, ok := wait.(*net.OpError); ok { //nolint:errorlint // RawConn returns exactly this
		raw.Op = op
		return raw
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}

// Listener wraps each connection that a TCP listener accepts.
func Listener(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(c), nil
}
