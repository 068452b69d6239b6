package format1

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
)

// maxHolds bounds the files that are kept for downloads. Past it, a download rests on finding the file's new blobs.
const maxHolds = 1 << 16

// Options are the parts of a booted server that a Holder needs.
type Options struct {
	Runtime env.Runtime
	Tasks   *env.Group
	Store   *records.Store
	Feed    *feed.Feed
	Peers   *peers.Peers
	Coord   *coord.Coordinator
	Blobs   *blob.Client
	Log     *slog.Logger
}

// Holder is one server's part in the migration. It is safe for concurrent use.
type Holder struct {
	Options

	mu sync.Mutex
	// holds says when a download last fetched a chunk of each file, or of one of its parts.
	holds map[record.Key]time.Duration
	// status is nil once the server has no old chunks.
	status *wire.OldBytes
}

// Open looks whether the store has anything in format 1.
func Open(o Options) (*Holder, error) {
	h := &Holder{Options: o, holds: map[record.Key]time.Duration{}}
	left, err := o.Store.OldKeys(record.Key{}, 1)
	if len(left) > 0 {
		h.status = &wire.OldBytes{Bytes: o.Store.OldBytes()}
	}
	return h, err
}

// Start begins to migrate it in the background.
func (h *Holder) Start() {
	if h.Status() != nil {
		h.Tasks.Go(h.migrateAll)
		h.Tasks.Go(h.sweepAll)
	}
}

// Status returns what is left to migrate, or nil.
func (h *Holder) Status() *wire.OldBytes {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.status
}

// Fetch answers with part of a chunk, having checked all of it.
func (h *Holder) Fetch(f *wire.FetchOld) *wire.Reply {
	if f.Hold {
		h.hold(f.Key)
	}
	data, err := h.Store.ReadOldChunk(f.Key, f.Blob, f.Index)
	switch {
	case errors.Is(err, records.ErrAbsent), errors.Is(err, records.ErrCorrupt):
		return &wire.Reply{Status: wire.Absent, Problem: err.Error()}
	case err != nil:
		return wire.Fail(err)
	case f.From < 0 || f.From > f.To || f.To > int64(len(data)):
		return wire.Fail(errors.New("the range lies outside the chunk"))
	}
	return &wire.Reply{Attachment: data[f.From:f.To]}
}

// Has reports whether this server has every chunk of some old blobs of a key.
func (h *Holder) Has(k record.Key, blobs []record.Blob) bool {
	return !slices.ContainsFunc(blobs, func(b record.Blob) bool {
		found, err := h.Store.CountOldChunks(k, b.ID)
		return err != nil || int64(found)*chunkSize < b.Size
	})
}

// Drop drops a key's old bytes, which the sender has proved dead. Those of a held file wait for this server's own next pass.
func (h *Holder) Drop(d *wire.DropOld) *wire.Reply {
	if h.isHeld(d.Key) {
		return &wire.Reply{}
	}
	if err := h.Store.DropOld(d.Key); err != nil {
		return wire.Fail(err)
	}
	return &wire.Reply{}
}

func fileOf(k record.Key) record.Key {
	k.Name = record.ParseName(k.Name).File
	return k
}

func (h *Holder) hold(k record.Key) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, held := h.holds[fileOf(k)]; held || len(h.holds) < maxHolds {
		h.holds[fileOf(k)] = h.Runtime.Elapsed()
	}
}

func (h *Holder) lapsed(renewed time.Duration) bool {
	return h.Runtime.Elapsed()-renewed >= h.Feed.Current().Settings.GracePeriod()
}

func (h *Holder) isHeld(k record.Key) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	renewed, held := h.holds[fileOf(k)]
	return held && !h.lapsed(renewed)
}

func (h *Holder) forgetLapsedHolds() {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.holds, func(_ record.Key, renewed time.Duration) bool { return h.lapsed(renewed) })
}
