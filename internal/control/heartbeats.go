package control

import (
	"sync"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// silence is how long a server may go unheard before it is taken to be down. Servers report about six times as often.
const silence = 1500 * time.Millisecond

// heartbeat is what a server has reported under its latest boot.
type heartbeat struct {
	furthest  wire.Sender
	at        time.Duration
	usage     wire.Usage
	disks     []wire.DiskState
	oldestEra record.Era
	hasNotes  bool
	old       *wire.OldBytes
	files     wire.FileReport
	traffic   *wire.Traffic
	offset    time.Duration // of its wall clock from the cluster's time
	backups   []wire.Backup
}

// heartbeats holds the heartbeats. It outlives terms, because the disk check wants the furthest that anyone has seen.
type heartbeats struct {
	rt     env.Runtime
	mu     sync.Mutex
	latest map[config.ServerID]heartbeat
}

func newHeartbeats(rt env.Runtime) *heartbeats {
	return &heartbeats{rt: rt, latest: map[config.ServerID]heartbeat{}}
}

// hear takes reports in any order.
func (r *heartbeats) hear(from wire.Sender, report *wire.Report) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch old := r.latest[from.Server].furthest; {
	case from.Boot < old.Boot:
		return
	case from.Boot == old.Boot:
		from.Config = max(from.Config, old.Config)
		if old.Log.Seq > from.Log.Seq {
			from.Log = old.Log
		}
	}
	// A server that cannot hear the answers is of no use to its routes, so only a report that echoes a term is a heartbeat.
	at := r.rt.Elapsed()
	if report.Term == 0 {
		at = r.latest[from.Server].at
	}
	r.latest[from.Server] = heartbeat{
		from, at, report.Usage, report.Disks, report.OldestEra, report.HasNotes, report.Old, report.Files, report.Traffic, time.Duration(report.Clock - report.Time.Now),
		report.Backups,
	}
}

// last returns the heartbeat of the server's present boot.
func (r *heartbeats) last(s *config.Server) (heartbeat, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if b, ok := r.latest[s.ID]; ok && b.furthest.Boot == s.Boot {
		return b, true
	}
	return heartbeat{}, false
}

// witness returns nil if s is nil, or has not reported under its present boot.
func (r *heartbeats) witness(s *config.Server) *wire.Sender {
	if s == nil {
		return nil
	}
	if b, ok := r.last(s); ok {
		return &b.furthest
	}
	return nil
}

// hasNotes reports whether a server that is being drained has yet to give away its notes on replaced blobs.
// One that is down is not waited for: the sweep finds those blobs.
func (t *term) hasNotes(s *config.Server) bool {
	b, _ := t.member.heartbeats.last(s)
	return b.hasNotes && describeHealth(*t.health.Load(), s.ID) == api.Up
}
