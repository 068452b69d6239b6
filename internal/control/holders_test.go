package control

import (
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// holder is a server's part in the groups. The cluster's mutex guards it.
type holder struct {
	called   wire.RollCall
	capacity int64
	shares   []int64        // of its capacity, for each disk; nil if it has one disk for pieces and another for records
	stalled  bool           // it finishes no epoch
	hoards   bool           // once it is in no group, it reports strays
	slow     bool           // it fetches nothing
	idleAt   config.Version // a config under which it has nothing to do, which keeps long tests quick
	groups   map[record.GroupID]wire.GroupProgress
	sent     map[record.GroupID]wire.GroupProgress // in the controller's present term
	term     uint64
}

func (c *cluster) holder(id config.ServerID) *holder {
	if c.holders[id] == nil {
		c.holders[id] = &holder{capacity: plenty, groups: map[record.GroupID]wire.GroupProgress{}, sent: map[record.GroupID]wire.GroupProgress{}}
	}
	return c.holders[id]
}

func (c *cluster) editHolder(id config.ServerID, edit func(*holder)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	edit(c.holder(id))
	c.holder(id).idleAt = 0
}

func (c *cluster) setCapacity(capacity int64, ids ...config.ServerID) {
	for _, id := range ids {
		c.editHolder(id, func(h *holder) { h.capacity = capacity })
	}
	time.Sleep(2 * reportEvery)
}

func (c *cluster) stall(stalled bool, ids ...config.ServerID) {
	for _, id := range ids {
		c.editHolder(id, func(h *holder) { h.stalled = stalled })
	}
}

func (h *holder) used() (bytes int64) {
	for _, g := range h.groups {
		bytes += g.Bytes
	}
	return bytes
}

// disks are all equally full.
func (h *holder) disks() (disks []wire.DiskState) {
	used := h.used()
	if h.shares == nil {
		return []wire.DiskState{{Dir: "/data", Capacity: h.capacity, Used: used, Room: h.capacity - used}}
	}
	for i, percent := range h.shares {
		size, taken := h.capacity*percent/100, used*percent/100
		disks = append(disks, wire.DiskState{Dir: fmt.Sprint("/data", i), Capacity: size, Used: taken, Room: size - taken})
	}
	return disks
}

// recordsDisk has what the pieces leave of the first disk, and the small part that they may not use.
func (h *holder) recordsDisk() wire.Usage {
	if h.shares == nil {
		return wire.Usage{Free: plenty}
	}
	first := h.disks()[0]
	return wire.Usage{Free: first.Room + first.Capacity/20, Reserved: first.Capacity / 32}
}

// share returns what some slots of a group hold, and the part of that which is in shards.
func (c *cluster) share(g *config.Group, slots config.Slots) (bytes, shards int64) {
	if g.IsWide() {
		shards = c.coded[g.ID] / int64(g.Code.K) * int64(slots.Count())
	}
	if slots.HasCopy() {
		bytes = c.stored[g.ID] - c.coded[g.ID]
	}
	return bytes + shards, shards
}

// addGroups does a server's repair, as far as rule B7 and its disk let it, and adds the news to its report.
func (c *cluster) addGroups(cfg *config.Config, id config.ServerID, report *wire.Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	h := c.holder(id)
	report.HasStrays = h.hoards && c.memberships(id) == 0
	if h.idleAt == cfg.Version && len(c.stored) == 0 {
		report.Disks = h.disks()
		return
	}
	h.idleAt = cfg.Version
	for g := range cfg.Groups() {
		if !g.IsComplete() {
			h.idleAt = 0
		}
		if !g.HasMember(id) {
			delete(h.groups, g.ID)
			delete(h.sent, g.ID)
			continue
		}
		p := h.groups[g.ID]
		p.Group = g.ID
		if g.HasHolder(id) {
			size, shards := c.share(g, g.SlotsOf(id))
			kept, _ := c.share(g, g.SlotsHeld(id))
			if size > p.Bytes && !h.stalled && !h.slow && h.used()+size-p.Bytes <= h.capacity {
				c.copied += size - p.Bytes
				p.Bytes = size
			}
			p.Bytes = min(p.Bytes, kept)
			p.Pieces, p.Missing, p.ShardBytes = p.Bytes/mib, max(size-p.Bytes, 0)/mib, min(shards, p.Bytes)
			p.OldestCopy, p.DueBytes = 0, 0
			if g.IsWide() && size > shards {
				p.OldestCopy, p.DueBytes = cfg.Settings.CodingAge(), size-shards
			}
			unheard := func(m config.ServerID) bool { return c.silent[m] && !slices.Contains(g.GivenUp, m) }
			if !h.stalled && p.Missing == 0 && p.Lost < g.Epoch && !slices.ContainsFunc(g.Members(), unheard) {
				p.Finished = g.Epoch
			}
		}
		h.groups[g.ID] = p
		if h.sent[g.ID] != p {
			h.sent[g.ID] = p
			report.Groups = append(report.Groups, p)
		}
	}
	report.Disks = h.disks()
}

// hearTerm has a server report everything again to a new controller.
func (c *cluster) hearTerm(id config.ServerID, reply *wire.Reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if h := c.holder(id); reply.Report != nil && reply.Report.Term != h.term {
		h.term, h.idleAt = reply.Report.Term, 0
		clear(h.sent)
	}
	if reply.Report != nil {
		c.holder(id).called = wire.RollCall{Term: reply.Report.Term, Number: reply.Report.RollCall}
	}
}

// answerRollCall plays a server that compares itself with its peers in no time.
func (c *cluster) answerRollCall(id config.ServerID, standing *wire.Standing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	standing.Heard, standing.Compared = c.holder(id).called, c.holder(id).called
}

// quiesce gives the controller and the holders time to act.
func quiesce() { time.Sleep(5 * time.Second) }

// store adds that many bytes to every open group, as writers do.
func (c *cluster) store(bytes int64) {
	quiesce()
	c.mu.Lock()
	for g := range c.config().Groups() {
		if !g.Closed {
			c.stored[g.ID] += bytes
		}
	}
	c.mu.Unlock()
	quiesce()
	c.takeCopied()
}

// takeCopied returns how many bytes the holders have fetched since it was last called.
func (c *cluster) takeCopied() (bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	bytes, c.copied = c.copied, 0
	return bytes
}

func (c *cluster) usedOn(id config.ServerID) (bytes int64) {
	c.editHolder(id, func(h *holder) { bytes = h.used() })
	return bytes
}

// groups returns those that pass the test.
func (c *cluster) groups(test func(*config.Group) bool) []*config.Group {
	return slices.DeleteFunc(slices.Collect(c.config().Groups()), func(g *config.Group) bool { return !test(g) })
}

func (c *cluster) openOn(id config.ServerID) int {
	return len(c.groups(func(g *config.Group) bool { return !g.Closed && g.HasHolder(id) }))
}

func (c *cluster) memberships(id config.ServerID) int {
	return len(c.groups(func(g *config.Group) bool { return g.HasMember(id) }))
}

func (c *cluster) incomplete() int {
	return len(c.groups(func(g *config.Group) bool { return !g.IsComplete() }))
}

func spansZones(g *config.Group) bool {
	return g.Holders[0]%3 != g.Holders[1]%3 && g.Holders[1]%3 != g.Holders[2]%3 && g.Holders[0]%3 != g.Holders[2]%3
}
