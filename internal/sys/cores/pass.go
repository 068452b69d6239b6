package cores

import (
	"os"
	"runtime"
	"syscall"
)

// NewPass returns a function that waits until the process has seen to every socket that was ready when it was called.
// One task calls it at a time.
//
// It sends itself a byte through a pipe, and waits to hear of it from Go's poller, which is asked only by a thread that has
// nothing to run. On an idle core that takes microseconds. A count of runnable goroutines would miss the answers that lie
// unpolled, and large transfers could keep it high for good.
func NewPass() func() {
	out, in, err := os.Pipe()
	if err != nil {
		return runtime.Gosched // a process with no descriptors left has no sockets to speak of
	}
	raw, _ := out.SyscallConn() // it fails only for a nil file
	return func() {
		var token [1]byte
		sent := false
		_ = raw.Read(func(fd uintptr) (done bool) { // nothing closes the pipe, and it never holds more than this byte
			if sent {
				_, _ = syscall.Read(int(fd), token[:])
				return true
			}
			_, _ = in.Write(token[:])
			sent = true
			return false
		})
	}
}
