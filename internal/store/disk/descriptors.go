package disk

import (
	"errors"
	"syscall"
	"time"
)

// shortagePause is the wait before another attempt at what failed for lack of descriptors, memory or quota.
const shortagePause = 50 * time.Millisecond

// Descriptors returns how many files and sockets the process may have open. Go has raised that to the hard limit.
func Descriptors() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for an unknown resource
	return int(min(limit.Cur, 1<<30))
}

// CachedFiles returns how many files the index may keep open. The store may keep as many segments open.
func CachedFiles() int { return min(Descriptors()/8, 1024) }

// withDescriptor calls open until there is a descriptor for it. Running out of them says nothing about the disk, and
// ends as connections close, so the caller waits as it would for a slow device.
func withDescriptor[T any](open func() (T, error)) (T, error) {
	for {
		opened, err := open()
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return opened, err
		}
		time.Sleep(shortagePause)
	}
}
