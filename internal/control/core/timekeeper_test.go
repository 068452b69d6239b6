package core

import (
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// reportClocks has three servers report a few times, with clocks that are all so far off.
func reportClocks(k *timekeeper, times int, off time.Duration, generation uint64) {
	for range times {
		time.Sleep(250 * time.Millisecond)
		now := config.TimeOf(time.Now().Add(off))
		for id := range config.ServerID(3) {
			k.Hear(id+1, &wire.Report{Clock: now, Time: wire.ClusterTime{Now: now, Generation: generation}})
		}
	}
}

func TestReportsThatWaitedOutAPauseDoNotPutTheTimeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newTimekeeper(env.Real(0))
		reportClocks(k, 4, 0, 0)
		reportClocks(k, 3, -time.Minute, 1)
		if off := time.Until(k.Now().Std()); off.Abs() > time.Millisecond {
			t.Errorf("the time is %v off", off)
		}
	})
}

func TestTheControllersEraOvertakesThatOfAServerWhichWasCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newTimekeeper(env.Real(0))
		reportClocks(k, 4, 0, 0)
		reportClocks(k, 1, 0, 7)
		if generation := k.Read().Generation; generation <= 7 {
			t.Errorf("its generation is %d", generation)
		}
	})
}
