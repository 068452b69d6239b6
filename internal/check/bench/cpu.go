package bench

import (
	"time"

	"github.com/prometheus/procfs"
)

// cpuMeter adds up the CPU time of processes. Sampling it often keeps what a process used before it died.
type cpuMeter struct {
	pids       func() []int
	last       map[int]float64
	total      float64
	peakMemory int // of any one process
}

func newCPUMeter(pids func() []int) *cpuMeter {
	m := &cpuMeter{pids: pids, last: map[int]float64{}}
	m.sample()
	m.total = 0
	return m
}

func (m *cpuMeter) sample() time.Duration {
	for _, pid := range m.pids() {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		if stat, err := process.Stat(); err == nil {
			m.total += stat.CPUTime() - m.last[pid]
			m.last[pid] = stat.CPUTime()
			m.peakMemory = max(m.peakMemory, stat.ResidentMemory())
		}
	}
	return time.Duration(m.total * float64(time.Second))
}
