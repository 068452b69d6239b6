package holder

import (
	"maps"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/pieces"
)

// This file follows a lost disk (rules D2 and D3). The holder finds a disk of its inventory missing, notes a loss for each of that
// disk's groups, and answers nothing for them. Its report has the controller list it in Wiped, which begins an epoch.
// It then takes the groups up again on the disks that are left, and compares from the start, as a new holder would.

// maxAwaited bounds the disks that one loss waits for.
const maxAwaited = 8

// loss says that this server no longer has what it once had of a group (rule D2).
// It ends once every disk is back, this server has finished an epoch with no other fault, or a later epoch has completed (rule D3).
type loss struct {
	// Epoch is the one under which it was last noticed.
	Epoch config.Epoch
	// Awaited has the marks of the disks that went. The zero mark stands for what cannot come back.
	Awaited []record.Position `json:",omitempty"`
	// Unmarked says that a disk was missing before there was any inventory. It is taken to be back once none is missing.
	Unmarked bool `json:",omitempty"`
}

// isSilent reports whether this server must answer nothing for a group, because the config has yet to show its loss.
// Otherwise its empty answer could complete an epoch that has two faults. The caller holds mu.
func (h *Holder) isSilent(c *config.Group) bool {
	l := h.stock.Losses[c.ID]
	return l != nil && l.Epoch >= c.Complete && (l.Epoch >= c.Epoch || !slices.Contains(c.Wiped, h.Peers.Self))
}

// lose notes a loss under the group's present epoch, unless this server is no member.
func (h *Holder) lose(cfg *config.Config, id record.GroupID, marks ...record.Position) *loss {
	l := &loss{}
	if !h.isMember(cfg, id) {
		return l
	}
	if earlier := h.stock.Losses[id]; earlier != nil {
		l = earlier
	}
	l.Epoch = cfg.Group(id).Epoch
	for _, mark := range marks {
		if !slices.Contains(l.Awaited, mark) {
			l.Awaited = append(l.Awaited, mark)
		}
	}
	if len(l.Awaited) > maxAwaited {
		l.Awaited = []record.Position{{}}
	}
	h.stock.Losses[id], h.stock.unsaved = l, true
	delete(h.stock.listed, id)
	if g := h.group(id); g != nil {
		g.end()
	}
	h.Progressed()
	return l
}

// takeLosses notes what has gone since the shelves were last seen. refused are the groups that the store has stopped.
// They were read before the shelves, and cfg after both. The caller holds mu.
func (h *Holder) takeLosses(cfg *config.Config, refused []record.GroupID, present []pieces.Shelf) {
	maps.DeleteFunc(h.stock.Losses, func(id record.GroupID, l *loss) bool {
		over := !h.isMember(cfg, id) || cfg.Group(id).Complete > l.Epoch
		h.stock.unsaved = h.stock.unsaved || over
		return over
	})
	for _, s := range h.stock.Shelves {
		if s.Retired || hasDisk(present, s.Mark) {
			continue
		}
		h.stock.Away = append(h.stock.Away[max(len(h.stock.Away)+1-maxAwaited, 0):], s.Mark)
		for _, id := range s.Groups {
			h.lose(cfg, id, s.Mark)
		}
		if len(s.Groups) > 0 {
			h.Log.Error("a disk is missing, has failed or has gone back, so its groups count a fault until it returns or they are fetched again",
				"groups", len(s.Groups))
		}
	}
	h.restock(present)
	for _, id := range refused {
		if h.stock.Losses[id] == nil {
			h.loseUnlisted(cfg, id)
		}
	}
}

// loseUnlisted is lose, for a group that had come to a disk since the shelves were last seen.
// Unless the group's other parts say which, that may be any that is away.
func (h *Holder) loseUnlisted(cfg *config.Config, id record.GroupID) {
	switch marks := h.Pieces.MissingParts(id); {
	case len(marks) > 0:
		h.lose(cfg, id, marks...)
	case len(h.stock.Away) > 0:
		h.lose(cfg, id, h.stock.Away...)
	default:
		h.lose(cfg, id, record.Position{})
	}
}

