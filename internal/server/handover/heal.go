package handover

import (
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/env"
)

const (
	// healEvery is how often, at most, the keys that lack their inline bodies are walked.
	healEvery = 250 * time.Millisecond
	// quietHealEvery is the same while there are none.
	quietHealEvery = time.Second
	healers        = 8
	missingPage    = 256
)

// healBodies gets back from other owners the inline bodies that have rotted here or cannot be read, or that a full disk had no room for.
func (h *Handover) healBodies() {
	var nextWarning atomic.Int64
	for pause, every := time.Duration(0), healEvery; h.Tasks.Sleep(pause) && h.Tasks.Tick(every); {
		env.Each(h.Runtime, h.takeSuspects(), healers, func(e record.Entry) {
			_, _ = h.concludeLost(&e) // its source shows it again
		})
		if h.Owner.Full() {
			h.behind.Store(true)
			pause, every = 0, healEvery
			continue
		}
		env.Each(h.Runtime, h.Owner.TakeUnreadable(), healers, func(k record.Key) {
			_ = h.healKey(k) // a read that fails lists it again
		})
		every = quietHealEvery
		var walking time.Duration
		var failed atomic.Bool
		for from, more := (record.Key{}), true; more && !h.Tasks.Stopped(); {
			began := h.Runtime.Elapsed()
			var keys []record.Key
			keys, from, more = h.missingKeys(from)
			walking += h.Runtime.Elapsed() - began
			if len(keys) > 0 {
				every = healEvery
			}
			env.Each(h.Runtime, keys, healers, func(k record.Key) {
				err := h.healKey(k)
				if err == nil {
					return
				}
				failed.Store(true)
				if now := h.Runtime.Elapsed(); int64(now) >= nextWarning.Load() {
					nextWarning.Store(int64(now + warnEvery))
					h.Log.Warn("cannot fetch a file's bytes", "bucket", k.Bucket, "key", k.Name, "error", err)
				}
			})
		}
		if !failed.Load() {
			h.behind.Store(false)
		}
		// A former owner's keys stay until the floor rises. Walking past them takes a tenth of a core at most.
		pause = max(10*walking-healEvery, 0)
	}
}

// Behind reports whether this server has been full, and has not fetched since then all the bodies that it missed.
func (h *Handover) Behind() bool { return h.behind.Load() }

// missingKeys looks at one page of the keys that lack their bodies, and returns those of routes that this server has or will get.
func (h *Handover) missingKeys(from record.Key) (keys []record.Key, next record.Key, more bool) {
	var page []record.Key
	if err := h.Owner.MissingFrom(from, func(w owner.Missing) bool {
		page = append(page, w.Key)
		return len(page) < missingPage
	}); err != nil {
		h.Log.Error("cannot read the missing bodies", "error", err)
	}
	cfg := h.Feed.Current()
	for _, k := range page {
		next = k.Next()
		if r := cfg.RouteOf(k); r != nil && slices.Contains(config.OwnersOf(windowsFrom(r, h.openWindow(r))), h.self) {
			keys = append(keys, k)
		}
	}
	return keys, next, len(page) == missingPage
}

func (h *Handover) openWindow(r *config.Route) *config.Window {
	return r.Current(h.Peers.Now(), h.Owner.Milestones(r.ID).Fence)
}

func (h *Handover) healKey(k record.Key) error {
	r := h.Feed.Current().RouteOf(k)
	if r == nil {
		return nil
	}
	if h.Owner.Full() {
		return owner.ErrFull
	}
	e, err := h.Owner.LocalEntry(k, true) // it may have been replaced since it was listed
	if owner.LacksOnlyBody(&e, err) {
		return h.heal(r, &e, h.without(config.OwnersOf(r.Windows)))
	}
	return err
}

// heal replaces a rotten inline body by another server's copy of the same value, under whichever ballot that has it.
func (h *Handover) heal(r *config.Route, e *record.Entry, holders []config.ServerID) error {
	h.Peers.Rank(holders)
	// A row may have come with a write that lost, and its version is then still in the others' heads.
	for _, k := range slices.Compact([]record.Key{e.Key, e.Key.OfBytes()}) {
		req := &wire.Collect{Routes: []wire.Under{wire.NewUnder(r, h.openWindow(r))}, Keys: []record.Key{k}}
		for _, id := range holders {
			reply, err := h.Peers.Call(id, wire.Request{Collect: req}, scanTimeout)
			if err == nil && len(reply.Entries) == 1 && hasBodyOf(&reply.Entries[0].Record, &e.Record) {
				e.Record.Inline = reply.Entries[0].Record.Inline
				return h.Owner.Heal(*e)
			}
		}
	}
	if lost, err := h.concludeLost(e); lost {
		return err
	}
	return h.Displace(e.Key, e.Record.Ballot, scanTimeout)
}
