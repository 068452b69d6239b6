package reclaim

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/env"
)

const (
	// sweepPage is how many pieces are tested together. Each costs a read of the disk, for its key.
	sweepPage = 1024
	// sweepsPerRenewal is how often in a renewal period the sweep looks whether floors have risen.
	sweepsPerRenewal = 64
	// firstSweepGap is the least time that the first pass takes for each piece. It does not draw on repair's allowance:
	// its work grows with the writes, so it could only put it off.
	firstSweepGap = 200 * time.Microsecond
	// hurriedSweepGap replaces it once the pass has used half of its share of erase-within.
	hurriedSweepGap = 40 * time.Microsecond
	// The slow pass takes slowSweepGap for each piece, or less if it would not get round in slowSweepRound.
	// That leaves some slack within a week.
	slowSweepGap, slowSweepRound = 10 * time.Millisecond, 5 * 24 * time.Hour
	// laggingShare is the part of the routes whose floors the sweep does not wait for: one in so many.
	laggingShare = 10
)

// sweeper is rule B5. It tests this server's pieces, and leaves notes on those that are not live for the releaser.
// Both of its passes go through each group in order of arrival, as far as the eras have closed.
//
// The first pass tests each piece once. It finds what failed writes left, and dead blobs that repair has brought back.
// It starts again on a disk that may have missed some drops. The slow pass goes round, and finds those whose notes were lost.
type sweeper struct {
	*Reclaimer
	cursors, stored map[record.GroupID]owner.SweepCursor
	// waitsFor has the era of the piece at which each group's first pass has stopped.
	waitsFor map[record.GroupID]record.Era
	// below is the first era whose pieces are too young to be tested, as of belowAt and the config belowBy.
	below        record.Era
	belowAt      time.Duration
	belowBy      config.Version
	nextSlowPage time.Duration
	// pieces counts those of all groups, as of the last review.
	pieces int64
}

// firstGap is the time for each piece of a group that the first pass has been behind in for so long.
func firstGap(behind time.Duration, s config.Settings) time.Duration {
	if behind > s.LoopDeadline()/2 {
		return hurriedSweepGap
	}
	return firstSweepGap
}

// slowGap is the time for each of so many pieces.
func slowGap(pieces int64) time.Duration {
	return min(slowSweepGap, slowSweepRound/time.Duration(max(pieces, 1)))
}

// pass takes the groups in turn, a page at a time, until the first pass has caught up in all.
func (s *sweeper) pass() (err error) {
	if s.cursors == nil {
		if s.stored, err = s.Owner.SweepCursors(); err != nil {
			return err
		}
		s.cursors, s.waitsFor = maps.Clone(s.stored), map[record.GroupID]record.Era{}
	}
	for more := true; more && !s.Tasks.Stopped(); {
		cfg := s.Feed.Current()
		held := s.review(cfg)
		more = false
		for _, id := range held {
			if s.cursors[id].Behind != 0 && !s.Tasks.Stopped() {
				more = s.firstPage(id) || more
				s.slowPages(held) // a page of every group takes far longer than it can make up for
			}
		}
		s.slowPages(held)
		if err := s.Owner.ReplaceSweepCursors(s.stored, s.cursors); err != nil {
			return err
		}
		s.stored = maps.Clone(s.cursors)
	}
	return nil
}

// slowPages does the slow pass's pages that are due.
func (s *sweeper) slowPages(held []record.GroupID) {
	for len(held) > 0 && s.Runtime.Elapsed() >= s.nextSlowPage && !s.Tasks.Stopped() {
		id := slices.MinFunc(held, func(a, b record.GroupID) int { return cmp.Compare(s.cursors[a].SlowEnded, s.cursors[b].SlowEnded) })
		if s.Owner.NoteClock()-s.cursors[id].SlowEnded < s.Feed.Current().Settings.RenewalPeriod() {
			return
		}
		s.slowPage(id)
	}
}

// review brings the cursors into line with the disks, and returns the groups that those hold.
func (s *sweeper) review(cfg *config.Config) (held []record.GroupID) {
	if now := s.Runtime.Elapsed(); s.below == 0 && cfg.Version != s.belowBy || now-s.belowAt >= cfg.Settings.RenewalPeriod()/sweepsPerRenewal {
		s.below, s.belowAt, s.belowBy = closedEverywhere(cfg), now, cfg.Version
		maps.DeleteFunc(s.waitsFor, func(_ record.GroupID, era record.Era) bool { return era < s.below })
	}
	now, lost := max(s.Owner.NoteClock(), 1), cfg.Server(s.Self).Lost
	oldest, rounded, cursors := now, now, map[record.GroupID]owner.SweepCursor{}
	s.pieces = 0
	for _, id := range s.Pieces.Groups() {
		info, err := s.Pieces.Group(id)
		if err != nil {
			continue
		}
		c, known := s.cursors[id]
		if !known || s.wentBack(id, c, info, lost) {
			c = owner.SweepCursor{SlowEnded: now}
			delete(s.waitsFor, id)
		}
		c.Head, c.Pieces, c.Lost = info.Head, info.Pieces, lost
		if c.Behind == 0 && c.First.Seq != c.Head.Seq && s.waitsFor[id] == 0 {
			c.Behind = now
		}
		cursors[id], held, oldest = c, append(held, id), min(oldest, cmp.Or(c.Behind, now))
		s.pieces, rounded = s.pieces+info.Pieces, min(rounded, c.SlowEnded)
	}
	s.cursors = cursors
	s.swept.Store(int64(oldest))
	s.rounded.Store(int64(rounded))
	return held
}

