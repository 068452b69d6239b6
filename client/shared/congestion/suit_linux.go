package congestion

import (
	"net"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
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
	name, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if err != nil || !strings.HasPrefix(name, "bbr") {
		return
	}
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || time.Duration(info.Rtt)*time.Microsecond >= within {
		return
	}
	// Any user may choose Reno, but Cubic only if it is in net.ipv4.tcp_allowed_congestion_control.
	if unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
}
