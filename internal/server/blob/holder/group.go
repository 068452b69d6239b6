package holder

import (
	"cmp"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// group is this server's membership of a group, on one disk. If it drops the group or loses the disk, the value is
// thrown away with its cursors, so tasks that still have it change nothing that counts. Holder.mu guards it.
type group struct {
	id     record.GroupID
	config *config.Group
	// sources are the other members that are not given up. It has none unless this server is a holder with a working disk.
	sources []*source
	// finished is the last epoch that it has finished. lost, if not zero, is the epoch under which its disk was found failed.
	finished, lost config.Epoch
	ended          bool

	// unsaved says that the cursors differ from those on the disk.
	unsaved, saving bool
	savedAt         time.Duration
	mending         bool
	mendErr         error
	// refused is the size of the last piece for which the disk had no room.
	refused int64

	reported wire.GroupProgress
}

func (g *group) end() {
	g.ended = true
	g.keepSources(func(config.ServerID) bool { return false })
}

func (g *group) keepSources(keep func(config.ServerID) bool) {
	g.sources = slices.DeleteFunc(g.sources, func(s *source) bool {
		if keep(s.member) {
			return false
		}
		s.ended, g.unsaved = true, true
		s.wake.Notify()
		return true
	})
}

// source returns nil for a server that this one does not follow.
func (g *group) source(member config.ServerID) *source {
	if i := slices.IndexFunc(g.sources, func(s *source) bool { return s.member == member }); i >= 0 {
		return g.sources[i]
	}
	return nil
}

// group returns nil if this server is not a member. The caller holds mu.
func (h *Holder) group(id record.GroupID) *group {
	if i, found := slices.BinarySearchFunc(h.groups, id, func(g *group, id record.GroupID) int { return cmp.Compare(g.id, id) }); found {
		return h.groups[i]
	}
	return nil
}

// reconcile brings the groups into line with the disks and the config. The caller holds mu.
func (h *Holder) reconcile() {
	// The config is read second, so it is no older than any under which a failed disk has answered.
	failed := h.Pieces.LostGroups()
	cfg := h.Peers.Feed.Current()
	h.dropSurplus(cfg)
	renewed := h.takeLosses(cfg, failed)
	if cfg == h.applied && !renewed {
		return
	}
	var groups []*group
	for c := range cfg.Groups() {
		if !c.HasMember(h.Peers.Self) {
			continue
		}
		g := h.group(c.ID)
		if g == nil || g.ended {
			g = &group{id: c.ID, savedAt: h.Runtime.Elapsed()}
		}
		h.configure(g, c)
		groups = append(groups, g)
	}
	h.applied, h.groups = cfg, groups
}

func (h *Holder) isMember(cfg *config.Config, id record.GroupID) bool {
	c := cfg.Group(id)
	return c != nil && c.HasMember(h.Peers.Self)
}

// dropSurplus is rule B9(b). The store hides a group at once, so the check and the drop are one step under mu.
func (h *Holder) dropSurplus(cfg *config.Config) {
	for _, g := range h.groups {
		if !g.ended && !h.isMember(cfg, g.id) {
			g.end()
		}
	}
	for _, id := range h.Pieces.Groups() {
		// A group that the config does not have is no part of this cluster's history, so nothing shows that it is surplus.
		if cfg.Group(id) != nil && !h.isMember(cfg, id) {
			h.Pieces.DropGroup(id)
		}
	}
}

// takeLosses stops the groups of failed disks. The store refuses every call for one until it is given a new home, which
// waits for a new epoch. It reports whether any group has one now.
func (h *Holder) takeLosses(cfg *config.Config, failed []record.GroupID) (renewed bool) {
	for _, id := range failed {
		g := h.group(id)
		switch {
		case !h.isMember(cfg, id):
			h.Pieces.Rehome(id)
		case g == nil || g.ended:
			// The next call finds the group, which reconcile is about to add.
		case g.lost == 0:
			g.lost, g.finished = cfg.Group(id).Epoch, 0
			g.keepSources(func(config.ServerID) bool { return false })
			h.Progressed()
		case cfg.Group(id).Epoch > g.lost:
			g.end()
			h.Pieces.Rehome(id)
			renewed = true
		}
	}
	return renewed
}

// configure follows the members that the config names. A new epoch needs a new answer from each of them.
func (h *Holder) configure(g *group, c *config.Group) {
	before := g.config
	if before == c {
		return
	}
	g.config = c
	follows := func(member config.ServerID) bool {
		return g.lost == 0 && c.HasHolder(h.Peers.Self) && member != h.Peers.Self && c.HasMember(member) && !slices.Contains(c.GivenUp, member)
	}
	g.keepSources(follows)
	for _, member := range c.Members() {
		if follows(member) && g.source(member) == nil {
			s := &source{group: g, member: member, wake: h.Runtime.NewSignal()}
			if before == nil {
				s.cursor = h.storedCursor(g.id, member)
			}
			g.sources = append(g.sources, s)
		}
	}
	for _, s := range g.sources {
		if s.needed == 0 || before.Epoch != c.Epoch {
			h.need(s)
		}
	}
	h.checkFinished(g)
}

// checkFinished is the holder's half of rule B7. The caller holds mu.
func (h *Holder) checkFinished(g *group) {
	if g.ended || g.lost != 0 || g.finished == g.config.Epoch || !g.config.HasHolder(h.Peers.Self) {
		return
	}
	if slices.ContainsFunc(g.sources, func(s *source) bool { return s.read < s.needed }) {
		return
	}
	if info, err := h.Pieces.Group(g.id); err != nil || info.Lost > 0 {
		return
	}
	g.finished = g.config.Epoch
	h.Progressed()
}
