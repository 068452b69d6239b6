package handover

import (
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	// quietPingEvery is how often a source is asked while no entry of a shared route changes, there or here.
	quietPingEvery = 10 * time.Second
	// refreshEvery is how often cursors move past a stretch of log that changes no entry, well before it is trimmed.
	refreshEvery = 10 * time.Minute
	// refreshShares keeps that true under a short erase-within, for which a log is trimmed to an eighth of it.
	refreshShares = 32
	// mostPassed is how many of a source's changes the cursors of its quiet routes may trail by.
	mostPassed = 8192
	// mostSifted is how many of its own changes a server looks through to save a ping.
	mostSifted = 256
)

// pinger decides when a source is pinged.
type pinger struct {
	changing atomic.Bool // the source's entries may be changing
	queued   atomic.Bool // a ping waits for its turn
	// Only the source's task touches these. mine is how far it has looked through this server's log.
	mine              record.Seq
	pinged, refreshed time.Duration
	// The Handover's lock guards these. heard is where the source's log ended at its last answer, and passed counts
	// its changes since all cursors were last moved.
	heard  record.Position
	passed int
}

// ping wakes the links in whose buckets the source's entries have changed. So idle routes cost nothing,
// and an idle source next to nothing. It returns when to call it again.
// It does not wait for the answer, which would keep a pull waiting behind a silent source.
func (h *Handover) ping(s *source, now time.Duration) (next time.Duration) {
	if s.pinger.queued.Load() {
		return now.Truncate(repairEvery) + repairEvery
	}
	p, busy := &s.pinger, h.hasNewsFor(s)
	// The quiet sources share their wake-ups, and their pings.
	quiet, nextTick := !p.changing.Swap(false) && !busy, now.Truncate(repairEvery)+repairEvery
	if quiet && now.Truncate(quietPingEvery) <= p.pinged {
		return nextTick
	}
	refresh := now-p.refreshed >= min(refreshEvery, h.Feed.Current().Settings.EraseDeadline()/refreshShares)
	p.pinged = now
	if refresh {
		p.refreshed = now
	}
	h.mu.Lock()
	since := p.heard
	h.mu.Unlock()
	request := wire.Request{Ping: &wire.Ping{Busy: busy, Since: &since}}
	h.turns.post(s, request, func(reply *wire.Reply, err error) {
		if err != nil || reply.Status != wire.OK {
			p.changing.Store(true)
			return
		}
		h.hearPing(s, news{since, refresh, reply.From.Log, reply.Changed, reply.Touched}, now)
	})
	if quiet {
		return nextTick
	}
	return now + env.Jitter(h.Runtime, repairEvery)
}

// hasNewsFor reports whether, since the last call, an entry may have changed here in a route that is linked to a source.
func (h *Handover) hasNewsFor(s *source) bool {
	if h.Owner.LastChange() <= s.pinger.mine {
		return false
	}
	cfg, sifted := h.Feed.Current(), 0
	end, none := h.Owner.ChangedKeys(s.pinger.mine, func(k record.Key) bool {
		h.mu.Lock() // not around the read, which may go to the disk
		defer h.mu.Unlock()
		sifted++
		var l *link
		if r := cfg.RouteOf(k); r != nil {
			l, _ = s.links.Get(r.ID)
		}
		return l == nil && sifted < mostSifted
	})
	s.pinger.mine = end
	return !none
}

// news is a ping and its answer.
type news struct {
	since   record.Position
	refresh bool // cursors are to reach the end of the log, even if no entry has changed
	end     record.Position
	changed record.Seq
	touched *wire.Touched
}

// reach returns how far a link that is asleep has now come, or false if it must scan.
func (n *news) reach(bucket record.BucketID, reached record.Position) (record.Position, bool) {
	switch {
	case reached.Run != n.end.Run:
		return reached, false
	case n.touched != nil && reached.Seq >= n.since.Seq:
		if _, changed := slices.BinarySearch(n.touched.Buckets, bucket); !changed {
			return record.Position{Run: reached.Run, Seq: max(reached.Seq, n.touched.UpTo)}, true
		}
	}
	return reached, reached.Seq >= n.changed && (!n.refresh || reached.Seq >= n.end.Seq)
}

// hearPing takes the answer to a ping that was sent at some time.
//
// A cursor that moves must be saved. So those of quiet routes move only once there has been a change for each of them.
func (h *Handover) hearPing(s *source, n news, sent time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := &s.pinger
	p.heard = n.end
	if n.touched != nil {
		p.heard.Seq, p.passed = n.touched.UpTo, p.passed+n.touched.Changes
	}
	moveAll := n.refresh || p.passed >= min(s.links.Len(), mostPassed)
	if moveAll {
		p.passed = 0
	}
	s.links.Scan(func(_ config.RouteID, l *link) bool {
		if l.due != env.Forever || l.assignment.state == pulling {
			return true
		}
		reached, level := n.reach(l.bucket, l.reached)
		if !level {
			h.wakeLink(s, l)
			p.changing.Store(true)
			return true
		}
		l.reached = reached
		l.assignment.noteLevel(s.id, sent)
		if moveAll {
			h.moveCursor(s, l)
		}
		return true
	})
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
	reply := new(wire.Reply)
	if ping.Since != nil {
		reply.Touched = h.Owner.Touched(*ping.Since)
	}
	reply.Changed = h.Owner.LastChange()
	return reply
}
