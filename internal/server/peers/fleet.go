package peers

import (
	"cmp"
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
	// goneAfter lets a machine that has only stalled answer the calls that wait for it.
	goneAfter = time.Second
)

// hearsay is guarded by Peers.mu.
type hearsay struct {
	listened time.Duration
	heard    []config.ServerID // since the last report
	// unheardSince has the servers that the controller does not hear, those that have left among them.
	unheardSince map[config.ServerID]time.Duration
}

// HearFleet takes the answer to a report, which is nil if there was none.
func (p *Peers) HearFleet(fleet *wire.Fleet) {
	now, wasDown := p.Runtime.Elapsed(), p.Fleet().Down
	p.fleet.Store(fleet)
	p.noteDown(wasDown, p.Fleet().Down, now)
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

func (p *Peers) noteDown(before, after []config.ServerID, now time.Duration) {
	if slices.Equal(before, after) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range before {
		if !slices.Contains(after, id) {
			p.peer(id).downSince = 0
		}
	}
	for _, id := range after {
		k := p.peer(id)
		k.downSince = cmp.Or(k.downSince, now)
	}
}

// Gone reports whether a server is known to be down: for goneAfter, neither the controller nor this server has heard it.
// Either alone may be the one that is cut off.
func (p *Peers) Gone(id config.ServerID) bool {
	if !slices.Contains(p.Fleet().Down, id) {
		return false // without the lock, since every phase asks
	}
	now := p.Runtime.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	k := p.known[id]
	return k != nil && k.downSince != 0 && k.unansweredSince != 0 && now-max(k.downSince, k.unansweredSince) >= goneAfter
}

// HearDown takes all the servers that the controller does not hear, or nil if it has not answered.
func (p *Peers) HearDown(down []config.ServerID) {
	now, since := p.Runtime.Elapsed(), make(map[config.ServerID]time.Duration, len(down))
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range down {
		since[id] = cmp.Or(p.hearsay.unheardSince[id], now)
	}
	p.hearsay.unheardSince = since
}

// UnheardFor reports whether the controller has said throughout a span that it does not hear a server.
func (p *Peers) UnheardFor(id config.ServerID, span time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	since, unheard := p.hearsay.unheardSince[id]
	return unheard && p.Runtime.Elapsed()-since >= span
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

// SaidToBeDown returns the servers that the controller last said are down, and whether it knew of all the others.
func (p *Peers) SaidToBeDown() (down []config.ServerID, judged bool) {
	if fleet := p.fleet.Load(); fleet != nil {
		return fleet.Down, !fleet.Unjudged
	}
	return nil, false
}

// HearsController reports whether this server's last report was answered.
func (p *Peers) HearsController() bool { return p.fleet.Load() != nil }