// wentBack reports whether a group may have pieces again that were dropped after the first pass had found them live.
// Nobody will release those a second time. A group that is away for a while loses its cursor, which comes to the same.
func (s *sweeper) wentBack(id record.GroupID, c owner.SweepCursor, now pieces.GroupInfo, lost config.Version) bool {
	cursorWentBack := c.Lost != lost
	lostArrivals := c.Head != record.Position{} && !s.Pieces.Continues(id, c.Head)
	lostDrops := now.Head.Seq == c.Head.Seq && now.Pieces > c.Pieces
	return cursorWentBack || lostArrivals || lostDrops
}

// closedEverywhere returns an era below which the floors of nearly all routes let a blob be tested.
// It leaves out the few that lag, so that a loan or a stuck handover holds up only its own keys.
func closedEverywhere(cfg *config.Config) record.Era {
	var eras []record.Era
	for route := range cfg.Routes() {
		eras = append(eras, route.Windows[0].OpenEra)
	}
	if len(eras) == 0 {
		return cfg.Era() // every bucket has been deleted
	}
	slices.Sort(eras)
	return eras[len(eras)/laggingShare]
}

// firstPage notes each piece that it does not find live, and reports whether the group has more to test at once.
func (s *sweeper) firstPage(id record.GroupID) (more bool) {
	began, c := s.Runtime.Elapsed(), s.cursors[id]
	page, young, err := s.testPage(id, c.First, func(q *inquiry) bool { return q.verdict != live })
	if err != nil {
		return false
	}
	gap := firstGap(s.Owner.NoteClock()-c.Behind, s.Feed.Current().Settings)
	c.First, s.waitsFor[id] = page.Next, young
	if !page.More {
		c.Behind = 0
	}
	s.cursors[id] = c
	s.Tasks.Sleep(time.Duration(len(page.IDs))*gap - (s.Runtime.Elapsed() - began))
	return page.More
}

// slowPage notes each piece that seems dead. One whose owners cannot tell waits until it comes round again.
func (s *sweeper) slowPage(id record.GroupID) {
	c := s.cursors[id]
	page, _, err := s.testPage(id, c.Slow, (*inquiry).seemsDead)
	switch {
	case err != nil:
		c.SlowEnded = s.Owner.NoteClock()
	case page.More:
		c.Slow = page.Next
	default:
		c.Slow, c.SlowEnded = record.Position{}, s.Owner.NoteClock()
	}
	s.cursors[id] = c
	// Time that was lost waiting for a tick is made up.
	s.nextSlowPage = max(s.nextSlowPage, s.Runtime.Elapsed()-tick) + time.Duration(len(page.IDs))*slowGap(s.pieces)
}

// testPage tests the pieces after a position. It ends before the first whose era is too young, and returns that era.
// Unless it fails, the notes are synced, so a cursor may pass the page.
func (s *sweeper) testPage(
	id record.GroupID, after record.Position, noted func(*inquiry) bool,
) (_ pieces.Arrivals, young record.Era, _ error) {
	page, err := s.Pieces.Since(id, after, sweepPage)
	if errors.Is(err, pieces.ErrVoid) {
		return pieces.Arrivals{More: true}, 0, nil // start again
	}
	if i := slices.IndexFunc(page.IDs, func(id record.BlobID) bool { return id.Era() >= s.below }); i == 0 {
		return pieces.Arrivals{Next: after}, page.IDs[0].Era(), nil
	} else if i > 0 {
		young = page.IDs[i].Era()
		page, err = s.Pieces.Since(id, after, i)
		page.More = false
	}
	if err == nil {
		err = s.test(page.IDs, noted)
	}
	if err != nil {
		s.Log.Debug("a group's sweep is put off", "group", id, "error", err)
		return pieces.Arrivals{}, 0, err
	}
	s.tested.Add(int64(len(page.IDs)))
	return page, young, nil
}

// test examines some pieces, and writes a note for each whose verdict calls for one.
func (s *sweeper) test(ids []record.BlobID, noted func(*inquiry) bool) error {
	type read struct {
		id   record.BlobID
		info pieces.Info
		err  error
	}
	reads := make([]*read, len(ids))
	for i, id := range ids {
		reads[i] = &read{id: id}
	}
	env.Each(s.Runtime, reads, readers, func(r *read) { r.info, r.err = s.Pieces.Stat(r.id) })
	var suspects []owner.Note
	for _, r := range reads {
		if r.err == nil {
			suspects = append(suspects, untested(r.info))
		} else if !errors.Is(r.err, pieces.ErrNotFound) && !errors.Is(r.err, pieces.ErrCorrupt) && !errors.Is(r.err, pieces.ErrUnreadable) {
			// If repair brings or replaces such a piece, it arrives again. The slow pass comes round to the rest.
			return r.err
		}
	}
	var notes []record.Note
	for _, q := range s.examine(suspects) {
		if q.verdict == dead {
			q.State = record.Swept
		}
		if noted(q) {
			notes = append(notes, q.Note.Note)
		}
	}
	s.noted.Add(int64(len(notes)))
	return s.Owner.AddNotes(notes)
}
