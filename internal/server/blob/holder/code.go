package holder

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/env"
)

// This file decides when old copies become shards, and stripes.go makes them.
// One of the three holders of copies is a group's coder.
// It goes through its copies in their order of arrival, and sends the shards of each that is older than code-after.
// A holder's answer shows that it has synced the very shard that the coder has decoded. Once all have, the three copies go.
//
// The other two go through their copies in the same way, and wait at each until it has gone. If it stays, they ask the
// coder. They do the whole job themselves only if the coder will not: its Coded message was lost, or it has no copy, or
// it has gone past the blob. So a coder that is merely slow never has its work done twice.
//
// A coder may also answer and get nowhere, as when it alone cannot reach a holder. Whatever the cause, the next of the
// three takes over once it has waited for codersPatience without hearing of any coded blob, and the last after twice
// that. Each stands back as soon as it hears of one.

const (
	// codersLead is how long after the coder should have come to a copy its other holders ask the coder about it.
	codersLead = 10 * time.Second
	// codersPatience is several times what a batch takes on the slowest disks that work.
	codersPatience = time.Minute
	// codersPause follows a failure.
	codersPause = 4 * time.Second
	// firstCodingPage is small, since a coder that keeps up finds few copies that are old enough.
	firstCodingPage = 16
	// codedAtOnce is how many batches of one group wait for a turn at a time.
	codedAtOnce = 4
	// gatherShare is the part of code-after for which copies gather between two passes, up to longestGather.
	// A batch costs every holder a message and a sync, however few shards it has.
	gatherShare   = 8
	longestGather = codersPatience / 2
)

var errCodersTurn = errors.New("the group's coder has yet to come to the copy")

// coder is how far this server has come with a group's copies. Holder.mu guards it.
type coder struct {
	// cursor is a position among its own arrivals. The copies before it have gone, are too small, or
	// could not be read.
	cursor record.Position
	// passed is set while some of those could not be read.
	passed *passedCopies
	// oldest is when the copy at the cursor was stored, or zero if there is none.
	oldest time.Time
	// head and pieces are what the group had when the last pass began.
	head   record.Position
	pieces int64
	intake intake
	// takeOverAt is when it stops leaving due copies to the group's coder, or zero if it is not waiting for any.
	takeOverAt time.Duration

	running bool
	// It rests until restUntil, unless code-after is no longer restedFor.
	restUntil, restedFor time.Duration
}

// passedCopies are those that a coder has failed to read. It goes back once fewer of the group's pieces are unreadable.
type passedCopies struct {
	from       record.Position // none of them is before it
	unreadable int64           // the most that the group has had since
}

// saved returns where the next boot is to begin.
func (k *coder) saved() record.Position {
	if k.passed != nil {
		return k.passed.from
	}
	return k.cursor
}

// passOver keeps a copy that cannot be read from holding up the later ones. It comes before the cursor moves.
func (h *Holder) passOver(id record.GroupID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if g := h.group(id); g != nil && g.coder.passed == nil {
		g.coder.passed = &passedCopies{from: g.coder.cursor, unreadable: 1}
	}
}

// goBack takes how many of the group's pieces are unreadable now. No pass may be running.
func (k *coder) goBack(unreadable int64) {
	switch {
	case k.passed == nil:
	case unreadable < k.passed.unreadable:
		k.cursor, k.head, k.passed = k.passed.from, record.Position{}, nil
	default:
		k.passed.unreadable = unreadable
	}
}

