package holder

import (
	"errors"
	"path/filepath"
	"slices"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
)

// Disks describes every disk that the server was given, but for those that have been retired. It does not block.
func (h *Holder) Disks() []wire.DiskState {
	var all []wire.DiskState
	for _, d := range h.Pieces.Disks() {
		state := wire.DiskState{Dir: d.Name, Capacity: d.Capacity, Used: d.Used, Free: d.Free, Room: d.Room, Retiring: d.Retiring}
		if d.Err != nil {
			state.Problem = d.Err.Error()
		}
		if !errors.Is(d.Err, pieces.ErrRetired) {
			all = append(all, state)
		}
	}
	return all
}

// retire needs no epoch, since the server has every piece throughout.
func (h *Holder) retire(r *wire.Retire) *wire.Reply {
	err := h.Pieces.CheckRetirable(r.Dir)
	if err == nil && (r.Begin || r.Undo) {
		err = h.Pieces.Retire(r.Dir, r.Begin)
	}
	if err != nil && (r.Undo || !errors.Is(err, pieces.ErrDiskFailed)) {
		return wire.Fail(err)
	}
	reply, disks := &wire.Reply{Room: h.Pieces.Room()}, h.Disks()
	if i := slices.IndexFunc(disks, func(d wire.DiskState) bool { return filepath.Clean(d.Dir) == filepath.Clean(r.Dir) }); i >= 0 {
		reply.Disk = &disks[i]
	} else if err := h.SaveInventory(); err != nil {
		return wire.Fail(err)
	}
	return reply
}

// SaveInventory comes before a disk may be destroyed. If the stored inventory still showed groups on it,
// the next start would count a fault in each of them, and wait for the disk to return.
func (h *Holder) SaveInventory() error {
	h.mu.Lock()
	h.reconcile()
	wait := h.saveInventory()
	h.mu.Unlock()
	return wait()
}
