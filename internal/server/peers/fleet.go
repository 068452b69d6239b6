package peers

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// This file sets the controller's view of the servers beside this server's own. Where they differ, a link has failed.

const (
	// listenEvery is how often one of the servers that the controller does not hear is called.
	listenEvery = time.Second
	// unheardFor is how long a report that got no answer shows that this server still runs, and cannot reach the controller.
	unheardFor = 3 * time.Second
)

// hearsay is guarded by Peers.mu.
type hearsay struct {
	listened time.Duration
	heard    []config.ServerID // since the last report
}

// HearFleet takes the answer to a report, which is nil if there was none.
func (p *Peers) HearFleet(fleet *wire.Fleet) {
	p.fleet.Store(fleet)
	now := p.Runtime.Elapsed()
	if fleet == nil {
		p.unheardUntil.Store(int64(now + unheardFor))
		return
	}
	p.unheardUntil.Store(0)
	p.mu.Lock()
	listen := len(fleet.Down) > 0 && now-p.hearsay.listened >= listenEvery
	if listen {
		p.hearsay.listened = now
	}
	p.mu.Unlock()
	if listen {
		p.ping(fleet.Down[p.Runtime.Uint64()%uint64(len(fleet.Down))], probeTimeout)
	}
}

func (p *Peers) ping(id config.ServerID, timeout time.Duration) {
	p.Send(id, wire.Request{Ping: &wire.Ping{}}, timeout, func(*wire.Reply, error) {})
}

// Fleet returns the controller's last advice, which is empty while it is not heard.
func (p *Peers) Fleet() wire.Fleet {
	if fleet := p.fleet.Load(); fleet != nil {
		return *fleet
	}
	return wire.Fleet{}
}

func (p *Peers) isUnheard() bool {
	until := p.unheardUntil.Load()
	return until != 0 && p.Runtime.Elapsed() < time.Duration(until)
}

// note takes an answer. One from a server that has stopped reporting, as with a hung disk, is no sign of life.
func (h *hearsay) note(from wire.Sender) {
	if from.Unheard && !slices.Contains(h.heard, from.Server) {
		h.heard = append(h.heard, from.Server)
	}
}

// TakeHeard returns the servers that have answered since the last call, and have said that they cannot reach the controller.
func (p *Peers) TakeHeard() (heard []config.ServerID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	heard, p.hearsay.heard = p.hearsay.heard, nil
	return heard
}
