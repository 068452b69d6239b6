//go:build !386

package congestion

import (
	"strings"
	"syscall"
	"time"
	"unsafe"
)

// setBBRAside returns the name of the socket's version of BBR, or "" if it has another algorithm.
func setBBRAside(fd uintptr) string {
	name := algorithm(fd)
	if !strings.HasPrefix(name, "bbr") {
		return ""
	}
	// Any user may choose Reno, but Cubic only if it is in net.ipv4.tcp_allowed_congestion_control.
	if choose(fd, "cubic") != nil {
		_ = choose(fd, "reno")
	}
	return name
}

func restoreIfFar(fd uintptr, bbr string, nearby time.Duration) {
	if bbr != "" && time.Duration(option[syscall.TCPInfo](fd, syscall.TCP_INFO).Rtt)*time.Microsecond >= nearby {
		_ = choose(fd, bbr)
	}
}

func choose(fd uintptr, name string) error {
	return syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, name)
}

func algorithm(fd uintptr) string {
	name := option[[16]byte](fd, syscall.TCP_CONGESTION)
	return strings.TrimRight(string(name[:]), "\x00")
}

// option returns one of TCP's options, or zero. The Go client does without golang.org/x/sys.
func option[T [16]byte | syscall.TCPInfo](fd, name uintptr) (value T) {
	size := uint32(unsafe.Sizeof(value))
	_, _, _ = syscall.Syscall6(syscall.SYS_GETSOCKOPT, fd, syscall.IPPROTO_TCP, name,
		uintptr(unsafe.Pointer(&value)), uintptr(unsafe.Pointer(&size)), 0)
	return value
}
