//go:build inject

package inject

import (
	"net"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"time"
)

// Enabled says whether this build obeys the signals.
const Enabled = true

const slowdown = 100

type faults struct{ slow, cut atomic.Bool }

// process is global because signals are.
var process = sync.OnceValue(func() *faults {
	f, signals := &faults{}, make(chan os.Signal, 2)
	signal.Notify(signals, SlowDisk, Cut)
	go func() {
		for s := range signals {
			fault := &f.slow
			if s == Cut {
				fault = &f.cut
			}
			fault.Store(!fault.Load())
		}
	}()
	return f
})

// Conn wraps a connection between two processes of the cluster.
func Conn(c net.Conn) net.Conn { return conn{c, process()} }

// conn holds bytes back until the cut heals, as a broken link under TCP does.
type conn struct {
	net.Conn
	*faults
}

func (c conn) awaitHeal() {
	for c.cut.Load() {
		time.Sleep(10 * time.Millisecond)
	}
}

func (c conn) Read(b []byte) (int, error) {
	defer c.awaitHeal()
	return c.Conn.Read(b)
}

func (c conn) Write(b []byte) (int, error) {
	c.awaitHeal()
	return c.Conn.Write(b)
}

// Sync precedes a sync, and its result follows it.
func Sync() (done func()) {
	began := time.Now()
	return func() { Device(time.Since(began)) }
}

// Device stands for work that takes a healthy device the given time.
func Device(d time.Duration) {
	if process().slow.Load() {
		time.Sleep((slowdown - 1) * d)
	}
}
