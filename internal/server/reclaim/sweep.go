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
	// slowSweepGap is the time that the slow pass takes for each piece. It gets through 10 TB of 300 KB files in four days.
	slowSweepGap = 10 * time.Millisecond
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
	groups map[record.GroupID]*sweptGroup
	// below is the first era whose pieces are too young to be tested, as of belowAt.
	below        record.Era
	belowAt      time.Duration
	nextSlowPage time.Duration
}

type sweptGroup struct {
	owner.SweepCursor
	saved owner.SweepCursor
	// held is false for a group that the disks do not have now. Its cursor is about to be deleted.
	held bool
	// waitsFor is the era of the piece at which the first pass has stopped, or zero.
	waitsFor record.Era
}

func (s *sweeper) run() {
	for s.sleepTick() {
		if err := s.resume(); err != nil && !s.Tasks.Stopped() {
			s.Log.Error("reclaiming space failed", "error", err)
		}
	}
}

// resume sweeps from the stored cursors, until the server stops or they cannot be saved.
func (s *sweeper) resume() error {
	cursors, err := s.Owner.SweepCursors()
	s.groups = map[record.GroupID]*sweptGroup{}
	for id, c := range cursors {
		s.groups[id] = &sweptGroup{SweepCursor: c, saved: c}
	}
	for more := true; err == nil && (more && !s.Tasks.Stopped() || s.sleepTick()); {
		more, err = s.step()
	}
	return err
}

// step takes each group's first pass a page further, and reports whether there is more to do at once.
func (s *sweeper) step() (more bool, _ error) {
	cfg := s.Feed.Current()
	if now := s.Runtime.Elapsed(); s.below == 0 || now-s.belowAt >= cfg.Settings.RenewalPeriod()/sweepsPerRenewal {
		s.below, s.belowAt = closedEverywhere(cfg), now
	}
	held := s.review(cfg)
	for _, id := range held {
		if g := s.groups[id]; g.Behind != 0 && !s.Tasks.Stopped() {
			notes, worked := s.firstPage(id, g)
			if err := s.saveWith(notes); err != nil {
				return false, err
			}
			more = more || worked && g.Behind != 0
		}
	}
	for len(held) > 0 && s.Runtime.Elapsed() >= s.nextSlowPage && !s.Tasks.Stopped() {
		id := slices.MinFunc(held, func(a, b record.GroupID) int { return cmp.Compare(s.groups[a].SlowEnded, s.groups[b].SlowEnded) })
		if s.Owner.NoteClock()-s.groups[id].SlowEnded < cfg.Settings.RenewalPeriod() {
			break
		}
		if err := s.saveWith(s.slowPage(id, s.groups[id])); err != nil {
			return false, err
		}
	}
	return more, s.save(nil)
}

// review brings the cursors into line with the disks, and returns the groups that those hold.
func (s *sweeper) review(cfg *config.Config) []record.GroupID {
	for _, g := range s.groups {
		g.held = false
	}
	now, lost := max(s.Owner.NoteClock(), 1), cfg.Server(s.Self).Lost
	oldest := now
	held := slices.DeleteFunc(s.Pieces.Groups(), func(id record.GroupID) bool {
		info, err := s.Pieces.Group(id)
		if err != nil {
			return true
		}
		g := s.groups[id]
		if g == nil || s.wentBack(id, g, info, lost) {
			g = &sweptGroup{SweepCursor: owner.SweepCursor{SlowEnded: now}}
			s.groups[id] = g
		}
		g.held, g.Head, g.Pieces, g.Lost = true, info.Head, info.Pieces, lost
		if g.Behind == 0 && g.First.Seq != g.Head.Seq && g.waitsFor < s.below {
			g.Behind = now
		}
		oldest = min(oldest, cmp.Or(g.Behind, now))
		return false
	})
	s.progress.swept.Store(int64(oldest))
	return held
}

