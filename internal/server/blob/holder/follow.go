package holder

import (
	"errors"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/env"
)

const (
	compareTimeout = 2 * time.Second
	firstRetry     = 50 * time.Millisecond
	lastRetry      = time.Second
	// lastRetryIfFull is longer, since each attempt asks all the members.
	lastRetryIfFull = 4 * time.Second
	// writerLead is how long a writer has to deliver its third copy, or a coder its shard, before the holder gets one elsewhere.
	writerLead = 500 * time.Millisecond
	// maxUnsupplied bounds source.unsupplied.
	maxUnsupplied = maxPage
)

// source is another member of a group, whose arrivals this holder follows. Holder.mu guards it.
type source struct {
	group  *group
	member config.ServerID
	cursor record.Position
	// unsupplied are the pieces between cursor and ahead that the members have shown, and failed to supply. While there
	// are any, comparisons go on from ahead and ask for them again. The cursor stays, and the member does not count as read.
	unsupplied []record.BlobID
	ahead      record.Position
	// overflowed says that there have been more of them. Once the list is empty, comparisons begin at the cursor again.
	overflowed bool
	// ripe is a position whose pieces arrived more than writerLead ago. Only the task that follows the member uses it.
	ripe record.Position

	// news are the pages that the member has sent unasked, and that have yet to be taken up. They only move the cursor.
	// They may be older than a reason to read the member to its end, so they never count as such a read.
	news []*heardPage

	// These count reasons to read the member to its end. read is the last that came before such a read began.
	// needed is the last that the epoch cannot finish without.
	//
	//	needed <= asked, and read <= asked
	asked, needed, read uint64

	// held is how many copies the member had at its last answer, and shards how many of one number. They are 0 while it does not answer.
	held, shards int64
	missing      int64
	err          error // of the last attempt

	running, ended bool
	wake           env.Signal // ends the pause after a failure
}

// ask has the member read to its end once more. The caller holds mu.
func (h *Holder) ask(s *source) {
	s.asked++
	h.startFollowing(s)
}

func (h *Holder) startFollowing(s *source) {
	if !s.running {
		s.running = true
		h.Tasks.Go(func() { h.follow(s) })
	}
}

// need is ask, for a read without which the epoch cannot finish.
func (h *Holder) need(s *source) {
	h.ask(s)
	s.needed = s.asked
	s.wake.Notify()
}

// comparison is one page of a member's arrivals, and the fetches that it calls for.
type comparison struct {
	source *source
	config *config.Group // the answers count under its epoch
	after  record.Position
	asked  uint64
	// heard, if set, is the page, and the member need not be asked.
	heard *heardPage
	// finished says that the holder had finished the epoch, so what it lacks is probably still on its way from a writer.
	finished bool
	// more says that another page follows.
	more bool
	// retried are the pieces that earlier pages have left unsupplied, and unsupplied those that this one leaves.
	retried, unsupplied []record.BlobID
	// overflowed says that it leaves more than those.
	overflowed bool
}

// follow runs while there is news, or the member has not been read as far as was asked.
// After any failure it compares again from the cursor.
func (h *Holder) follow(s *source) {
	retry := firstRetry
	for c, ok := h.nextComparison(s); ok; c, ok = h.nextComparison(s) {
		page, err := h.askArrivals(c)
		if err == nil {
			err = h.makePieces(&c, page)
		}
		h.endComparison(c, page, err)
		if err == nil {
			retry = firstRetry
			continue
		}
		s.wake.Wait(env.Jitter(h.Runtime, retry))
		if errors.Is(err, pieces.ErrFull) {
			retry = min(2*retry, lastRetryIfFull)
		} else {
			retry = min(2*retry, lastRetry)
		}
	}
}

func (h *Holder) nextComparison(s *source) (_ comparison, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	heard := s.takeNews()
	s.running = !s.ended && (heard != nil || s.read < s.asked) && !h.Tasks.Stopped()
	assert.That(s.needed <= s.asked && s.read <= s.asked, "%d reads were asked for, %d are needed and %d done", s.asked, s.needed, s.read)
	g := s.group
	c := comparison{source: s, config: g.config, after: s.cursor, asked: s.asked, heard: heard, finished: g.finished == g.config.Epoch}
	if len(s.unsupplied) > 0 {
		assert.True(heard == nil, "news moves no cursor past pieces that are unsupplied")
		c.after, c.retried = s.ahead, s.unsupplied
	}
	return c, s.running
}

// takeNews returns the next page that moves the cursor on, unless the member has to be asked.
func (s *source) takeNews() *heardPage {
	for s.read == s.asked && len(s.news) > 0 {
		page := s.news[0]
		s.news = slices.Delete(s.news, 0, 1)
		switch {
		case !page.continues(s.cursor):
			s.asked++
		case page.After == s.cursor || page.Next.Seq > s.cursor.Seq:
			return page
		}
	}
	s.news = nil // the answer will have all that they have
	return nil
}

