//go:build !race

package nonblock

import (
	"syscall"
	"unsafe"
)

// TryWriteParts writes as much of the parts as the kernel takes at once, in one system call, while no Write is in progress.
// No part is empty. A socket that has failed takes nothing, and the next Write reports that.
func TryWriteParts(socket syscall.RawConn, parts [][]byte) (written int) {
	vector := make([]syscall.Iovec, 0, len(parts))
	for left := 2 * mostBytes; len(vector) < len(parts) && left > 0; { // a full blob has room for its header
		part := parts[len(vector)]
		entry := syscall.Iovec{Base: &part[0]}
		entry.SetLen(min(len(part), left))
		vector, left = append(vector, entry), left-len(part)
	}
	_ = socket.Control(func(fd uintptr) {
		n, _, errno := syscall.RawSyscall(syscall.SYS_WRITEV, fd, uintptr(unsafe.Pointer(&vector[0])), uintptr(len(vector)))
		if errno == 0 {
			written = int(n)
		}
	})
	return written
}
