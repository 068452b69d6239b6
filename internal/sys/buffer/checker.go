package buffer

import (
	"fmt"
	"maps"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"
)

// The bytes that a checked pool fills memory with.
const (
	unwritten = 0xA5
	spoiled   = 0xDB
)

// NewChecked returns a pool for tests. It hands out dirty memory, spoils what is freed, panics at a second Release,
// and knows where each reference was made.
func NewChecked() *Pool { return &Pool{checker: &checker{live: map[*reference]origin{}}} }

// checker's methods that track references do nothing if it is nil.
type checker struct {
	mu   sync.Mutex
	live map[*reference]origin
}

// origin is the top of the stack that made a reference.
type origin [5]uintptr

func (c *checker) allocate(size int) []byte {
	memory := allocate(size)
	fill(memory, unwritten)
	return memory
}

func (c *checker) spoil(memory []byte) { fill(memory, spoiled) }

func fill(memory []byte, with byte) {
	memory[0] = with
	for n := 1; n < len(memory); n *= 2 {
		copy(memory[n:], memory[:n])
	}
}

func (c *checker) note(ref *reference) {
	if c == nil {
		return
	}
	var made origin
	runtime.Callers(4, made[:]) // from the caller of Get or Share
	c.mu.Lock()
	defer c.mu.Unlock()
	c.live[ref] = made
}

func (c *checker) forget(ref *reference) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.live, ref)
}

// Leaks returns an error that says where each reference that is still held was made. Only a checked pool knows of any.
func (p *Pool) Leaks() error {
	if p == nil || p.checker == nil {
		return nil
	}
	p.checker.mu.Lock()
	defer p.checker.mu.Unlock()
	if len(p.checker.live) == 0 {
		return nil
	}
	counts := map[string]int{}
	for _, made := range p.checker.live {
		counts[made.String()]++
	}
	var report strings.Builder
	for _, place := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&report, "\n  %d from %s", counts[place], place)
	}
	return fmt.Errorf("buffers were not released:%s", report.String())
}

func (o origin) String() string {
	var places []string
	frames := runtime.CallersFrames(o[:])
	for more := true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		places = append(places, fmt.Sprintf("%s (%s:%d)", path.Base(frame.Function), path.Base(frame.File), frame.Line))
	}
	return strings.Join(places, " < ")
}
