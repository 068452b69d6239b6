package blocking

import (
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Linux may end a thread's sleep as much later as the thread's timer slack.
	monitorSlack, usualSlack = time.Millisecond, 50 * time.Microsecond
	// secondRun is the environment variable by which SlowMonitor knows that it has run the program again.
	secondRun = "MONITOR_THREAD_SLOWED"
)

// SlowMonitor makes the runtime's monitor thread sleep for monitorSlack where it asks for 20 µs. The monitor begins
// anew at that pace whenever a read or a sync ends on an idle process. journal/decisions/a-slow-monitor-thread.md has the gain.
//
// The monitor runs no Go code, and a thread can set no timer slack but its own. So the monitor has to inherit it:
// SlowMonitor sets the slack, and runs the program again in the same process. It returns in that second run, or if
// there can be none, since nothing but speed depends on it. Call it from an init function, which has the main thread.
// Another thread would not pass on the signal that follows a parent's death.
func SlowMonitor() {
	if _, again := os.LookupEnv(secondRun); again {
		return
	}
	if program, err := exec.LookPath(os.Args[0]); err == nil && isThisProgram(program) {
		setSlack(monitorSlack)
		_ = syscall.Exec(program, os.Args, append(os.Environ(), secondRun+"=1"))
		setSlack(usualSlack)
	}
}

func isThisProgram(path string) bool {
	named, namedErr := os.Stat(path)
	running, runningErr := os.Stat("/proc/self/exe")
	return namedErr == nil && runningErr == nil && os.SameFile(named, running)
}

func setSlack(d time.Duration) {
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(d), 0)
}
