package holder

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/env"
)

// This file decides when old copies become shards, and stripes.go makes them.
// One of the three holders of copies is a group's coder.
// It goes through its copies in their order of arrival, and sends the shards of each that is older than code-after.
// A holder's answer shows that it has synced the very shard that the coder has decoded. Once all have, the three copies go.
//
// The other two go through their copies in the same way, and wait at each until it has gone. If it stays, the coder's Coded message
// was lost, or the copy came late, or the coder has none. They then do the whole job themselves.

const (
	// codersLead is how long the other holders of a copy leave it to the coder, once they have its shard or it is next in line.
	codersLead = 10 * time.Second
	// codersPause follows a failure.
	codersPause = 4 * time.Second
	// firstCodingPage is small, since a coder that keeps up finds few copies that are old enough.
	firstCodingPage = 16
	// codedAtOnce is how many batches of one group wait for a turn at a time.
	codedAtOnce = 4
	// gatherShare is the part of code-after for which a coder that has caught up lets copies gather, up to codersPause.
	gatherShare = 8
)

// coder is how far this server has come with a group's copies. Holder.mu guards it.
type coder struct {
	// cursor is a position among its own arrivals. The copies before it have gone, or are too small to gain.
	cursor record.Position
	// oldest is when the copy at the cursor was stored, or zero if there is none.
	oldest time.Time
	// next is the last copy that was first in line and ready to be coded, and nextSince since when.
	next      record.BlobID
	nextSince time.Duration
	// head and pieces are what the group had when the last pass began.
	head   record.Position
	pieces int64
	intake intake

	// worked says that this pass has coded something.
	running, worked bool
	restUntil       time.Duration
}

// startCoding begins a pass if the group has changed, or a copy has become old enough. The caller holds mu.
func (h *Holder) startCoding(g *group, info *pieces.GroupInfo) {
	k := &g.coder
	if !g.config.IsWide() || !g.needs.Has(record.Copy) || g.silent || k.running || h.Runtime.Elapsed() < k.restUntil {
		return
	}
	if k.head != info.Head || k.pieces != info.Pieces || !k.oldest.IsZero() && h.isDue(g.config, k.oldest) && h.mayCode(g.config) {
		k.head, k.pieces = info.Head, info.Pieces
		h.runAlone(&k.running, func() { h.codeGroup(g) })
	}
}

// age is never negative, so a clock that has been put back a long way holds nothing up. Coding early is safe.
func (h *Holder) age(stored time.Time) time.Duration { return h.Runtime.Now().Sub(stored).Abs() }

// mayCode reports whether coding is likely to get to its end. Safety does not depend on it.
func (h *Holder) mayCode(c *config.Group) bool {
	cfg := h.Peers.Feed.Current()
	return cfg.Codes(c) && h.isSteady(c) && !slices.ContainsFunc(c.Holders, func(id config.ServerID) bool {
		return !h.takesShards(id) || slices.Contains(cfg.Excused(), id)
	})
}

// codeGroup waits for a random part of a tick, or all the server's groups would send their shards in one burst.
func (h *Holder) codeGroup(g *group) {
	h.Tasks.Sleep(time.Duration(h.Runtime.Uint64() % uint64(tick)))
	var err error
	for limit := min(firstCodingPage, h.Page); limit > 0 && err == nil && !h.Tasks.Stopped(); {
		limit, err = h.codePage(g, limit)
	}
	rest := min(h.Peers.Feed.Current().Settings.CodingAge()/gatherShare, codersPause)
	h.mu.Lock()
	defer h.mu.Unlock()
	if err != nil {
		h.Log.Debug("coding is put off", "group", g.id, "error", err)
		g.coder.head, rest = record.Position{}, codersPause
	} else if !g.coder.worked || h.isShort(g.config) {
		return
	}
	g.coder.worked, g.coder.restUntil = false, h.Runtime.Elapsed()+env.Jitter(h.Runtime, rest)
}

// codePage codes the copies among the next arrivals, up to the first that has to wait. It returns how many arrivals
// to take next, or 0.
func (h *Holder) codePage(g *group, limit int) (next int, _ error) {
	h.mu.Lock()
	c, cursor, ended := g.config, g.coder.cursor, g.ended
	h.mu.Unlock()
	if ended {
		return 0, nil
	}
	page, err := h.arrivalsSince(g.id, cursor, limit)
	if err != nil {
		return 0, err
	}
	jobs, ready, err := h.readyJobs(g, c, page.IDs)
	switch {
	case err != nil:
		return 0, err
	case ready == len(page.IDs) && len(jobs) > 0 && page.More && limit < h.Page:
		return min(4*limit, h.Page), nil // a longer page makes fuller batches
	case ready < len(page.IDs) && len(jobs) == 0:
		return ready, nil // a shorter page brings the cursor up to the copy that waits
	}
	if err := h.codeAll(c, jobs); err != nil {
		return 0, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	g.coder.worked = g.coder.worked || len(jobs) > 0
	if ready < len(page.IDs) {
		g.coder.head = record.Position{} // the next pass moves the cursor
		return 0, nil
	}
	g.unsaved = g.unsaved || cursor != page.Next
	g.coder.cursor = page.Next
	if !page.More {
		g.coder.oldest = time.Time{}
		return 0, nil
	}
	return min(2*limit, h.Page), nil
}

// readyJobs returns the copies to be coded among the first of some arrivals, and how many arrivals come before a copy
// that has to wait.
func (h *Holder) readyJobs(g *group, c *config.Group, ids []record.BlobID) (jobs []job, ready int, _ error) {
	copies := slices.DeleteFunc(slices.Clone(ids), record.BlobID.IsShard)
	found, err := h.depot.lookUp(g.id, copies)
	codec, may := h.codecs.For(c.Code), h.mayCode(c)
	for i, held := range found {
		if !held.Held() || !codec.Gains(held.Size) {
			continue
		}
		id, due := copies[i], may && h.isDue(c, held.Stored)
		overlooked := len(jobs) == 0 && h.noteFirstInLine(g, id, held.Stored, due) >= codersLead
		if !due || !overlooked && !h.isMineToCode(c, id) {
			return jobs, slices.Index(ids, id), nil
		}
		jobs = append(jobs, job{id, held.Size, codec.PieceSize(held.Size)})
	}
	return jobs, len(ids), err
}

// noteFirstInLine returns how long the copy at the cursor has been ready to be coded.
func (h *Holder) noteFirstInLine(g *group, blob record.BlobID, stored time.Time, ready bool) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	k, now := &g.coder, h.Runtime.Elapsed()
	k.oldest = stored
	if !ready {
		blob = record.BlobID{}
	}
	if k.next != blob {
		k.next, k.nextSince = blob, now
	}
	return now - k.nextSince
}

// isMineToCode reports whether this server is the group's coder, or has had a shard beside its copy for a while.
func (h *Holder) isMineToCode(c *config.Group, blob record.BlobID) bool {
	slot := slices.Index(c.Holders, h.Peers.Self)
	if slot == int(c.ID%config.Copies) {
		return true
	}
	found, err := h.depot.lookUp(c.ID, []record.BlobID{blob.Shard(slot)})
	return err == nil && found[0].Held() && h.age(found[0].Stored) >= codersLead
}
