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

// Room is what was left of the cores over some time.
type Room struct {
	// Idle is their idle share, and Spare what is left of that after the headroom.
	Idle, Spare float64
	// Cores is how many the process may use.
	Cores float64
}

// Measure is for Adapt. Where the kernel keeps no such counts, the cores are neither full nor spare.
func (c *Cores) Measure() Room {
	last := c.last
	c.last = coreTimes{cores.ReadTimes(), cores.Used().Seconds()}
	return roomBetween(last, c.last, cores.Limit())
}

// Spare is that of Measure.
func (c *Cores) Spare() float64 { return c.Measure().Spare }

// roomBetween goes by the machine's cores or by the process's limit, whichever has less room.
func roomBetween(from, to coreTimes, limit float64) Room {
	all, machine := to.All-from.All, float64(to.Cores)
	if from.Cores != to.Cores || all <= 0 {
		return Room{Idle: 1, Spare: -1, Cores: limit}
	}
	ownShare := (to.own - from.own) / all * machine / limit
	needed := func(n float64) float64 { return headroom / math.Sqrt(max(n, 1)) }
	idle := (to.Idle - from.Idle) / all
	return Room{min(idle, 1-ownShare), min(idle-needed(machine), 1-ownShare-needed(limit)), limit}
}
