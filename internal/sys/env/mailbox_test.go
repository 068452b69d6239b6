package env

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// countedSignal counts how often its task is woken.
type countedSignal struct {
	Signal
	notified int
}

func (s *countedSignal) Notify() {
	s.notified++
	s.Signal.Notify()
}

func TestGatherWakesOnceForAllOrForAnUrgentValue(t *testing.T) {
	for name, c := range map[string]struct {
		values         []int // one a second; a negative one is urgent
		seconds, wakes int
	}{
		"all come":      {[]int{1, 2, 3}, 3, 1},
		"one is urgent": {[]int{1, -2}, 2, 1},
		"one is late":   {[]int{1, 2}, 10, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := NewMailbox[int](Real(0))
			signal := &countedSignal{Signal: m.signal}
			m.signal = signal
			go func() {
				for _, v := range c.values {
					time.Sleep(time.Second)
					m.Put(v)
				}
			}()
			m.Gather(3, func(v int) bool { return v < 0 }, 10*time.Second)
			if took := m.rt.Elapsed(); took != time.Duration(c.seconds)*time.Second || signal.notified != c.wakes {
				t.Errorf("%s: it took %v, and %d wakes", name, took, signal.notified)
			}
			var discarded []int
			m.Close(func(v int) { discarded = append(discarded, v) })
			m.Put(0)
			if !slices.Equal(discarded, append(c.values, 0)) {
				t.Errorf("%s: closing discarded %v", name, discarded)
			}
		})
	}
}
