package control

import (
	"sync"
	"time"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/env"
	"baton.example/baton/internal/wire"
)

// silence is how long a server may go unheard before it is taken to be down. Servers report about six times as often.
const silence = 1500 * time.Millisecond

type health uint8

const (
	unknown health = iota // the term is too young to tell
	up
	down // dead, paused or cut off
)

// healths is indexed by server id.
type healths []health

// up counts the owners that are up.
func (h healths) up(owners config.Owners) (n int) {
	for _, id := range owners {
		if h[id] == up {
			n++
		}
	}
	return n
}

// beat is what a server has reported under its latest boot.
type beat struct {
	furthest wire.Sender
	at       time.Duration
	usage    wire.Usage
	traffic  *wire.Traffic
	offset   time.Duration // of its wall clock from the cluster's time
}

// roster holds the heartbeats. It outlives terms, because the disk check wants the furthest that anyone has seen.
type roster struct {
	rt    env.Runtime
	mu    sync.Mutex
	beats map[config.ServerID]beat
}

func newRoster(rt env.Runtime) *roster { return &roster{rt: rt, beats: map[config.ServerID]beat{}} }

// hear takes reports in any order.
func (r *roster) hear(from wire.Sender, report *wire.Report) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch old := r.beats[from.Server].furthest; {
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
		at = r.beats[from.Server].at
	}
	r.beats[from.Server] = beat{from, at, report.Usage, report.Traffic, time.Duration(report.Clock - report.Time.Now)}
}

// last returns the beat of the server's present boot.
func (r *roster) last(s *config.Server) (beat, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if b, ok := r.beats[s.ID]; ok && b.furthest.Boot == s.Boot {
		return b, true
	}
	return beat{}, false
}

// witness returns nil if s is nil, or has not reported under its present boot.
func (r *roster) witness(s *config.Server) *wire.Sender {
	if s == nil {
		return nil
	}
	if b, ok := r.last(s); ok {
		return &b.furthest
	}
	return nil
}
