package arrival

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"baton.example/baton/internal/sys/nonblock"
)

// kernelTick is the most by which the kernel overstates a socket's silence.
const kernelTick = 10 * time.Millisecond

// These system calls never block, so they are made without telling Go's scheduler, as in package nonblock.

// infoOf returns what the kernel knows of a socket, or nothing.
func infoOf(fd uintptr) (info unix.TCPInfo) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}

// ago turns one of the kernel's ages into a time. asked must be from before the kernel was: a pause just after
// its answer would otherwise make the bytes young.
func ago(asked time.Time, milliseconds uint32) time.Time {
	return asked.Add(-max(time.Duration(milliseconds)*time.Millisecond-kernelTick, 0))
}

// isReady reports whether a socket has an event, or is broken: POLLHUP and POLLERR are always reported.
func isReady(fd uintptr, event int16) bool {
	polled, noWait := unix.PollFd{Fd: int32(fd), Events: event}, unix.Timespec{}
	for {
		ready, _, errno := unix.RawSyscall6(unix.SYS_PPOLL,
			uintptr(unsafe.Pointer(&polled)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
		if errno != unix.EINTR {
			return errno != 0 || ready > 0
		}
	}
}

// tcpConn is what the front end needs of a client's connection.
type tcpConn interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// datedConn asks the kernel when bytes came before it reads them. Afterwards is too late: a read makes room in a socket that
// has filled while this process was paused, and what then flows in ends the silence.
//
// The kernel dates only a socket's last byte, which may be no part of the request: a TLS goodbye, or the next request.
// So if several segments have come while nobody was reading, they all date from the start of that span.
type datedConn struct {
	tcpConn
	raw    syscall.RawConn
	stalls *stalls

	// Only one read runs at a time. read is when the last one found bytes, and segments how many had come when it last asked.
	read     time.Time
	segments uint32
	// backlog is set while the bytes that are read may be part of what had to wait.
	backlog bool
	undated bool

	answered, timedOut atomic.Bool
	mu                 sync.Mutex
	came               time.Time // no later than the bytes that were last read did
}

func (c *datedConn) Read(p []byte) (int, error) {
	if c.undated {
		return c.tcpConn.Read(p)
	}
	var empty time.Time
	// If the wait fails, so does the read.
	_ = c.raw.Read(func(fd uintptr) bool {
		now := time.Now()
		if !isReady(fd, unix.POLLIN) {
			empty = now
			return false
		}
		c.date(fd, empty)
		c.read = now // a pause after the bytes are read must show as a lull
		return true
	})
	n, err := c.tcpConn.Read(p)
	c.timedOut.Store(errors.Is(err, os.ErrDeadlineExceeded))
	return n, err
}

// date comes before bytes are read. empty is when the read found none, or zero if it has not had to wait.
func (c *datedConn) date(fd uintptr, empty time.Time) {
	now, waited := time.Now(), !empty.IsZero()
	came, afterLull := now, now.Sub(c.read) > lull
	if c.backlog && !afterLull && (!waited || !c.answered.Load()) {
		return
	}
	if waited || afterLull {
		info := infoOf(fd)
		came = ago(now, info.Last_data_recv)
		switch from, until := c.stalls.last(); {
		case !waited:
			came = earlier(came, later(c.read, ago(now, info.Last_data_sent)))
		case info.Data_segs_in-c.segments != 1 && !came.After(until.Add(kernelTick)):
			came = earlier(came, later(empty, from))
		}
		c.segments = info.Data_segs_in
	}
	c.backlog = now.Sub(came) > lull
	c.answered.Store(false)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.came = came
}

func earlier(a, b time.Time) time.Time { return a.Add(min(b.Sub(a), 0)) }

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (c *datedConn) Write(p []byte) (int, error) {
	c.answered.Store(true)
	return c.tcpConn.Write(p)
}

// TryWriteParts implements cork.PartsWriter.
func (c *datedConn) TryWriteParts(parts [][]byte) int {
	c.answered.Store(true)
	return nonblock.TryWriteParts(c.raw, parts)
}

type datingListener struct {
	net.Listener
	stalls *stalls
}

func (l datingListener) Close() error {
	l.stalls.stop()
	return l.Listener.Close()
}

func (l datingListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket := c.(tcpConn)
	raw, _ := socket.SyscallConn() // it fails only for a nil connection
	return &datedConn{tcpConn: socket, raw: raw, stalls: l.stalls}, nil
}
