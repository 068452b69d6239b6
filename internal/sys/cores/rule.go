package cores

import (
	"math"
	"time"
)

const (
	// The threads double once they have been full, or goroutines have had a long wait for them, over a short span.
	// A second such span in a row brings them all.
	// CPU time alone would miss threads that are held up: by other processes, by the host, or in a write to a slow disk.
	shortSpan = 3 * time.Millisecond
	full      = 0.9
	longWait  = 400 * time.Microsecond
	// After a long span of short waits, just enough threads stay for each to be comfortably busy.
	longSpan    = 200 * time.Millisecond
	shortWait   = 100 * time.Microsecond
	comfortable = 0.7
	// fewWaits is the least count that a mean is taken over, since the runtime times only one wait in eight.
	fewWaits = 4
)

// Work is a kind of work. Its value is how busy a lone thread may be, before requests wait too long behind each other.
type Work float64

const (
	// Relaying comes in small steps.
	Relaying Work = comfortable
	// Storing also encrypts and codes whole blobs, and its writes can wait for a disk.
	Storing Work = 0.1
)

// load has the process's totals at one moment.
type load struct {
	at, used time.Duration
	// waits counts the times that a goroutine was ready and then ran, and waited is the time in between.
	waits  uint64
	waited time.Duration
}

// since returns how many cores were busy, and the mean wait.
func (l load) since(earlier load) (busy float64, wait time.Duration) {
	busy = float64(l.used-earlier.used) / float64(l.at-earlier.at)
	return busy, (l.waited - earlier.waited) / time.Duration(max(l.waits-earlier.waits, fewWaits))
}

// rule decides the number of threads. It reads no clock.
type rule struct {
	work          Work
	threads, most int
	last, first   load // where the short span and the long one began
	wasShort      bool // of threads, in the last short span
}

// see ends a short span, and returns the number of threads.
func (r *rule) see(now load) int {
	busy, wait := now.since(r.last)
	isShort := busy > full*float64(r.threads) || wait > longWait
	switch {
	case isShort && r.wasShort:
		r.threads, r.first = r.most, now
	case isShort:
		r.threads, r.first = min(2*r.threads, r.most), now
	case now.at-r.first.at >= longSpan:
		r.settle(now.since(r.first))
		r.first = now
	}
	r.last, r.wasShort = now, isShort
	return r.threads
}

func (r *rule) settle(busy float64, wait time.Duration) {
	enough := 1
	if busy > float64(r.work) {
		enough = max(int(math.Ceil(busy/comfortable)), 2)
	}
	if enough > r.threads || wait <= shortWait {
		r.threads = min(enough, r.most)
	}
}
