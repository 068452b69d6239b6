package world

import (
	"math"
	"runtime/debug"
	"sync"
)

// collector is the state of the process's one garbage collector, which all worlds share.
var collector struct { //nolint:gochecknoglobals // the collector is global
	sync.Mutex
	pauses  int
	percent int
	limit   int64
}

// pauseCollector keeps the garbage collector from running until every caller has resumed it.
//
// Tasks must not be unwound while it runs. A panic keeps the address of the arguments of each frame whose deferred calls it runs.
// If one is a struct that is dead by then, the collector scans it all the same, and follows pointers to what it has already freed.
func pauseCollector() (resume func()) {
	collector.Lock()
	defer collector.Unlock()
	collector.pauses++
	if collector.pauses == 1 {
		collector.limit = debug.SetMemoryLimit(math.MaxInt64)
		collector.percent = debug.SetGCPercent(-1) // waits for a cycle that is under way
	}
	return func() {
		collector.Lock()
		defer collector.Unlock()
		collector.pauses--
		if collector.pauses == 0 {
			debug.SetGCPercent(collector.percent)
			debug.SetMemoryLimit(collector.limit)
		}
	}
}
