package pace

import (
	"math"

	"baton.example/baton/internal/sys/cores"
)

// headroom, times the square root of the number of cores, is how many must stay idle for requests to find one at once.
// That is half of 2 cores, a quarter of 8, and an eighth of 32.
const headroom = 0.7

// Cores measures what the requests, and all else on the machine, leave of the cores that this process may run on.
// The zero value is ready, for one task.
type Cores struct{ last coreTimes }

type coreTimes struct {
	cores.Times
	own float64 // this process's seconds of CPU
}

// Spare is for Adapt. It is negative where the kernel keeps no such counts, so the allowances stay at their floors.
func (c *Cores) Spare() float64 {
	last := c.last
	c.last = coreTimes{cores.ReadTimes(), cores.Used().Seconds()}
	return spareBetween(last, c.last, cores.Limit())
}

// spareBetween goes by the machine's cores or by the process's limit, whichever has less to spare.
func spareBetween(from, to coreTimes, limit float64) float64 {
	all, machine := to.All-from.All, float64(to.Cores)
	if from.Cores != to.Cores || all <= 0 {
		return -1
	}
	ownShare := (to.own - from.own) / all * machine / limit
	needed := func(n float64) float64 { return headroom / math.Sqrt(max(n, 1)) }
	return min((to.Idle-from.Idle)/all-needed(machine), 1-ownShare-needed(limit))
}
