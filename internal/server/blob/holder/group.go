package holder

import (
	"cmp"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/assert"
)

// group is this server's membership of a group, on one disk. If it drops the group, loses the disk or needs other kinds
// of piece, the value is thrown away with its cursors, so tasks that still have it change nothing that counts. Holder.mu guards it.
type group struct {
	id     record.GroupID
	config *config.Group
	// needs are the kinds of piece that its slots in the latest epoch call for. The cursors hold only for these.
	needs record.PieceKinds
	// sources are the other members that are not given up. It has none unless this server is a holder, and is not silent.
	sources []*source
	// sent has where each holder's cursor into this server's arrivals probably is: at the end of the last page that it was sent.
	sent map[config.ServerID]record.Position
	// finished is the last epoch that it has finished.
	finished config.Epoch
	// silent says that the config has yet to show a loss. The value is replaced once it does.
	silent, ended bool

	// unsaved says that the cursors differ from those on the disk.
	unsaved, saving bool
	savedAt         time.Duration
	mending         bool
	mendErr         error
	// unmended says that a damaged piece was on no other member, and that TakeUnmended has yet to tell of it.
	unmended bool

	coder coder

	reported       wire.GroupProgress
	reportedOldest time.Time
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
	// The config is read last, so it is no older than any under which a failed disk has answered.
	refused, present := h.Pieces.LostGroups(), h.Pieces.Shelves()
	cfg := h.Peers.Feed.Current()
	h.takeLosses(cfg, refused, present)
	for _, id := range refused {
		if !h.isMember(cfg, id) || !h.isSilent(cfg.Group(id)) {
			h.Pieces.Rehome(id)
			h.healIfBack(id, present)
		}
	}
	h.dropSurplus(cfg)
	if cfg == h.applied && !slices.ContainsFunc(h.groups, func(g *group) bool { return g.ended }) {
		return
	}
	var groups []*group
	for c := range cfg.Groups() {
		if !c.HasMember(h.Peers.Self) {
			continue
		}
		g, silent, needs := h.group(c.ID), h.isSilent(c), kindsFor(c, c.SlotsOf(h.Peers.Self))
		if g != nil && (g.silent != silent || g.needs != needs) {
			g.end()
		}
		if g == nil || g.ended {
			g = &group{id: c.ID, needs: needs, silent: silent, savedAt: h.Runtime.Elapsed(), sent: map[config.ServerID]record.Position{}}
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

// dropSurplus forgets the groups that this server has left, once shedSurplus has emptied them.
// The store hides a group at once, so the check and the drop are one step under mu.
func (h *Holder) dropSurplus(cfg *config.Config) {
	for _, g := range h.groups {
		if !g.ended && !h.isMember(cfg, g.id) {
			g.end()
		}
	}
	for _, id := range h.Pieces.Groups() {
		if reason := h.whySurplus(cfg, id); reason != "" {
			h.Log.Info("dropping a group", "group", id, "reason", reason, "config", cfg.Version)
			h.Pieces.DropGroup(id)
		}
	}
}

// whySurplus returns nothing for a group that must be kept.
func (h *Holder) whySurplus(cfg *config.Config, id record.GroupID) (reason string) {
	// A group that the config has never had is no part of this cluster's history, so nothing shows that it is surplus.
	if h.isMember(cfg, id) || id > cfg.LastGroup {
		return ""
	}
	if info, err := h.Pieces.Group(id); err != nil || info.Pieces > 0 {
		return ""
	}
	if cfg.GroupDeleted(id) {
		return "the group has been deleted, and all that this server had of it is dead"
	}
	return "this server has no slot, and all that it had is with the holders or dead"
}

// configure follows the members that the config names. A new epoch needs a new answer from each of them.
func (h *Holder) configure(g *group, c *config.Group) {
	before := g.config
	if before == c {
		return
	}
	assert.That(before == nil || before.Epoch <= c.Epoch && before.Complete <= c.Complete, "group %d has gone back to an older epoch", c.ID)
	g.config = c
	var stored cursors
	if before == nil && h.stock.Losses[g.id] == nil { // after a loss, stored cursors may have passed what is gone
		stored = h.storedCursors(g)
		g.coder.cursor = stored[coderEntry]
	}
	follows := func(member config.ServerID) bool {
		return !g.silent && c.HasHolder(h.Peers.Self) && member != h.Peers.Self && c.HasMember(member) && !slices.Contains(c.GivenUp, member)
	}
	g.keepSources(follows)
	for _, member := range c.Members() {
		if follows(member) && g.source(member) == nil {
			g.sources = append(g.sources, &source{group: g, member: member, cursor: stored[uint64(member)], wake: h.Runtime.NewSignal()})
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
	if g.ended || g.silent || g.finished == g.config.Epoch || !g.config.HasHolder(h.Peers.Self) {
		return
	}
	if slices.ContainsFunc(g.sources, func(s *source) bool { return s.read < s.needed }) {
		return
	}
	if info, err := h.Pieces.Group(g.id); err != nil || info.Lost > 0 {
		return
	}
	assert.That(g.finished < g.config.Epoch, "epoch %d is finished after epoch %d", g.config.Epoch, g.finished)
	g.finished = g.config.Epoch
	h.healIfAlone(g.config)
	h.Progressed()
}
