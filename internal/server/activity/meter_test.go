package activity

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const ms = time.Millisecond

type fault struct {
	stopped, period time.Duration // the process does not run for the first part of each period
	link, sync      time.Duration
}

// machine is one server's runtime and network, in fake time.
type machine struct {
	env.Runtime
	fleet  map[config.ServerID]*machine
	meter  *Meter
	fault  atomic.Pointer[fault]
	random *rand.Rand // for the meter's task
}

func (m *machine) Uint64() uint64 { return m.random.Uint64() }

func (m *machine) awaitRunning() {
	if f := m.fault.Load(); f.period > 0 {
		time.Sleep(f.stopped - m.Elapsed()%f.period)
	}
}

type lateSignal struct {
	env.Signal
	m *machine
}

func (m *machine) NewSignal() env.Signal { return lateSignal{m.Runtime.NewSignal(), m} }

func (s lateSignal) Wait(d time.Duration) bool {
	defer s.m.awaitRunning()
	return s.Signal.Wait(d)
}

func (m *machine) Send(_ string, req *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	to, noise := m.fleet[req.To], time.Duration(m.random.ExpFloat64()*float64(2*ms))
	go func() {
		time.Sleep(noise + m.fault.Load().link)
		to.awaitRunning()
		time.Sleep(to.fault.Load().link)
		m.awaitRunning()
		done(&wire.Reply{}, nil)
	}()
}

func configOf(t *testing.T, servers int) *config.Config {
	var d config.Delta
	for i := range servers {
		d.Boots = append(d.Boots, config.Boot{Name: fmt.Sprint("s", i+1), Zone: fmt.Sprint("z", i%3)})
	}
	cfg, _, err := new(config.Config).Apply(d.Encode())
	if err != nil {
		t.Fatal(err)
	}
	return cfg
}

type causes = map[config.ServerID]api.SlowCause

// withFleet runs idle servers, which sync once a second. slow asks for the verdict.
func withFleet(t *testing.T, servers int, test func(t *testing.T, fleet map[config.ServerID]*machine, slow func() causes)) {
	cfg := configOf(t, servers)
	synctest.Test(t, func(t *testing.T) {
		fleet := map[config.ServerID]*machine{}
		for s := range cfg.Servers() {
			m := &machine{Runtime: env.Real(0), fleet: fleet, random: rand.New(rand.NewPCG(1, uint64(s.ID)))}
			m.meter, fleet[s.ID] = NewMeter(m, []string{"/data"}), m
			m.fault.Store(&fault{})
		}
		var tasks sync.WaitGroup
		var ended atomic.Bool
		for id, m := range fleet {
			watched := Watched(cfg, id, nil)
			tasks.Go(func() { m.meter.Run(m, func() []*config.Server { return watched }, ended.Load) })
			tasks.Go(func() {
				for !ended.Load() {
					took := ms + m.fault.Load().sync
					time.Sleep(time.Second + took)
					m.meter.Synced(0, took)
				}
			})
		}
		defer func() { ended.Store(true); tasks.Wait(); time.Sleep(time.Minute) }()
		time.Sleep(20 * time.Second)
		test(t, fleet, func() causes {
			all, slow := map[config.ServerID]*wire.Timings{}, causes{}
			for id, m := range fleet {
				all[id] = m.meter.Timings()
			}
			for id, pace := range api.JudgePaces(all) {
				if pace.Slow {
					slow[id] = pace.Cause
				}
			}
			return slow
		})
	})
}

func TestASlowServerAloneIsNamedWithinTenSecondsAndThenCleared(t *testing.T) {
	for _, servers := range []int{3, 6, 60} {
		for cause, f := range map[api.SlowCause]fault{
			api.SlowCPU: {stopped: 80 * ms, period: 100 * ms}, api.SlowLink: {link: 25 * ms}, api.SlowDisk: {sync: 99 * ms},
		} {
			withFleet(t, servers, func(t *testing.T, fleet map[config.ServerID]*machine, slow func() causes) {
				fleet[2].fault.Store(&f)
				named := 0
				for second := 1; second <= 60; second++ {
					time.Sleep(time.Second)
					got := slow()
					if second >= 10 && got[2] == cause {
						named++
					}
					delete(got, 2)
					if len(got) > 0 || second == 10 && named == 0 {
						t.Fatalf("%d servers, %d s after s2's %s has slowed: %v", servers, second, cause, slow())
					}
				}
				if named < 48 {
					t.Errorf("%d servers: s2's %s was named in only %d of 51 readings", servers, cause, named)
				}
				fleet[2].fault.Store(&fault{})
				time.Sleep(10 * time.Second)
				if got := slow(); len(got) > 0 {
					t.Errorf("%d servers, 10 s after s2's %s has recovered: %v", servers, cause, got)
				}
			})
		}
	}
}

func TestShortStallsRaiseNoAlarmInTenMinutes(t *testing.T) {
	withFleet(t, 12, func(t *testing.T, fleet map[config.ServerID]*machine, slow func() causes) {
		for id, m := range fleet {
			m.fault.Store(&fault{stopped: 700 * ms, period: 20*time.Second + time.Duration(id)*time.Second})
		}
		for second := range 600 {
			time.Sleep(time.Second)
			if got := slow(); len(got) > 0 {
				t.Fatalf("after %d s: %v", second, got)
			}
		}
	})
}

func TestADiskThatStallsForThreeSecondsIsNotSlow(t *testing.T) {
	m := NewMeter(env.Real(0), []string{"/data"})
	for round, took := range slices.Concat(slices.Repeat([]time.Duration{ms}, 10), slices.Repeat([]time.Duration{50 * ms}, 6)) {
		m.Synced(0, took)
		m.Synced(0, 200*ms) // a large write
		if syncs := m.syncs(); round >= leastSyncs && syncs[0].Took != ms {
			t.Fatalf("in round %d the timings are %v", round, syncs)
		}
	}
}

func TestEachServerThatIsUpHasThreeWatchersAndOneInItsZone(t *testing.T) {
	cfg, down := configOf(t, 1020), []config.ServerID{1, 4, 500}
	watchers, near := map[config.ServerID]int{}, map[config.ServerID]int{}
	for s := range cfg.Servers() {
		if s.ID == 1 || s.ID == 4 || s.ID == 500 {
			continue
		}
		for _, watched := range Watched(cfg, s.ID, down) {
			watchers[watched.ID]++
			if watched.Zone == s.Zone {
				near[watched.ID]++
			}
		}
	}
	maps.DeleteFunc(watchers, func(id config.ServerID, n int) bool { return n != 3 || near[id] == 0 })
	if len(watchers) != 1017 {
		t.Errorf("%d servers are well watched", len(watchers))
	}
}
