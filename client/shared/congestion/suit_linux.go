//go:build !386

package congestion

import (
	"net"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

// nearby covers the round trip between the zones of a region.
const nearby = 3 * time.Millisecond

// Suit replaces BBR on a new TCP connection whose peer is nearby. If it cannot, the connection works as it is.
func Suit(conn net.Conn) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { suit(int(fd), nearby) })
	}
}

func suit(fd int, within time.Duration) {
	if !strings.HasPrefix(algorithm(fd), "bbr") {
		return
	}
	if rtt := option[syscall.TCPInfo](fd, syscall.TCP_INFO).Rtt; time.Duration(rtt)*time.Microsecond >= within {
		return
	}
	// Any user may choose Reno, but Cubic only if it is in net.ipv4.tcp_allowed_congestion_control.
	if syscall.SetsockoptString(fd, syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "cubic") != nil {
		_ = syscall.SetsockoptString(fd, syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "reno")
	}
}

func algorithm(fd int) string {
	name := option[[16]byte](fd, syscall.TCP_CONGESTION)
	return strings.TrimRight(string(name[:]), "\x00")
}

// option returns one of TCP's options, or zero. The Go client does without golang.org/x/sys.
func option[T [16]byte | syscall.TCPInfo](fd int, name uintptr) (value T) {
	size := uint32(unsafe.Sizeof(value))
	_, _, _ = syscall.Syscall6(syscall.SYS_GETSOCKOPT, uintptr(fd), syscall.IPPROTO_TCP, name,
		uintptr(unsafe.Pointer(&value)), uintptr(unsafe.Pointer(&size)), 0)
	return value
}
