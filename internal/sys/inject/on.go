//go:build inject

package inject

import (
	"encoding/json"
	"net"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Enabled says whether this build obeys the signals.
const Enabled = true

const (
	slowdown      = 100
	slowLinkRate  = 100e6 / 8 // bytes a second
	slowLinkDelay = 25 * time.Millisecond
)

type faults struct {
	slow, frozen, failed, cut atomic.Bool
	links                     atomic.Pointer[Links]

	diskRate             float64 // bytes a second, or zero
	disk, sent, received pipe
}

// pipe carries bytes in order at some rate, and saves up 10 ms of idleness at most.
type pipe struct {
	mu   sync.Mutex
	idle time.Time // when it will have carried all that it was given
}

func (p *pipe) carry(bytes int, rate float64) {
	p.mu.Lock()
	if earliest := time.Now().Add(-10 * time.Millisecond); p.idle.Before(earliest) {
		p.idle = earliest
	}
	p.idle = p.idle.Add(time.Duration(float64(bytes) / rate * float64(time.Second)))
	until := p.idle
	p.mu.Unlock()
	time.Sleep(time.Until(until))
}

// process is global because signals are.
var process = sync.OnceValue(func() *faults {
	f, signals := &faults{}, make(chan os.Signal, 4)
	megabytes, _ := strconv.ParseFloat(os.Getenv(DiskRate), 64) // unset is no cap
	f.diskRate = megabytes * 1e6
	f.links.Store(&Links{})
	signal.Notify(signals, SlowDisk, FrozenDisk, FailedDisk, Cut, newLinks)
	bySignal := map[os.Signal]*atomic.Bool{SlowDisk: &f.slow, FrozenDisk: &f.frozen, FailedDisk: &f.failed, Cut: &f.cut}
	go func() {
		for s := range signals {
			if fault := bySignal[s]; fault != nil {
				fault.Store(!fault.Load())
			} else {
				f.readLinks()
			}
		}
	}()
	return f
})

// readLinks leaves a file that it cannot read, which Impose then reports.
func (f *faults) readLinks() {
	var links Links
	path := linksFile(os.Getpid())
	if text, err := os.ReadFile(path); err == nil && json.Unmarshal(text, &links) == nil {
		f.links.Store(&links)
		_ = os.Remove(path)
	}
}

// Conn wraps a connection between two processes of the cluster.
func Conn(c net.Conn) net.Conn { return conn{c, process(), c.RemoteAddr().String()} }

// LinksFaulty reports whether writes must go through Conn.
func LinksFaulty() bool {
	links := process().links.Load()
	return process().cut.Load() || links.Slow || len(links.Unreachable) > 0
}

// conn holds bytes back until the cut heals, as a broken link under TCP does.
type conn struct {
	net.Conn
	*faults
	remote string
}

func awaitEnd(fault *atomic.Bool) {
	for fault.Load() {
		time.Sleep(10 * time.Millisecond)
	}
}

func (c conn) awaitLink() {
	for c.cut.Load() || slices.Contains(c.links.Load().Unreachable, c.remote) {
		time.Sleep(10 * time.Millisecond)
	}
}

func (c conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.links.Load().Slow {
		c.received.carry(n, slowLinkRate)
	}
	c.awaitLink()
	return n, err
}

func (c conn) Write(b []byte) (int, error) {
	c.awaitLink()
	if c.links.Load().Slow {
		time.Sleep(slowLinkDelay)
		c.sent.carry(len(b), slowLinkRate)
	}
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

// Write precedes a write of the buffers to a file.
func Write(buffers [][]byte) {
	f, size := process(), 0
	if f.diskRate <= 0 {
		return
	}
	for _, b := range buffers {
		size += len(b)
	}
	f.disk.carry(size, f.diskRate)
}

// Device stands for work that takes a healthy device the given time.
func Device(d time.Duration) {
	if process().slow.Load() {
		time.Sleep((slowdown - 1) * d)
	}
}
