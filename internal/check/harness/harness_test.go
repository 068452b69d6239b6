package harness

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// pretend is a test that the real one ends.
type pretend struct {
	testing.TB
	failed   bool
	log      string
	cleanups []func()
}

func (p *pretend) Failed() bool                    { return p.failed }
func (p *pretend) Attr(_, _ string)                {}
func (p *pretend) Cleanup(f func())                { p.cleanups = append(p.cleanups, f) }
func (p *pretend) Logf(format string, args ...any) { p.log += fmt.Sprintf(format, args...) }

func (p *pretend) end() {
	for _, f := range slices.Backward(p.cleanups) {
		f()
	}
}

func TestParallelMayBeRepeated(t *testing.T) {
	returned := false
	t.Run("twice", func(t *testing.T) {
		Parallel(t)
		Parallel(t)
		if !returned {
			t.Error("the subtest is not parallel")
		}
	})
	returned = true
}

func TestYieldLowersThePriority(t *testing.T) {
	Yield()
	const lowest = 1 // the system call returns 20 minus the nice value
	if got, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0); got != lowest || err != nil {
		t.Errorf("the priority is %d: %v", got, err)
	}
}

func TestALongTestPassesTheQueueOfAFullRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room, began := NewRoom(2), time.Now()
		stay := func(enter func(testing.TB)) {
			p := &pretend{TB: t}
			enter(p)
			time.AfterFunc(time.Minute, p.end)
		}
		for range 10 {
			go stay(room.Enter)
		}
		synctest.Wait()
		stay(room.EnterFirst)
		if waited := time.Since(began); waited != time.Minute {
			t.Errorf("it waited %v, and the first places were free after a minute", waited)
		}
		time.Sleep(time.Hour)
	})
}

func TestTheLongestStallIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		began, takes := time.Now(), []time.Duration{time.Second, 3 * time.Second, 2 * time.Second}
		got := longestStall(ctx, time.Minute, func() error {
			time.Sleep(takes[0])
			takes = takes[1:]
			if len(takes) == 0 {
				stop()
			}
			return nil
		})
		if got.length != 3*time.Second || got.from.Sub(began) != time.Minute+time.Second {
			t.Errorf("got %v", got)
		}
	})
}

func TestOnlyAFailureIsToldOfStalls(t *testing.T) {
	for failed, want := range map[bool]string{false: "^$", true: `timer \S+s from \d\d:.* sync \S+s from .*CPU \w+`} {
		p := &pretend{TB: t, failed: failed}
		ReportStalls(p)
		p.end()
		if !regexp.MustCompile(want).MatchString(p.log) {
			t.Errorf("failed: %v; logged %q", failed, p.log)
		}
	}
}
