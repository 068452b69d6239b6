package env

import (
	"math"
	"math/rand/v2"
	"time"

	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/workers"
)

// Real returns the machine's own runtime, with its wall clock shifted by skew. It reuses no buffers.
func Real(skew time.Duration) Runtime { return RealWith(skew, nil) }

// RealWith is Real with a pool of buffers.
func RealWith(skew time.Duration, buffers *buffer.Pool) Runtime {
	return &machine{began: time.Now(), skew: skew, buffers: buffers}
}

// Lasting is RealWith for a runtime that lasts as long as its process. It reuses the goroutines of tasks that have ended.
func Lasting(skew time.Duration, buffers *buffer.Pool) Runtime {
	tasks := workers.New(math.MaxInt, func(task func()) { task() })
	return &lasting{machine{began: time.Now(), skew: skew, buffers: buffers}, tasks}
}

type lasting struct {
	machine
	tasks *workers.Pool[func()]
}

func (l *lasting) Go(f func()) { l.tasks.Start(f) }

type machine struct {
	began   time.Time
	skew    time.Duration
	buffers *buffer.Pool
}

func (m *machine) Now() time.Time         { return time.Now().Add(m.skew) }
func (m *machine) Elapsed() time.Duration { return time.Since(m.began) }
func (m *machine) Go(f func())            { go f() }
func (m *machine) NewSignal() Signal      { return make(channelSignal, 1) }
func (m *machine) Uint64() uint64         { return rand.Uint64() }
func (m *machine) Buffers() *buffer.Pool  { return m.buffers }

type channelSignal chan struct{}

func (s channelSignal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s channelSignal) Wait(timeout time.Duration) bool {
	if timeout == Forever || len(s) > 0 {
		<-s
		return true
	}
	// Goroutines of one synctest bubble that receive from timers which are already due crash the race detector (Go issue 78156).
	if timeout <= 0 {
		return false
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-s:
		return true
	case <-timer.C:
		return false
	}
}
