package handover

import (
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	// quietPingEvery is how often a source is asked while no entry changes, there or here.
	quietPingEvery = 10 * time.Second
	// refreshEvery is how often cursors move past a stretch of log that changes no entry, well before it is trimmed.
	refreshEvery = 10 * time.Minute
	// refreshShares keeps that true under a short erase-within, for which a log is trimmed to an eighth of it.
	refreshShares = 32
)

// pinger decides when a source is pinged. Only changing is touched outside the source's task.
type pinger struct {
	changing          atomic.Bool // the source's entries may be changing
	mine              record.Seq  // this server's last change, as of the last ping
	pinged, refreshed time.Duration
}

// ping makes the links that have caught up due again if the source's entries have changed. So idle routes cost nothing,
// and an idle source next to nothing. It returns when to call it again.
// It does not wait for the answer, which would keep a pull waiting behind a silent source.
func (h *Handover) ping(s *source, now time.Duration) (next time.Duration) {
	p, mine := &s.pinger, h.Owner.LastChange()
	busy := mine != p.mine
	// The quiet sources share their wake-ups, and their pings.
	quiet, nextTick := !p.changing.Swap(false) && !busy, now.Truncate(repairEvery)+repairEvery
	if quiet && now.Truncate(quietPingEvery) <= p.pinged {
		return nextTick
	}
	refresh := now-p.refreshed >= min(refreshEvery, h.Feed.Current().Settings.EraseDeadline()/refreshShares)
	p.mine, p.pinged = mine, now
	if refresh {
		p.refreshed = now
	}
	h.Peers.Send(s.id, wire.Request{Ping: &wire.Ping{Busy: busy}}, scanTimeout, func(reply *wire.Reply, err error) {
		if err != nil || reply.Status != wire.OK {
			p.changing.Store(true)
			return
		}
		wanted := record.Position{Run: reply.From.Log.Run, Seq: reply.Changed}
		if refresh {
			wanted = reply.From.Log
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		s.links.Scan(func(_ config.RouteID, l *link) bool {
			switch {
			case l.due != env.Forever || l.assignment.state == pulling:
			case l.reached.Run == wanted.Run && l.reached.Seq >= wanted.Seq:
				l.assignment.noteLevel(s.id, now)
			default:
				l.due = 0
				p.changing.Store(true)
				s.wake.Notify()
			}
			return true
		})
	})
	if quiet {
		return nextTick
	}
	return now + env.Jitter(h.Runtime, repairEvery)
}

// Pinged answers another server's ping.
func (h *Handover) Pinged(from config.ServerID, ping *wire.Ping) *wire.Reply {
	if ping.Busy {
		h.mu.Lock()
		if s, ok := h.sources.Get(from); ok {
			s.pinger.changing.Store(true)
		}
		h.mu.Unlock()
	}
	return &wire.Reply{Changed: h.Owner.LastChange()}
}
