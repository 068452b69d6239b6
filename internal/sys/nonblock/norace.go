//go:build !race

package nonblock

import (
	"syscall"
	"unsafe"
)

// The calls for sockets skip the checks that read and write make for files.

func read(fd uintptr, b []byte) (int, syscall.Errno)  { return rawCall(syscall.SYS_RECVFROM, fd, b) }
func write(fd uintptr, b []byte) (int, syscall.Errno) { return rawCall(syscall.SYS_SENDTO, fd, b) }

func rawCall(trap, fd uintptr, b []byte) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), 0, 0, 0)
	return int(n), errno
}
