package handover

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

const (
	// fetchEvery is the least pause between two walks over the keys that lack bytes. A key is left alone for that
	// long, since a record often reaches the third owner just before its bytes do.
	fetchEvery = 250 * time.Millisecond
	// fetchers bounds the chunks that repair has in memory, and its share of the disk.
	fetchers    = 8
	missingPage = 256
)

// routeKind says whether this server has owned a route since its floor, or the route is on its way here.
type routeKind bool

const (
	resident routeKind = true
	incoming routeKind = false
)

// fetch makes bytes follow records: it walks the keys whose bytes are missing here, and gets them from other owners.
func (h *Handover) fetch(of routeKind) {
	var nextWarning atomic.Int64
	aged := h.Owner.LogEnd()
	for pause := fetchEvery; h.Tasks.Sleep(pause); {
		if h.Owner.Full() {
			h.behind.Store(true)
			aged, pause = h.Owner.LogEnd(), fetchEvery
			continue
		}
		head := h.Owner.LogEnd()
		var walking time.Duration
		var failed atomic.Bool
		for from, more := (record.Key{}), true; more && !h.Tasks.Stopped(); {
			began := h.Runtime.Elapsed()
			var keys []record.Key
			keys, from, more = h.missingKeys(of, from, aged)
			walking += h.Runtime.Elapsed() - began
			env.Each(h.Runtime, keys, fetchers, func(k record.Key) {
				err := h.fetchKey(k)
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
		if of == resident && !failed.Load() {
			h.behind.Store(false)
		}
		// A borrower lacks the older bytes for the whole loan. Walking past them takes a tenth of a core at most.
		aged, pause = head, max(fetchEvery, 10*walking)
	}
}

// Behind reports whether this server has been full, and has not fetched since then all that it missed.
func (h *Handover) Behind() bool { return h.behind.Load() }

// missingKeys looks at one page of the keys that lack bytes, and returns those that this server should fetch.
func (h *Handover) missingKeys(of routeKind, from record.Key, aged record.Seq) (keys []record.Key, next record.Key, more bool) {
	var page []owner.Missing
	if err := h.Owner.MissingFrom(from, func(w owner.Missing) bool {
		page = append(page, w)
		return len(page) < missingPage
	}); err != nil {
		h.Log.Error("cannot read the missing blobs", "error", err)
	}
	cfg := h.Feed.Current()
	for _, w := range page {
		next = w.Key.Next()
		switch r := cfg.RouteOf(w.Key); {
		case r == nil:
		case routeKind(r.Windows[0].Owners.Has(h.self)) != of:
			if r.Span.Whole() {
				next = record.Key{Bucket: w.Key.Bucket + 1}
			}
		case w.Since <= aged && h.shouldHave(r, w.Key):
			keys = append(keys, w.Key)
		}
	}
	return keys, next, len(page) == missingPage
}

func (h *Handover) openWindow(r *config.Route) *config.Window {
	return r.Current(h.Peers.Now(), h.Owner.Standing(r.ID).Fence)
}

// shouldHave reports whether a key's bytes belong here. A borrower needs only what is written during the loan.
func (h *Handover) shouldHave(r *config.Route, k record.Key) bool {
	open := h.openWindow(r)
	if slices.ContainsFunc(windowsFrom(r, open), func(w config.Window) bool { return !w.Loan && w.Owners.Has(h.self) }) {
		return true
	}
	if !open.Owners.Has(h.self) {
		return false
	}
	lent := open.Num
	for r.Window(lent - 1).Loan { // the floor is never a loan
		lent--
	}
	e, err := h.Owner.LocalEntry(k, false)
	return err == nil && e.Record.Stamp >= lent
}

func (h *Handover) fetchKey(k record.Key) error {
	r := h.Feed.Current().RouteOf(k)
	if r == nil {
		return nil
	}
	if h.Owner.Full() {
		return owner.ErrFull
	}
	holders := h.without(config.OwnersOf(r.Windows))
	e, err := h.Owner.LocalEntry(k, true) // it may have been replaced since it was listed
	if errors.Is(err, owner.ErrCorrupt) && e.Record.LacksInline() {
		return h.heal(r, &e, holders)
	} else if err != nil {
		return err
	}
	for _, b := range e.Record.OldBlobs {
		missing, err := h.Owner.Chunks().Missing(k, b)
		if err != nil {
			return err
		}
		for _, index := range missing {
			if h.Owner.Staging(wire.Chunk{Key: k, Blob: b.ID, Index: index}) {
				continue // the disk is behind, and a second copy would put it further behind
			}
			began := h.Runtime.Elapsed()
			if err := h.copyChunk(k, b, index, holders, r.Keepers(e.Record.Stamp)); err != nil {
				return err
			}
			if !h.Tasks.Sleep(h.Peers.Pacer.Rest(h.Runtime.Elapsed() - began)) {
				return nil
			}
		}
	}
	return nil
}

// copyChunk fetches a chunk, which keeps its tag.
func (h *Handover) copyChunk(k record.Key, b record.Blob, index uint32, holders []config.ServerID, likely config.Owners) error {
	data, tag, err := h.Peers.Download(peers.WholeChunk(k, b, index), holders, likely).Wait()
	if err != nil {
		return err
	}
	return h.Owner.Chunks().Stage(k, b.ID, index, tag, data).Wait()
}

// heal replaces a rotten inline body by another server's copy of the same version.
func (h *Handover) heal(r *config.Route, e *record.Entry, holders []config.ServerID) error {
	req := &wire.Collect{Routes: []wire.Under{wire.NewUnder(r, h.openWindow(r))}, Keys: []record.Key{e.Key}}
	h.Peers.Rank(holders)
	for _, id := range holders {
		reply, err := h.Peers.Call(id, wire.Request{Collect: req}, scanTimeout)
		if err == nil && len(reply.Entries) == 1 && reply.Entries[0].Record.Version == e.Record.Version && !reply.Entries[0].Record.LacksInline() {
			return h.Owner.Heal(reply.Entries[0])
		}
	}
	return h.Displace(e.Key, e.Record.Version, scanTimeout)
}