func hasDisk(present []pieces.Shelf, mark record.Position) bool {
	return slices.ContainsFunc(present, func(s pieces.Shelf) bool { return s.Continues(mark) })
}

// takeLossesAtStart also heals the losses whose disks are back. first says that there was no inventory.
func (h *Holder) takeLossesAtStart(first bool) {
	refused, present, cfg := h.Pieces.LostGroups(), h.Pieces.Shelves(), h.Peers.Feed.Current()
	allPresent := len(present) == len(h.Pieces.Disks())
	isBack := func(mark record.Position) bool { return hasDisk(present, mark) }
	h.stock.Away = slices.DeleteFunc(h.stock.Away, func(mark record.Position) bool { return allPresent || isBack(mark) })
	maps.DeleteFunc(h.stock.Losses, func(_ record.GroupID, l *loss) bool {
		l.Awaited = slices.DeleteFunc(l.Awaited, isBack)
		l.Unmarked = l.Unmarked && !allPresent
		return len(l.Awaited) == 0 && !l.Unmarked
	})
	wiped := cfg.Server(h.Peers.Self).Lost
	for c := range cfg.Groups() {
		switch {
		case slices.Contains(c.Wiped, h.Peers.Self) && (first || wiped != h.stock.Wiped):
			// Nothing tells what was lost. The config shows the loss already, so it needs no further epoch.
			h.lose(cfg, c.ID, record.Position{}).Epoch--
		case first && !allPresent && !isShelved(present, c.ID):
			h.lose(cfg, c.ID).Unmarked = true
		}
	}
	h.stock.Wiped = wiped
	h.loseMoved(cfg, present)
	h.takeLosses(cfg, nil, present)
	for _, id := range refused {
		h.loseUnlisted(cfg, id)
	}
}

// loseMoved notes a loss in each group that has left its shelf, and may be on a disk that has gone since. The inventory lags,
// but pieces move only between the disks that it shows in use. If all of those are here, the group has been dropped.
func (h *Holder) loseMoved(cfg *config.Config, present []pieces.Shelf) {
	var moved []record.GroupID
	var gone []record.Position
	for _, s := range h.stock.Shelves {
		switch {
		case hasDisk(present, s.Mark):
			moved = append(moved, slices.DeleteFunc(slices.Clone(s.Groups), func(id record.GroupID) bool { return isShelved(present, id) })...)
		case !s.Retired:
			gone = append(gone, s.Mark)
		}
	}
	if len(gone) == 0 {
		return
	}
	for _, id := range moved {
		h.lose(cfg, id, gone...)
	}
}

// healIfBack ends a loss that awaits only disks which are here, as the next start would. A disk that has been away
// can name a part that this server has since dropped from another. The caller holds mu.
func (h *Holder) healIfBack(id record.GroupID, present []pieces.Shelf) {
	isAway := func(mark record.Position) bool { return !hasDisk(present, mark) }
	if l := h.stock.Losses[id]; l != nil && !l.Unmarked && !slices.ContainsFunc(l.Awaited, isAway) {
		delete(h.stock.Losses, id)
		h.stock.unsaved = true
	}
}

// healIfAlone follows this server's finishing an epoch. Every blob was acknowledged by two holders, so unless the group has
// another fault, it has now fetched all that it lost, but for the pieces of slots that have left it. The caller holds mu.
func (h *Holder) healIfAlone(c *config.Group) {
	refilled := kindsFor(c, c.SlotsHeld(h.Peers.Self)) == kindsFor(c, c.SlotsOf(h.Peers.Self))
	if h.stock.Losses[c.ID] != nil && refilled && len(c.Faults()) == 1 {
		delete(h.stock.Losses, c.ID)
		h.stock.unsaved = true
	}
}
