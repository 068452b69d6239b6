package holder

import (
	"maps"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// Comparison follows this server's groups until it has every piece that their other members had when the comparison began.
// It is for one task.
type Comparison struct {
	holder *Holder
	goals  map[*source]uint64
}

// CompareAll begins a comparison of the groups in which this server has a slot.
func (h *Holder) CompareAll() *Comparison {
	c := &Comparison{h, map[*source]uint64{}}
	h.askAll(nil, c.goals)
	return c
}

// IsOver reports whether every member has been read, but for those that are down.
// A source that has ended is not waited for: a new epoch or a loss has ended it, and the controller waits for those.
func (c *Comparison) IsOver(down []config.ServerID) bool {
	c.holder.mu.Lock()
	defer c.holder.mu.Unlock()
	maps.DeleteFunc(c.goals, func(s *source, goal uint64) bool { return s.ended || s.read >= goal || slices.Contains(down, s.member) })
	return len(c.goals) == 0
}

// harmlessStrays counts a group's surplus pieces that were released after this server had left it. If a salvage may have
// done without its disks, the record that names a piece may have yet to come back with them, until the piece's route has completed.
func (h *Holder) harmlessStrays(cfg *config.Config, id record.GroupID) int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	self, c := cfg.Server(h.Peers.Self), cfg.Group(id)
	if self.WrittenOff || self.Lost > h.stock.Cleared && (c == nil || c.Salvaged) {
		return h.shedder.kept[id].final
	}
	return h.shedder.kept[id].unnamed
}

// noteCleared looks whether every group on the disks has completed with this server since it last failed the disk check.
// The caller holds mu.
func (h *Holder) noteCleared() {
	cfg := h.Peers.Feed.Current()
	lost := cfg.Server(h.Peers.Self).Lost
	if lost <= h.stock.Cleared || len(h.stock.Shelves) < len(h.Pieces.Disks()) {
		return
	}
	for _, id := range h.Pieces.Groups() {
		if !h.isMember(cfg, id) || cfg.Group(id).Complete < config.Epoch(lost) {
			return
		}
	}
	h.stock.Cleared, h.stock.unsaved = lost, true
}

// HasStrays reports whether this server has pieces of a group that it is no member of, or that has been deleted.
// It drops each once it has proof that nobody needs it, so any that stay may be the only ones (rule D4).
func (h *Holder) HasStrays() bool {
	cfg := h.Peers.Feed.Current()
	for _, id := range h.Pieces.Groups() {
		if c := cfg.Group(id); c != nil && !c.HasMember(h.Peers.Self) || cfg.GroupDeleted(id) {
			if info, err := h.Pieces.Group(id); err == nil && info.Pieces > h.harmlessStrays(cfg, id) {
				return true
			}
		}
	}
	return false
}
