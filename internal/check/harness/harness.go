// Package harness shares one machine among tests. Tests in fake time use every core that is idle. Tests in real time
// take turns, and say how the machine behaved if they fail.
package harness

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// Parallel is t.Parallel for a helper, which a test may call more than once, or after t.Parallel.
func Parallel(t *testing.T) {
	defer func() { // package testing offers no way to ask first
		if r := recover(); r != nil && !strings.Contains(fmt.Sprint(r), "called multiple times") {
			panic(r)
		}
	}()
	t.Parallel()
}

// Yield gives this process the lowest priority. It is for a package whose tests all run in fake time, since
// `go test ./...` runs that beside packages whose tests take a slow peer for dead.
func Yield() {
	const lowest = 19
	threads, _ := os.ReadDir("/proc/self/task") // on Linux each thread has a priority, which new threads inherit
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, lowest) // the thread may have ended
	}
}

// Room bounds the tests that run at once, so that an overloaded machine is not mistaken for a stalled store.
type Room struct {
	places chan struct{}
	// queue holds back all but one of the callers of Enter, so that EnterFirst passes them.
	queue chan struct{}
}

// NewRoom returns a room for that many tests.
func NewRoom(tests int) *Room {
	return &Room{places: make(chan struct{}, tests), queue: make(chan struct{}, 1)}
}

// Enter waits for a place, which the test keeps until it ends.
func (r *Room) Enter(t testing.TB) {
	r.queue <- struct{}{}
	defer func() { <-r.queue }()
	r.EnterFirst(t)
}

// EnterFirst is Enter for a long test, which would otherwise run on alone after the others have ended.
func (r *Room) EnterFirst(t testing.TB) {
	r.places <- struct{}{}
	t.Cleanup(func() { <-r.places })
	t.Attr("entered", "room") // the time that go test gives for a test includes this wait
}
