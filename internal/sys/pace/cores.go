package pace

import (
	"math"
	"runtime"

	"github.com/prometheus/procfs"
)

// headroom, times the square root of the number of cores, is how many must stay idle for requests to find one at once.
// That is half of 2 cores, a quarter of 8, and an eighth of 32.
const headroom = 0.7

// Cores measures what the requests, and all else on the machine, leave of the cores that this process may run on.
// The zero value is ready, for one task.
type Cores struct{ last coreTimes }

// coreTimes are seconds of CPU since some moment.
type coreTimes struct {
	cores     int
	all, idle float64 // of those cores
	own       float64 // of this process
}

// Spare is for Adapt. It is negative where the kernel keeps no such counts, so the allowances stay at their floors.
func (c *Cores) Spare() float64 {
	last := c.last
	c.last = readCoreTimes()
	return spareBetween(last, c.last, runtime.GOMAXPROCS(0))
}

// spareBetween goes by the cores or by the process's threads, whichever have less to spare.
// The threads stand for a container's quota, which the cores do not show.
func spareBetween(from, to coreTimes, threads int) float64 {
	all := to.all - from.all
	if from.cores != to.cores || all <= 0 {
		return -1
	}
	ownShare := (to.own - from.own) / all * float64(to.cores) / float64(threads)
	needed := func(cores int) float64 { return headroom / math.Sqrt(float64(cores)) }
	return min((to.idle-from.idle)/all-needed(to.cores), 1-ownShare-needed(threads))
}

// readCoreTimes returns zero if it cannot.
func readCoreTimes() (t coreTimes) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return t
	}
	self, err := proc.Self()
	if err != nil {
		return t
	}
	machine, machineErr := proc.Stat()
	status, statusErr := self.NewStatus()
	own, ownErr := self.Stat()
	if machineErr != nil || statusErr != nil || ownErr != nil {
		return t
	}
	t.cores, t.own = len(status.CpusAllowedList), own.CPUTime()
	for _, n := range status.CpusAllowedList {
		c := machine.CPU[int64(n)]
		t.idle += c.Idle + c.Iowait
		t.all += c.Idle + c.Iowait + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
	}
	return t
}
