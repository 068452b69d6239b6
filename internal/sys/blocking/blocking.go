// Package blocking makes system calls that are sure to wait for a device, and tells Go's scheduler so.
//
// The runtime expects a system call to return at once. It leaves the caller its processor, and its monitor thread wakes
// every 20 µs until the call ends, to see whether to take the processor away. On a server at part load that is most of
// what the monitor costs. Here the processor is given up before the call, so the monitor sleeps, and so that goroutines
// which are ready need not wait for it. A process that reads and syncs this way can do with a slow monitor.
package blocking

import (
	"errors"
	"io"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime has promised to keep these two for gVisor, in Go issue 67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// call makes a system call with no processor.
func call(trap uintptr, fd int, memory []byte, offset int64) (int, error) {
	// Every thread inherits the slack of SlowMonitor. All but the monitor come by here, and get prompt timers back.
	setSlack(usualSlack)
	n, errno := withoutProcessor(trap, fd, memory, offset)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// The stack must not grow in withoutProcessor. The runtime does not move a stack during a system call.
//
//go:nosplit
//go:norace
//go:noinline
func withoutProcessor(trap uintptr, fd int, memory []byte, offset int64) (uintptr, syscall.Errno) {
	start := unsafe.Pointer(unsafe.SliceData(memory))
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(trap, uintptr(fd), uintptr(start), uintptr(len(memory)), uintptr(offset), 0, 0)
	exitsyscall()
	runtime.KeepAlive(start)
	return n, errno
}

// Fdatasync is syscall.Fdatasync.
func Fdatasync(fd int) error {
	_, err := call(syscall.SYS_FDATASYNC, fd, nil, 0)
	return err
}

// ReadAt fills b from a file, or fails with io.EOF or the kernel's error. It gives up its processor only for bytes
// that the page cache lacks.
func ReadAt(fd int, b []byte, offset int64) (int, error) {
	cached, err := unix.Preadv2(fd, [][]byte{b}, offset, unix.RWF_NOWAIT)
	read := preadFromDevice
	if err != nil && !errors.Is(err, unix.EAGAIN) {
		read = unix.Pread // a file system that cannot tell, such as tmpfs
	}
	return fill(read, fd, b, offset, max(cached, 0))
}

// ReadDirectAt is ReadAt for a file that is open with O_DIRECT.
func ReadDirectAt(fd int, b []byte, offset int64) (int, error) {
	return fill(preadFromDevice, fd, b, offset, 0)
}

func preadFromDevice(fd int, b []byte, offset int64) (int, error) {
	return call(syscall.SYS_PREAD64, fd, b, offset)
}

// fill reads the rest of b, of which it has some bytes already.
func fill(pread func(int, []byte, int64) (int, error), fd int, b []byte, offset int64, have int) (int, error) {
	for have < len(b) {
		switch n, err := pread(fd, b[have:], offset+int64(have)); {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return have, err
		case n == 0:
			return have, io.EOF
		default:
			have += n
		}
	}
	return have, nil
}
