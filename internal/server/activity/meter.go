package activity

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	// Rounds are shortestRest to shortestRest+restSpread apart. A fixed rest could keep in step with a CPU quota.
	shortestRest, restSpread = 300 * time.Millisecond, 400 * time.Millisecond
	probeTimeout             = 2 * time.Second
	// A timing is the worstCounted-th worst of the last keptProbes. So a stall of a second does not show,
	// and a server that runs a fifth of the time does, though it answers some probes at once.
	worstCounted, keptProbes = 4, 12
	// A disk's timing is its quickest sync in the last syncRounds rounds, and at least in the last leastSyncs that had any.
	// A busy disk has long syncs, but only a slow one has no short ones. After idleRounds without a sync it is unknown.
	syncRounds, leastSyncs, idleRounds = 10, 3, 30
)

// samples has the newest last.
type samples []time.Duration

func (s samples) timing() (_ time.Duration, known bool) {
	if len(s) < worstCounted {
		return 0, false
	}
	return slices.Sorted(slices.Values(s))[len(s)-worstCounted], true
}

// probe is guarded by Meter.mu.
type probe struct {
	sent, took time.Duration
	ended      bool
	// refused says that it failed at once. That server is down, and not slow.
	refused bool
}

type diskTimes struct {
	dir string
	// quickest is the shortest sync of this round, or zero. rounds has that of the earlier ones, the newest last.
	quickest atomic.Int64
	rounds   []time.Duration
}

func (d *diskTimes) timing() (quickest time.Duration, known bool) {
	found := 0
	for i, took := range slices.Backward(d.rounds) {
		if found >= leastSyncs && len(d.rounds)-i > syncRounds {
			break
		}
		if took > 0 {
			found, quickest = found+1, min(took, cmp.Or(quickest, took))
		}
	}
	return quickest, found >= leastSyncs
}

// Meter measures one server's wire.Timings.
type Meter struct {
	rt      env.Runtime
	disks   []diskTimes
	timings atomic.Pointer[wire.Timings]

	late   samples
	mu     sync.Mutex
	probes map[config.ServerID][]*probe
}

// NewMeter takes the server's directories, with that of the records first.
func NewMeter(rt env.Runtime, dirs []string) *Meter {
	m := &Meter{rt: rt, disks: make([]diskTimes, len(dirs))}
	for i, dir := range dirs {
		m.disks[i].dir = dir
	}
	return m
}

// Synced notes a sync in the n-th directory. A lost update does no harm.
func (m *Meter) Synced(n int, took time.Duration) {
	if quickest := &m.disks[n].quickest; quickest.Load() == 0 || int64(took) < quickest.Load() {
		quickest.Store(int64(took))
	}
}

// Timings returns those of the last round, or nil before the first.
func (m *Meter) Timings() *wire.Timings { return m.timings.Load() }

// Run measures until stopped reports true. watched returns the servers to probe.
//
// Probes bypass package peers, where an unanswered call counts towards lending a server's routes out.
func (m *Meter) Run(network wire.Network, watched func() []*config.Server, stopped func() bool) {
	for !stopped() {
		rest := shortestRest + time.Duration(m.rt.Uint64()%uint64(restSpread))
		due := m.rt.Elapsed() + rest
		env.Sleep(m.rt, rest)
		m.late = append(m.late[max(len(m.late)+1-keptProbes, 0):], m.rt.Elapsed()-due)
		t := &wire.Timings{RoundTrips: m.roundTrips(), Syncs: m.syncs()}
		t.Late, _ = m.late.timing()
		m.timings.Store(t)
		m.probe(network, watched())
	}
}

func (m *Meter) probe(network wire.Network, servers []*config.Server) {
	probes := map[config.ServerID][]*probe{}
	for _, s := range servers {
		p, earlier := &probe{sent: m.rt.Elapsed()}, m.probes[s.ID]
		probes[s.ID] = append(earlier[max(len(earlier)+1-keptProbes, 0):], p)
		network.Send(s.Address, &wire.Request{To: s.ID, AskTime: &wire.AskTime{}}, probeTimeout, func(_ *wire.Reply, err error) {
			took := m.rt.Elapsed() - p.sent
			m.mu.Lock()
			defer m.mu.Unlock()
			p.took, p.ended, p.refused = took, true, err != nil && took < probeTimeout/2
		})
	}
	m.probes = probes
}

func (m *Meter) roundTrips() (trips []wire.RoundTrip) {
	now := m.rt.Elapsed()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(m.probes)) {
		var waits samples
		for _, p := range m.probes[id] {
			switch {
			case !p.ended:
				waits = append(waits, now-p.sent)
			case !p.refused:
				waits = append(waits, p.took)
			}
		}
		if took, known := waits.timing(); known {
			trips = append(trips, wire.RoundTrip{To: id, Took: took})
		}
	}
	return trips
}

func (m *Meter) syncs() (syncs []wire.DiskSync) {
	for i := range m.disks {
		d := &m.disks[i]
		d.rounds = append(d.rounds[max(len(d.rounds)+1-idleRounds, 0):], time.Duration(d.quickest.Swap(0)))
		if took, known := d.timing(); known {
			syncs = append(syncs, wire.DiskSync{Dir: d.dir, First: i == 0, Took: took})
		}
	}
	return syncs
}

// Watched returns the servers that one probes: its two neighbours in a ring of those that are up, and the one opposite.
// The ring goes zone by zone, so a server in a distant zone has a watcher nearby, and does not pass for slow.
func Watched(cfg *config.Config, self config.ServerID, down []config.ServerID) (watched []*config.Server) {
	ring := make([]*config.Server, 0, cfg.ServerCount())
	for s := range cfg.Servers() {
		if s.ID == self || s.Leaves == 0 && !slices.Contains(down, s.ID) {
			ring = append(ring, s)
		}
	}
	slices.SortFunc(ring, func(a, b *config.Server) int { return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.ID, b.ID)) })
	at := slices.IndexFunc(ring, func(s *config.Server) bool { return s.ID == self })
	for _, step := range []int{1, len(ring) - 1, len(ring) / 2} {
		if s := ring[(at+step)%len(ring)]; s.ID != self && !slices.Contains(watched, s) {
			watched = append(watched, s)
		}
	}
	return watched
}
