//go:build race

package nonblock

import (
	"errors"
	"syscall"
)

// The race detector learns through the usual system calls that a socket's read follows its write.

func read(fd uintptr, b []byte) (int, syscall.Errno)  { return withErrno(syscall.Read(int(fd), b)) }
func write(fd uintptr, b []byte) (int, syscall.Errno) { return withErrno(syscall.Write(int(fd), b)) }

func withErrno(n int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return n, errno
}
