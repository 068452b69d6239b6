package blocking

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Linux may end a thread's sleep as much later as the thread's timer slack.
var monitorSlack, _ = time.ParseDuration(os.Getenv("X_SLACK"))
var xAll = os.Getenv("X_ALL") != ""

const usualSlack = 50 * time.Microsecond

// SlowMonitor makes the runtime's monitor thread sleep for monitorSlack where it asks for 20 µs.
//
// The monitor runs no Go code, and a thread can set no timer slack but its own. So the only way is to let the monitor
// inherit it: SlowMonitor sets the slack, and runs the program again in the same process. It returns in that second run,
// or if the kernel refuses, since nothing but speed depends on it. Call it from an init function, which has the main
// thread: another would not pass on the signal that follows a parent's death.
func SlowMonitor() {
	if slack() >= monitorSlack {
		return
	}
	setSlack(monitorSlack)
	if program, err := os.Executable(); err == nil && slack() == monitorSlack {
		_ = syscall.Exec(program, os.Args, os.Environ())
	}
	setSlack(usualSlack)
}

// slack returns the timer slack of this thread, or zero if it cannot be read.
func slack() time.Duration {
	ns, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(ns)
}

func setSlack(d time.Duration) {
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(d), 0)
}
