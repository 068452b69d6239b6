package cores

import (
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Used returns the CPU time of all the process's threads so far. It takes a few µs.
func Used() time.Duration {
	// A call that Go's scheduler hears of would wake its monitor thread.
	var used unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0)
	return time.Duration(used.Nano())
}

// Times are seconds of the cores that the process may run on, since some moment. They include other processes' work.
type Times struct {
	Cores     int
	All, Idle float64
}

// ReadTimes returns zero if it cannot.
func ReadTimes() (t Times) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return t
	}
	machine, _ := proc.Stat()
	for n, c := range machine.CPU {
		if allowed.IsSet(int(n)) {
			t.Cores++
			t.Idle += c.Idle + c.Iowait
			t.All += c.Idle + c.Iowait + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
		}
	}
	return t
}

// Busy measures how much of its Limit the process has wanted. The zero value is ready, for one task.
type Busy struct {
	wanted time.Duration
	at     time.Time
}

// Share returns a number from 0 to 1, for the time since the last call. Waiting for a core counts like running on one,
// so a process that others starve is busy. It is 0 at the first call, and where the kernel keeps no such counts.
func (b *Busy) Share() float64 {
	threads, _ := procfs.AllThreads(os.Getpid())
	last := *b
	*b = Busy{at: time.Now()}
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			b.wanted += time.Duration(stat.RunningNanoseconds + stat.WaitingNanoseconds)
		}
	}
	if last.at.IsZero() {
		return 0
	}
	return min(max((b.wanted-last.wanted).Seconds()/b.at.Sub(last.at).Seconds()/Limit(), 0), 1)
}