// askArrivals returns nil unless the member has sent the page, or has answered under the comparison's epoch.
func (h *Holder) askArrivals(c comparison) (*wire.Arrivals, error) {
	if c.heard != nil {
		return &wire.Arrivals{Blobs: c.heard.Blobs, Next: c.heard.Next}, nil
	}
	question := &wire.Compare{Group: c.source.group.id, Epoch: c.config.Epoch, After: c.after}
	reply, err := h.Peers.Call(c.source.member, wire.Request{Compare: question}, compareTimeout)
	if err != nil {
		return nil, err
	}
	if reply.Arrivals == nil {
		return nil, errors.New("a comparison was answered with no page")
	}
	return reply.Arrivals, nil
}

// makePieces returns nil once the cursor may pass the page, but for c.unsupplied.
func (h *Holder) makePieces(c *comparison, page *wire.Arrivals) error {
	g := c.source.group
	c.more = page.More
	if !c.finished {
		// Every member lists the same blobs. If their tasks all looked them up at once, a rebuild would spend most of its time so.
		defer h.catchingUp.lock(h.Runtime, g)()
	}
	lacking, err := h.depot.lacking(g.id, append(h.mayNeed(g, page.Blobs), c.retried...))
	if err == nil && len(lacking) > 0 && c.finished && h.awaitWriters(c, page, lacking) {
		lacking, err = h.depot.lacking(g.id, lacking)
	}
	if err != nil {
		return err
	}
	h.locked(func() {
		c.source.held, c.source.shards, c.source.missing = page.Pieces, page.Shards, int64(len(lacking))
	})
	if len(lacking) == 0 {
		return nil
	}
	return h.restoreListed(c, lacking)
}

// awaitWriters gives the writers of some pieces of a page their lead, and reports whether that took any time.
func (h *Holder) awaitWriters(c *comparison, page *wire.Arrivals, ids []record.BlobID) (waited bool) {
	s, wait := c.source, writerLead
	switch {
	case c.heard != nil:
		wait = c.heard.ripeAt(ids) - h.Runtime.Elapsed()
	case page.Next.Run == s.ripe.Run && page.Next.Seq <= s.ripe.Seq:
		wait = 0
	default:
		s.ripe = page.Head
	}
	return wait > 0 && h.Tasks.Sleep(wait)
}

// restoreListed repairs pieces that a member's arrivals may call for. It returns nil once the cursor may pass them,
// but for c.unsupplied. The last page leaves none unsupplied: it holds up no other, so it fails and is tried again.
func (h *Holder) restoreListed(c *comparison, ids []record.BlobID) error {
	o, err := h.repair.restore(c.config, ids)
	if errors.Is(err, errAbsent) && c.more {
		c.unsupplied, c.overflowed = o.unmade[:min(len(o.unmade), maxUnsupplied)], len(o.unmade) > maxUnsupplied
	} else if err != nil {
		return err
	}
	if len(o.left[gone])+len(o.left[nowhere]) > 0 {
		h.locked(func() { h.needAllAgain(c.source.group) })
	}
	switch {
	case len(o.left[open]) == 0:
		return nil
	case !slices.Contains(o.heard, c.source.member) && slices.ContainsFunc(o.left[open], isCopy):
		return o.unheard // the member may well have the copy, and must not count as read
	case (o.slots &^ c.config.SlotsOf(h.Peers.Self)).Count() < c.config.Code.K:
		return o.unheard // no blob can be rebuilt until more members are back
	}
	// The member that is away may have what these need. They must not hold up later pieces, so mend takes them over.
	return h.Pieces.Owe(c.config.ID, o.left[open]).Wait()
}

// mayNeed returns the pieces that some pieces at a member may call for here: a copy for a copy, and its shards for any shard.
// It leaves out shards that have just been stored.
func (h *Holder) mayNeed(g *group, shown []record.BlobID) (ids []record.BlobID) {
	for _, id := range shown {
		if id.IsShard() {
			ids = piecesOf(ids, id.Blob(), g.needs.Shards())
		} else if g.needs.Has(record.Copy) {
			ids = append(ids, id)
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(ids, func(id record.BlobID) bool { return h.newShards.has(storedShard{g, id}) })
}

func (h *Holder) endComparison(c comparison, page *wire.Arrivals, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := c.source
	s.err = err
	if page == nil {
		s.held, s.shards = 0, 0
	}
	if err != nil {
		if c.heard != nil {
			s.asked++
		}
		return
	}
	s.unsupplied, s.ahead, s.missing = c.unsupplied, page.Next, int64(len(c.unsupplied))
	s.overflowed = s.overflowed || c.overflowed
	if len(c.unsupplied) > 0 {
		assert.That(page.More, "the last page has left %d pieces unsupplied", len(c.unsupplied))
		return
	}
	if s.overflowed {
		s.overflowed = false
		return
	}
	s.group.unsaved = s.group.unsaved || s.cursor != page.Next
	s.cursor = page.Next
	if !page.More {
		s.read = c.asked
		h.checkFinished(s.group)
	}
}

// needAllAgain follows an answer that a piece is not at a member. Pieces move between answers, so it may have reached
// another member since that one was read. The caller holds mu.
func (h *Holder) needAllAgain(g *group) {
	for _, s := range g.sources {
		h.need(s)
	}
}
