// Package blocking makes system calls that are sure to wait for a device, and tells Go's scheduler so.
//
// The runtime expects a system call to return at once. It leaves the caller its processor, and its monitor thread wakes
// every 20 µs until the call ends, to see whether to take the processor away. On a server at part load that is most of
// what the monitor costs. Here the processor is given up before the call, so the monitor sleeps, and so that goroutines
// which are ready need not wait for it.
package blocking

import (
	"io"
	"io/fs"
	"os"
	"runtime"
	"syscall"
	"unsafe"
)

// The runtime has promised to keep these two for gVisor, in Go issue 67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// call makes a system call with no processor. Its stack must not grow meanwhile.
//
//go:nosplit
//go:norace
func call(trap, fd uintptr, memory unsafe.Pointer, length, offset uintptr) (int, syscall.Errno) {
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(memory), length, offset, 0, 0)
	exitsyscall()
	runtime.KeepAlive(memory)
	return int(n), errno
}

// Fdatasync is syscall.Fdatasync.
func Fdatasync(fd int) error {
	// Every thread inherits the slack of SlowMonitor. All but the monitor soon come by here, and get prompt timers back.
	if !xAll {
		setSlack(usualSlack)
	}
	if _, errno := call(syscall.SYS_FDATASYNC, uintptr(fd), nil, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// ReadAt is f.ReadAt, for a read that the page cache will not serve.
func ReadAt(f *os.File, b []byte, offset int64) (read int, failure error) {
	raw, err := f.SyscallConn()
	if err != nil {
		return 0, err
	}
	if !xAll {
		setSlack(usualSlack)
	}
	err = raw.Control(func(fd uintptr) {
		for read < len(b) && failure == nil {
			rest := b[read:]
			n, errno := call(syscall.SYS_PREAD64, fd, unsafe.Pointer(&rest[0]), uintptr(len(rest)), uintptr(offset)+uintptr(read))
			switch {
			case errno == syscall.EINTR:
			case errno != 0:
				failure = &fs.PathError{Op: "read", Path: f.Name(), Err: errno}
			case n == 0:
				failure = io.EOF
			default:
				read += n
			}
		}
	})
	if err != nil {
		return 0, &fs.PathError{Op: "read", Path: f.Name(), Err: fs.ErrClosed}
	}
	return read, failure
}