// startCoding begins a pass if the group has changed, or a copy has become old enough. The caller holds mu.
func (h *Holder) startCoding(g *group, info *pieces.GroupInfo) {
	k := &g.coder
	rests := h.Runtime.Elapsed() < k.restUntil && k.restedFor == h.Peers.Feed.Current().Settings.CodingAge()
	if k.restUntil-h.Runtime.Elapsed() > codersPause && h.isShort(g.config) {
		rests = false
	}
	if !g.config.IsWide() || !g.needs.Has(record.Copy) || g.silent || k.running || rests {
		return
	}
	k.goBack(h.unreadable[g.id])
	due := !k.oldest.IsZero() && h.isDue(g.config, h.age(k.oldest))
	if k.head != info.Head || k.pieces != info.Pieces || due && h.mayCode(g.config) {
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
	codeAfter := h.Peers.Feed.Current().Settings.CodingAge()
	rest := gatherFor(codeAfter)
	h.mu.Lock()
	defer h.mu.Unlock()
	if err != nil {
		h.Log.Debug("coding is put off", "group", g.id, "error", err)
		g.coder.head, rest = record.Position{}, codersPause
	} else if h.isShort(g.config) {
		return
	}
	g.coder.restUntil, g.coder.restedFor = h.Runtime.Elapsed()+env.Jitter(h.Runtime, rest), codeAfter
}

func gatherFor(codeAfter time.Duration) time.Duration {
	return min(codeAfter/gatherShare, longestGather)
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
	if ready < len(page.IDs) {
		g.coder.head = record.Position{} // the next pass moves the cursor
		return 0, nil
	}
	g.unsaved = g.unsaved || cursor != page.Next
	g.coder.cursor = page.Next
	if !page.More {
		info, _ := h.Pieces.Group(g.id) // a failed disk holds nothing
		g.coder.oldest, g.coder.intake.kept = time.Time{}, info.Bytes-info.Shards.Bytes
		return 0, nil
	}
	return min(2*limit, h.Page), nil
}

// readyJobs returns the copies to be coded among the first of some arrivals, and how many arrivals come before a copy
// that has to wait.
func (h *Holder) readyJobs(g *group, c *config.Group, ids []record.BlobID) (jobs []job, ready int, _ error) {
	copies := slices.DeleteFunc(slices.Clone(ids), record.BlobID.IsShard)
	found, err := h.depot.lookUp(g.id, copies)
	codec, settings := h.codecs.For(c.Code), h.Peers.Feed.Current().Settings
	for i, held := range found {
		if held.Held() && codec.Gains(held.Size) && !settings.KeepsCopies(int64(held.Size)) {
			jobs = append(jobs, job{copies[i], held.Stored, held.Size, codec.PieceSize(held.Size)})
		}
	}
	if len(jobs) == 0 {
		return nil, len(ids), err
	}
	h.locked(func() { g.coder.oldest = jobs[0].stored })
	mine, err := h.countMine(g, c, jobs)
	if mine == len(jobs) {
		return jobs, len(ids), nil
	}
	return jobs[:mine], slices.Index(ids, jobs[mine].blob), err
}

// countMine returns how many of the first of some copies this server should code now.
func (h *Holder) countMine(g *group, c *config.Group, jobs []job) (mine int, _ error) {
	coder, lead := c.Holders[coderSlot(c)], codersLead+gatherFor(h.Peers.Feed.Current().Settings.CodingAge())
	if coder == h.Peers.Self {
		lead = 0
	}
	var due []record.BlobID
	for len(due) < len(jobs) && h.isDue(c, h.age(jobs[len(due)].stored)-lead) {
		due = append(due, jobs[len(due)].blob)
	}
	if !h.mayCode(c) {
		h.standBack(g.id) // the coder probably cannot code either
		return 0, nil
	}
	if len(due) == 0 || coder == h.Peers.Self {
		return len(due), nil
	}
	reply, err := h.courier.show(c, coder, due)
	if err != nil {
		return 0, err
	}
	for mine < len(due) && isLeftToOthers(reply, mine) {
		mine++
	}
	switch {
	case mine > 0:
		return mine, nil
	case h.hasWaitedOut(g, c):
		return len(due), nil
	}
	return 0, errCodersTurn
}

// hasWaitedOut notes that this server waits for a group's coder, and reports whether its patience has ended.
func (h *Holder) hasWaitedOut(g *group, c *config.Group) bool {
	place := (slices.Index(c.Holders, h.Peers.Self) + config.Copies - coderSlot(c)) % config.Copies
	now := h.Runtime.Elapsed()
	h.mu.Lock()
	defer h.mu.Unlock()
	g.coder.takeOverAt = cmp.Or(g.coder.takeOverAt, now+time.Duration(place)*codersPatience)
	return now >= g.coder.takeOverAt
}

// standBack gives a group's coder this server's whole patience again.
func (h *Holder) standBack(id record.GroupID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if g := h.group(id); g != nil {
		g.coder.takeOverAt = 0
	}
}

func coderSlot(c *config.Group) int { return int(c.ID % config.Copies) }

// isLeftToOthers reports whether a coder's answer to a Show says that it will not code one of the blobs.
func isLeftToOthers(coders *wire.Reply, blob int) bool {
	return coders.CaughtUp || !coders.Shown[blob].Has(record.Copy)
}

// hasCaughtUp reports whether this server has gone past all of a group's copies that have been due for some seconds.
func (h *Holder) hasCaughtUp(id record.GroupID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	g := h.group(id)
	return g != nil && (g.coder.oldest.IsZero() || !h.isDue(g.config, h.age(g.coder.oldest)-codersLead/2))
}