// wentBack reports whether a group may have pieces again that were dropped after the first pass had found them live.
// Nobody will release those a second time. A group that is away for a while loses its cursor, which comes to the same.
func (s *sweeper) wentBack(id record.GroupID, g *sweptGroup, now pieces.GroupInfo, lost config.Version) bool {
	cursorWentBack := g.Lost != lost
	lostArrivals := g.Head != record.Position{} && !s.Pieces.Continues(id, g.Head)
	lostDrops := now.Head.Seq == g.Head.Seq && now.Pieces > g.Pieces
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

// firstPage returns a note for each piece that it does not find live. worked is false if the disk could not be read.
func (s *sweeper) firstPage(id record.GroupID, g *sweptGroup) (notes []record.Note, worked bool) {
	began := s.Runtime.Elapsed()
	page, err := s.testPage(id, &g.First)
	if err != nil {
		return nil, false
	}
	g.waitsFor = page.stoppedAt
	if page.last {
		g.Behind = 0
	}
	s.Tasks.Sleep(max(time.Duration(page.tested)*firstSweepGap-(s.Runtime.Elapsed()-began), 0))
	return page.notes, true
}

// slowPage returns a note for each piece that it finds dead. What it cannot decide waits for the next pass.
func (s *sweeper) slowPage(id record.GroupID, g *sweptGroup) []record.Note {
	page, err := s.testPage(id, &g.Slow)
	if page.last {
		g.Slow = record.Position{}
	}
	if page.last || err != nil {
		g.SlowEnded = s.Owner.NoteClock()
	}
	// Time that was lost waiting for a tick is made up.
	s.nextSlowPage = max(s.nextSlowPage, s.Runtime.Elapsed()-tick) + time.Duration(page.tested)*slowSweepGap
	return slices.DeleteFunc(page.notes, func(n record.Note) bool { return n.State == record.Untested })
}

type testedPage struct {
	tested int
	notes  []record.Note // on the pieces that were not found live
	// last says that the pass has come to the group's end, or to a piece whose era, stoppedAt, is too young.
	last      bool
	stoppedAt record.Era
}

// testPage tests the pieces after a position, and moves it past them. An error leaves it where it was.
func (s *sweeper) testPage(id record.GroupID, at *record.Position) (p testedPage, err error) {
	page, err := s.Pieces.Since(id, *at, sweepPage)
	if errors.Is(err, pieces.ErrVoid) {
		*at = record.Position{}
		return p, nil
	}
	p.last = !page.More
	if young := slices.IndexFunc(page.IDs, func(id record.BlobID) bool { return id.Era() >= s.below }); young >= 0 {
		p.last, p.stoppedAt = true, page.IDs[young].Era()
		if young == 0 {
			return p, nil
		}
		page, err = s.Pieces.Since(id, *at, young)
	}
	if err == nil {
		p.notes, err = s.test(page.IDs)
	}
	if err != nil {
		s.Log.Debug("a group's sweep is put off", "group", id, "error", err)
		return testedPage{}, err
	}
	p.tested, *at = len(page.IDs), page.Next
	s.progress.tested.Add(int64(p.tested))
	return p, nil
}

// test returns a note for each of some pieces that it does not find live.
func (s *sweeper) test(ids []record.BlobID) (notLive []record.Note, err error) {
	type read struct {
		record.Note
		err error
	}
	reads := make([]*read, len(ids))
	for i, id := range ids {
		reads[i] = &read{Note: record.Note{State: record.Untested, Blobs: []record.BlobID{id}}}
	}
	env.Each(s.Runtime, reads, readers, func(r *read) {
		info, err := s.Pieces.Stat(r.Blobs[0])
		r.Key, r.Bytes, r.err = info.Key, int64(info.Size), err
	})
	var notes []*record.Note
	for _, r := range reads {
		switch {
		case r.err == nil:
			notes = append(notes, &r.Note)
		case !errors.Is(r.err, pieces.ErrNotFound) && !errors.Is(r.err, pieces.ErrCorrupt): // if repair brings it, it arrives again
			return nil, r.err
		}
	}
	outcomes := s.examine(s.Feed.Current(), notes)
	for _, n := range notes {
		if outcomes[n].verdict == dead {
			n.State = record.Swept
		}
		if outcomes[n].verdict != live {
			notLive = append(notLive, *n)
		}
	}
	return notLive, nil
}

// saveWith saves only if there are notes. A cursor that has passed none can wait for the end of the step.
func (s *sweeper) saveWith(notes []record.Note) error {
	if len(notes) == 0 {
		return nil
	}
	return s.save(notes)
}

// save syncs the cursors that have changed, in one write with the notes on what they have passed.
func (s *sweeper) save(notes []record.Note) error {
	changed := map[record.GroupID]*owner.SweepCursor{}
	for id, g := range s.groups {
		if !g.held {
			changed[id] = nil
		} else if g.SweepCursor != g.saved {
			changed[id], g.saved = &g.SweepCursor, g.SweepCursor
		}
	}
	maps.DeleteFunc(s.groups, func(_ record.GroupID, g *sweptGroup) bool { return !g.held })
	if len(changed)+len(notes) == 0 {
		return nil
	}
	s.progress.noted.Add(int64(len(notes)))
	return s.Owner.Swept(changed, notes)
}
