package core

import (
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// Silence is how long a server may go unheard before it is taken to be down. Servers report about six times as often.
const Silence = 1500 * time.Millisecond

// In a fleet that is short of CPU all reports come late. A server that is up then stays so for missedReports of the
// fleet's usual gaps, up to longestSilence. Or its routes would be lent out, which is more work for everybody.
const (
	missedReports  = 5
	longestSilence = 10 * time.Second
)

// Heartbeat is a server's last report under its latest boot, without the news on routes and groups.
type Heartbeat struct {
	wire.Report
	Furthest wire.Sender
	at       time.Duration
	// gap is the shorter of the last two gaps between heartbeats. One long gap is an outage, and no overload.
	gap, lastGap time.Duration
}

// Heartbeats holds the heartbeats. It outlives terms, because the disk check wants the furthest that anyone has seen.
type Heartbeats struct {
	rt     env.Runtime
	mu     sync.Mutex
	latest map[config.ServerID]Heartbeat
	// overheard has the last time at which another server had an answer from one that cannot reach the controller.
	overheard map[config.ServerID]time.Duration
}

// NewHeartbeats returns an empty set.
func NewHeartbeats(rt env.Runtime) *Heartbeats {
	return &Heartbeats{rt: rt, latest: map[config.ServerID]Heartbeat{}, overheard: map[config.ServerID]time.Duration{}}
}

// Hear takes reports in any order.
func (r *Heartbeats) Hear(from wire.Sender, report *wire.Report) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch old := r.latest[from.Server].Furthest; {
	case from.Boot < old.Boot:
		return
	case from.Boot == old.Boot:
		from.Config = max(from.Config, old.Config)
		if old.Log.Seq > from.Log.Seq {
			from.Log = old.Log
		}
	}
	// A server that cannot hear the answers is of no use to its routes, so only a report that echoes a term is a heartbeat.
	b, now := r.latest[from.Server], r.rt.Elapsed()
	if report.Term != 0 {
		b.at, b.gap, b.lastGap = now, min(b.lastGap, now-b.at), now-b.at
	}
	for _, id := range report.Heard {
		r.overheard[id] = r.rt.Elapsed()
	}
	b.Report, b.Furthest = *report, from
	b.Progress, b.Loads, b.Groups = nil, nil, nil
	r.latest[from.Server] = b
}

// patience returns how long a server that is up may go unheard. Dead servers leave their last gaps behind,
// so however many die, they are missed as soon.
func (r *Heartbeats) patience() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	var long []time.Duration
	for _, b := range r.latest {
		if missedReports*b.gap > Silence {
			long = append(long, b.gap)
		}
	}
	if len(long) <= len(r.latest)/2 {
		return Silence
	}
	slices.Sort(long)
	median := long[len(long)-len(r.latest)/2-1]
	return min(missedReports*median, longestSilence)
}

func (r *Heartbeats) overheardAt(id config.ServerID) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.overheard[id]
}

// Last returns the heartbeat of the server's present boot.
func (r *Heartbeats) Last(s *config.Server) (Heartbeat, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if b, ok := r.latest[s.ID]; ok && b.Furthest.Boot == s.Boot {
		return b, true
	}
	return Heartbeat{}, false
}

// Witness returns nil if s is nil, or has not reported under its present boot.
func (r *Heartbeats) Witness(s *config.Server) *wire.Sender {
	if s == nil {
		return nil
	}
	if b, ok := r.Last(s); ok {
		return &b.Furthest
	}
	return nil
}

// SilentFor returns for how long this term has had no heartbeat from a server, under any boot. Any task may call it.
func (t *Term) SilentFor(id config.ServerID) time.Duration {
	t.Heartbeats.mu.Lock()
	defer t.Heartbeats.mu.Unlock()
	return t.Rt.Elapsed() - max(t.Heartbeats.latest[id].at, t.Began)
}

// hasNotes reports whether a server that is being drained has yet to give away its notes on replaced blobs.
// One that is down is not waited for: the sweep finds those blobs.
func (t *Term) hasNotes(s *config.Server) bool {
	b, _ := t.Heartbeats.Last(s)
	return b.HasNotes && DescribeHealth(*t.Health.Load(), s.ID) == api.Up
}

// DescribeHealth returns a server's health as operators see it.
func DescribeHealth(h place.Healths, id config.ServerID) api.Health {
	switch {
	case int(id) >= len(h) || h[id] == place.Unknown:
		return api.Unknown
	case h[id] == place.Up:
		return api.Up
	}
	return api.Down
}
