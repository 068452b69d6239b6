// Package blocking makes system calls that are sure to wait for a device, and tells Go's scheduler so.
//
// The runtime expects a system call to return at once. It leaves the caller its processor, and its monitor thread wakes
// every 20 µs until the call ends, to see whether to take the processor away. On a server at part load that is most of
// what the monitor costs. Here the processor is given up before the call, so the monitor sleeps, and so that goroutines
// which are ready need not wait for it.
package blocking

import (
	"syscall"
	_ "unsafe" // for linkname
)

// The runtime has promised to keep these two for gVisor, in Go issue 67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// Fdatasync is syscall.Fdatasync. Its stack must not grow while it has no processor.
//
//go:nosplit
//go:norace
func Fdatasync(fd int) error {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FDATASYNC, uintptr(fd), 0, 0, 0, 0, 0)
	exitsyscall()
	if errno != 0 {
		return errno
	}
	return nil
}
