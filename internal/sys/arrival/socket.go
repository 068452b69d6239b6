package arrival

import (
	"net"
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

// silenceOf returns how long ago the last byte came to a socket.
func silenceOf(fd uintptr) time.Duration {
	var info unix.TCPInfo
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return 0
	}
	return max(time.Duration(info.Last_data_recv)*time.Millisecond-kernelTick, 0)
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
type datedConn struct {
	tcpConn
	raw syscall.RawConn
	// read is when the last read ended. Only one runs at a time.
	read time.Time
	// came is when the bytes came that ended the last lull. It is nil if they did not wait, or have been answered.
	came atomic.Pointer[time.Time]
}

func (c *datedConn) Read(p []byte) (int, error) {
	// If the wait fails, so does the read.
	_ = c.raw.Read(func(fd uintptr) bool {
		if !isReady(fd, unix.POLLIN) {
			return false
		}
		if time.Since(c.read) > lull {
			c.came.Store(nil)
			if silence := silenceOf(fd); silence > 0 {
				c.came.Store(new(time.Now().Add(-silence)))
			}
		}
		return true
	})
	defer func() { c.read = time.Now() }()
	return c.tcpConn.Read(p)
}

func (c *datedConn) Write(p []byte) (int, error) {
	c.came.Store(nil)
	return c.tcpConn.Write(p)
}

// TryWriteParts implements cork.PartsWriter.
func (c *datedConn) TryWriteParts(parts [][]byte) int {
	c.came.Store(nil)
	return nonblock.TryWriteParts(c.raw, parts)
}

type datingListener struct{ net.Listener }

func (l datingListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket := c.(tcpConn)
	raw, _ := socket.SyscallConn() // it fails only for a nil connection
	return &datedConn{tcpConn: socket, raw: raw}, nil
}
