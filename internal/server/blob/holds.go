package blob

import (
	"maps"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

// Holds keeps the files that this server's downloads are reading from being released. It tells their owners again and
// again, in one message for each. A download that ends within wire.HoldEvery costs no message.
type Holds struct {
	peers *peers.Peers

	mu      sync.Mutex
	open    map[uint64]hold // bounded by the requests that are admitted
	last    uint64
	running bool // a task is renewing them
}

type hold struct {
	file  wire.FileHold
	since time.Duration
}

// NewHolds returns Holds that hold nothing.
func NewHolds(p *peers.Peers) *Holds { return &Holds{peers: p, open: map[uint64]hold{}} }

// Hold holds a file until release is called. It must follow the read of the file's record at once.
func (h *Holds) Hold(file wire.FileHold) (release func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.last++
	id := h.last
	h.open[id] = hold{file, h.peers.Runtime.Elapsed()}
	if !h.running {
		h.running = true
		h.peers.Runtime.Go(h.renew)
	}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.open, id)
	}
}

// renew runs for as long as anything is held.
func (h *Holds) renew() {
	for more := true; more; {
		env.Sleep(h.peers.Runtime, wire.HoldEvery)
		var files []wire.FileHold
		files, more = h.due()
		cfg, byOwner := h.peers.Newest.Current(), map[config.ServerID][]wire.FileHold{}
		for _, f := range files {
			for _, id := range keepersOf(cfg, f.Key) {
				byOwner[id] = append(byOwner[id], f)
			}
		}
		for _, id := range slices.Sorted(maps.Keys(byOwner)) {
			h.peers.Send(id, wire.Request{Downloads: &wire.Downloads{Holds: byOwner[id]}}, wire.HoldHeard, func(*wire.Reply, error) {})
		}
	}
}

// due returns the files that have been held for long enough to need a message, and whether any is held at all.
func (h *Holds) due() (files []wire.FileHold, more bool) {
	now := h.peers.Runtime.Elapsed()
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(h.open)) {
		if now-h.open[id].since >= wire.HoldEvery/2 {
			files = append(files, h.open[id].file)
		}
	}
	h.running = len(h.open) > 0
	return files, h.running
}

// keepersOf returns the owners of a key's windows, planned ones included, so that a handover loses no hold.
// Once its bucket has been deleted, any server may release its blobs unasked, so then it returns them all.
func keepersOf(cfg *config.Config, k record.Key) (all []config.ServerID) {
	r := cfg.RouteOf(k)
	if r == nil {
		for s := range cfg.Servers() {
			all = append(all, s.ID)
		}
		return all
	}
	windows := slices.Clone(r.Windows)
	for _, p := range r.Planned {
		windows = append(windows, config.Window{Owners: p.Owners})
	}
	return config.OwnersOf(windows)
}
