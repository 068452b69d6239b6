//go:build inject

package inject

import (
	"net"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Enabled says whether this build obeys the signals.
const Enabled = true

const slowdown = 100

type faults struct {
	slow, frozen, failed, cut atomic.Bool

	diskRate float64 // bytes a second, or zero
	mu       sync.Mutex
	diskIdle time.Time // when the capped disk will have written all that it was given
}

// process is global because signals are.
var process = sync.OnceValue(func() *faults {
	f, signals := &faults{}, make(chan os.Signal, 4)
	megabytes, _ := strconv.ParseFloat(os.Getenv(DiskRate), 64) // unset is no cap
	f.diskRate = megabytes * 1e6
	signal.Notify(signals, SlowDisk, FrozenDisk, FailedDisk, Cut)
	bySignal := map[os.Signal]*atomic.Bool{SlowDisk: &f.slow, FrozenDisk: &f.frozen, FailedDisk: &f.failed, Cut: &f.cut}
	go func() {
		for s := range signals {
			fault := bySignal[s]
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

func awaitEnd(fault *atomic.Bool) {
	for fault.Load() {
		time.Sleep(10 * time.Millisecond)
	}
}

func (c conn) Read(b []byte) (int, error) {
	defer awaitEnd(&c.cut)
	return c.Conn.Read(b)
}

func (c conn) Write(b []byte) (int, error) {
	awaitEnd(&c.cut)
	return c.Conn.Write(b)
}

// Sync precedes a sync of the file at a path, and done follows it.
func Sync(path string) (done func(), err error) {
	if !strings.HasPrefix(path, os.Getenv(OnlyDir)) {
		return func() {}, nil
	}
	awaitEnd(&process().frozen)
	if process().failed.Load() {
		err = syscall.EIO
	}
	began := time.Now()
	return func() { Device(time.Since(began)) }, err
}

// Write precedes a write of the buffers to a file. A capped disk serves writes in order, and saves up 10 ms of idleness at most.
func Write(buffers [][]byte) {
	f := process()
	if f.diskRate <= 0 {
		return
	}
	f.mu.Lock()
	if earliest := time.Now().Add(-10 * time.Millisecond); f.diskIdle.Before(earliest) {
		f.diskIdle = earliest
	}
	for _, b := range buffers {
		f.diskIdle = f.diskIdle.Add(time.Duration(float64(len(b)) / f.diskRate * float64(time.Second)))
	}
	until := f.diskIdle
	f.mu.Unlock()
	time.Sleep(time.Until(until))
}

// Device stands for work that takes a healthy device the given time.
func Device(d time.Duration) {
	if process().slow.Load() {
		time.Sleep((slowdown - 1) * d)
	}
}
