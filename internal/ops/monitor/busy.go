package monitor

import (
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

// Busy measures how much of the process's cores it has wanted. The zero value is ready, for one task.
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
	return min(max((b.wanted-last.wanted).Seconds()/b.at.Sub(last.at).Seconds()/float64(runtime.GOMAXPROCS(0)), 0), 1)
}
