package holder

import (
	"errors"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

const (
	compareTimeout = 2 * time.Second
	firstRetry     = 50 * time.Millisecond
	lastRetry      = time.Second
	// writerLead is how long a writer has to deliver its third copy before the holder fetches one from another member.
	writerLead = 500 * time.Millisecond
)

// source is another member of a group, whose arrivals this holder follows. Holder.mu guards it.
type source struct {
	group  *group
	member config.ServerID
	cursor record.Position
	// ripe is a position whose pieces arrived more than writerLead ago. Only the task that follows the member uses it.
	ripe record.Position

	// These count reasons to read the member to its end. read is the last that came before such a read began.
	// needed is the last that the epoch cannot finish without.
	//
	//	needed <= asked, and read <= asked
	asked, needed, read uint64

	// held is how many pieces the member had at its last answer, and 0 while it does not answer.
	held    int64
	missing int64
	err     error // of the last attempt

	running, ended bool
	wake           env.Signal // ends the pause after a failure
}

// ask has the member read to its end once more. The caller holds mu.
func (h *Holder) ask(s *source) {
	s.asked++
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
	epoch  config.Epoch
	after  record.Position
	asked  uint64
	// finished says that the holder had finished the epoch, so what it lacks is probably still on its way from a writer.
	finished bool
}

// follow runs while the member has not been read as far as was asked. After any failure it compares again from the cursor.
func (h *Holder) follow(s *source) {
	retry := firstRetry
	for c, ok := h.nextComparison(s); ok; c, ok = h.nextComparison(s) {
		page, err := h.askArrivals(c)
		if err == nil {
			err = h.makePieces(c, page)
		}
		h.endComparison(c, page, err)
		if err == nil {
			retry = firstRetry
			continue
		}
		s.wake.Wait(env.Jitter(h.Runtime, retry))
		retry = min(2*retry, lastRetry)
	}
}

func (h *Holder) nextComparison(s *source) (_ comparison, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s.running = !s.ended && s.read < s.asked && !h.Tasks.Stopped()
	epoch := s.group.config.Epoch
	return comparison{source: s, epoch: epoch, after: s.cursor, asked: s.asked, finished: s.group.finished == epoch}, s.running
}

// askArrivals returns nil unless the member has answered under the comparison's epoch.
func (h *Holder) askArrivals(c comparison) (*wire.Arrivals, error) {
	question := &wire.Compare{Group: c.source.group.id, Epoch: c.epoch, After: c.after}
	reply, err := h.Peers.Call(c.source.member, wire.Request{Compare: question}, compareTimeout)
	if err != nil {
		return nil, err
	}
	if reply.Arrivals == nil {
		return nil, errors.New("a comparison was answered with no page")
	}
	return reply.Arrivals, nil
}

// makePieces returns nil once every piece of the page is synced here, or is dead, or is no longer at the member.
func (h *Holder) makePieces(c comparison, page *wire.Arrivals) error {
	lacking, err := h.lacking(page.Blobs)
	ripe := page.Next.Epoch == c.source.ripe.Epoch && page.Next.Seq <= c.source.ripe.Seq
	if err == nil && len(lacking) > 0 && c.finished && !ripe {
		h.Tasks.Sleep(writerLead)
		c.source.ripe = page.Head
		lacking, err = h.lacking(lacking)
	}
	if err != nil {
		return err
	}
	h.mu.Lock()
	c.source.held, c.source.missing = page.Pieces, int64(len(lacking))
	h.mu.Unlock()
	return h.fetchAll(c, lacking)
}

// lacking returns the blobs that this server neither has nor knows to be dead.
func (h *Holder) lacking(ids []record.BlobID) (lacking []record.BlobID, _ error) {
	for _, id := range pace.Paced(h.Peers.Pacer, pace.Chore, ids) {
		lacks, err := h.lacks(id)
		if err != nil {
			return nil, err
		}
		if lacks {
			lacking = append(lacking, id)
		}
	}
	return lacking, nil
}

func (h *Holder) lacks(id record.BlobID) (bool, error) {
	held, err := h.Pieces.Has(id)
	return !held && !h.wasDropped(id), err
}

func (h *Holder) endComparison(c comparison, page *wire.Arrivals, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := c.source
	s.err = err
	if page == nil {
		s.held = 0
	}
	if err != nil {
		return
	}
	s.group.unsaved = s.group.unsaved || s.cursor != page.Next
	s.cursor, s.missing = page.Next, 0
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
