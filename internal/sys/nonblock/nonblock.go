// Package nonblock reads and writes TCP sockets without telling Go's scheduler of each system call.
//
// These calls never block, but one that moves a file's bytes lasts long enough for the runtime to think that it has.
// It then hands the processor to another thread, and its monitor thread wakes every 20 µs to look for more such calls.
package nonblock

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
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

// Conn is a TCP connection. It also has SyscallConn and CloseWrite.
type Conn struct {
	tcp
	raw              syscall.RawConn
	meter            Meter // or nil
	reading, writing transfer
}

// Wrap takes a TCP connection.
func Wrap(c net.Conn) *Conn {
	w := &Conn{tcp: c.(tcp)}
	w.raw, _ = w.SyscallConn() // it fails only for a nil connection
	w.meter, _ = w.raw.(Meter)
	w.reading.call, w.reading.poll, w.reading.attempt = read, w.raw.Read, w.reading.step
	w.writing.call, w.writing.poll, w.writing.attempt = write, w.raw.Write, w.writing.step
	return w
}

// transfer is one direction of a connection. It is reused, so that a system call allocates nothing.
type transfer struct {
	call    func(fd uintptr, b []byte) (int, syscall.Errno)
	poll    func(attempt func(fd uintptr) (done bool)) error
	attempt func(fd uintptr) (done bool)

	mu      sync.Mutex
	bytes   []byte
	patient bool
	moved   int
	errno   syscall.Errno
}

// run makes one system call that moves some of b. If it is patient, it first waits for the socket to be ready.
func (t *transfer) run(b []byte, patient bool) (moved int, _ syscall.Errno, wait error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bytes, t.patient = b[:min(len(b), mostBytes)], patient
	wait = t.poll(t.attempt)
	t.bytes = nil
	if wait != nil || t.errno != 0 {
		return 0, t.errno, wait
	}
	return t.moved, 0, nil
}

func (t *transfer) step(fd uintptr) (done bool) {
	for {
		t.moved, t.errno = t.call(fd, t.bytes)
		if t.errno != syscall.EINTR {
			return t.errno != syscall.EAGAIN || !t.patient
		}
	}
}

func (c *Conn) Read(b []byte) (n int, _ error) {
	if len(b) == 0 {
		return 0, nil
	}
	if c.meter != nil {
		b = b[:c.meter.Allow(len(b))]
		defer func() { c.meter.Count(b[:n]) }()
	}
	n, errno, err := c.reading.run(b, true)
	if err != nil || errno != 0 {
		return 0, c.failure("read", err, errno)
	}
	if n == 0 {
		return 0, io.EOF
	}
	return n, nil
}

func (c *Conn) Write(b []byte) (written int, _ error) {
	for written < len(b) {
		n, errno, err := c.writing.run(b[written:], true)
		if err != nil || errno != 0 {
			return written, c.failure("write", err, errno)
		}
		written += n
	}
	return written, nil
}

// TryWrite writes as much of b as the kernel takes at once, while no Write is in progress. b is not empty.
// A socket that has failed takes nothing, and the next Write reports that.
func (c *Conn) TryWrite(b []byte) int {
	n, _, _ := c.writing.run(b, false)
	return n
}

// failure returns the error that package net would, for a failed wait or else a failed system call.
func (c *Conn) failure(op string, wait error, errno syscall.Errno) error {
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
