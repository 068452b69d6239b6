package buffer

import (
	"bytes"
	"fmt"
	"maps"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"

	"baton.example/baton/internal/sys/assert"
)

// A checked pool fills memory with these texts when it hands it out, and when it takes it back.
const (
	unwritten = "\xa5never written\xa5\xa5"
	spoiled   = "\xdbfreed memory\xdb\xdb\xdb"
)

// quarantineBytes is how much freed memory a checked pool watches for late writes.
const quarantineBytes = 256 << 10

// NewChecked returns a pool for tests. It hands out dirty memory, spoils what is freed, and knows where each reference
// was made. It panics at a second Release, at a write to freed memory, and at freed bytes that turn up in another Buffer.
func NewChecked() *Pool { return &Pool{checker: &checker{live: map[*origin]struct{}{}}} }

// NewWatched is NewChecked for a program that never comes to rest, so that Leaks would say nothing about it.
// It calls lost when the collector finds a reference that nobody has released, and that nobody can reach any more.
func NewWatched(lost func(error)) *Pool {
	p := NewChecked()
	p.checker.lost = lost
	return p
}

type checker struct {
	lost func(error) // may be nil

	mu          sync.Mutex
	live        map[*origin]struct{}
	quarantine  [][]byte // oldest first
	quarantined int
}

// origin is the top of the stack that made a reference.
type origin [5]uintptr

func (c *checker) allocate(size int) []byte {
	memory := allocate(size)
	fill(memory, unwritten)
	return memory
}

// spoil takes memory back. Freed bytes that somebody still sends or stores would only fail a checksum, and a retry
// would hide that. But they end up in a Buffer of whoever receives them or reads them back, and are found here.
func (c *checker) spoil(memory []byte) {
	assert.True(!bytes.Contains(memory, []byte(spoiled)), "no bytes are copied from a buffer after its release")
	fill(memory, spoiled)
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.quarantined > quarantineBytes {
		assertUntouched(c.quarantine[0])
		c.quarantined -= len(c.quarantine[0])
		c.quarantine = slices.Delete(c.quarantine, 0, 1)
	}
	c.quarantine = append(c.quarantine, memory)
	c.quarantined += len(memory)
}

func assertUntouched(freed []byte) {
	repeats := bytes.HasPrefix(freed, []byte(spoiled)) && bytes.HasPrefix(freed, freed[len(spoiled):])
	assert.True(repeats, "no buffer is written after its release")
}

func fill(memory []byte, with string) {
	for n := copy(memory, with); n < len(memory); n *= 2 {
		copy(memory[n:], memory[:n])
	}
}

func (c *checker) note(ref *reference) {
	ref.origin = new(origin)
	runtime.Callers(4, ref.origin[:]) // from the caller of Get or Share
	if c.lost != nil {
		runtime.AddCleanup(ref, c.collected, ref.origin)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.live[ref.origin] = struct{}{}
}

func (c *checker) forget(ref *reference) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.live, ref.origin)
	runtime.KeepAlive(ref)
}

func (c *checker) collected(made *origin) {
	c.mu.Lock()
	_, held := c.live[made]
	c.mu.Unlock()
	if held {
		c.lost(fmt.Errorf("a buffer was not released: it is from %s", made))
	}
}

// Held returns how many references have not been released. Only a checked pool counts them.
func (p *Pool) Held() int {
	if p == nil || p.checker == nil {
		return 0
	}
	p.checker.mu.Lock()
	defer p.checker.mu.Unlock()
	return len(p.checker.live)
}

// Leaks returns an error that says where each reference that is still held was made. Only a checked pool knows of any.
func (p *Pool) Leaks() error {
	if p == nil || p.checker == nil {
		return nil
	}
	p.checker.mu.Lock()
	defer p.checker.mu.Unlock()
	for _, freed := range p.checker.quarantine {
		assertUntouched(freed)
	}
	if len(p.checker.live) == 0 {
		return nil
	}
	counts := map[string]int{}
	for made := range p.checker.live {
		counts[made.String()]++
	}
	var report strings.Builder
	for _, place := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&report, "\n  %d from %s", counts[place], place)
	}
	return fmt.Errorf("buffers were not released:%s", report.String())
}

func (o *origin) String() string {
	var places []string
	frames := runtime.CallersFrames(o[:])
	for more := true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		places = append(places, fmt.Sprintf("%s (%s:%d)", path.Base(frame.Function), path.Base(frame.File), frame.Line))
	}
	return strings.Join(places, " < ")
}
