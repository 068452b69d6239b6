package reclaim

import (
	"errors"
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
	sweepPage = 512
	// sweepsPerRenewal is how often the sweep wakes in a renewal period, which is how often its work falls due.
	sweepsPerRenewal = 64
	// slowSweepGap is the time that the slow pass takes for each piece. It gets through 10 TB of 300 KB files in four days.
	slowSweepGap = 10 * time.Millisecond
	// laggingShare is the part of the routes whose floors the first pass does not wait for: one in so many.
	laggingShare = 10
)

// sweeper is rule B5. It tests this server's pieces, and leaves notes on those that are not live for the releaser.
//
// The first pass tests each piece once, in order of arrival, when its era has closed. It finds what failed writes left,
// and dead blobs that repair has brought back. The slow pass goes round all pieces, and finds those whose notes were lost.
type sweeper struct {
	*Reclaimer
	cursors map[record.GroupID]owner.SweepCursor
	// slowGroup is the group that the slow pass has come to. No pass begins before nextSlowPass.
	slowGroup    record.GroupID
	nextSlowPass time.Duration
}

func (s *sweeper) run() {
	for {
		pause := env.Jitter(s.Runtime, max(tick, s.Feed.Current().Settings.RenewalPeriod()/sweepsPerRenewal))
		if !s.sleep(pause) {
			return
		}
		groups := s.Pieces.Groups()
		if len(groups) == 0 {
			continue
		}
		below := closedEverywhere(s.Feed.Current())
		for _, g := range groups {
			s.report(g, s.firstPass(g, below))
		}
		s.slowPass(groups, int(pause/slowSweepGap))
	}
}

// sleep waits for a pause, or until the settings call for a shorter one. It reports whether the server is still running.
func (s *sweeper) sleep(pause time.Duration) bool {
	period := s.Feed.Current().Settings.RenewalPeriod()
	for ; pause > 0 && s.Feed.Current().Settings.RenewalPeriod() >= period; pause -= tick {
		if !s.Tasks.Sleep(min(pause, tick)) {
			return false
		}
	}
	return true
}

func (s *sweeper) report(g record.GroupID, err error) {
	if err != nil {
		s.Log.Debug("a group's sweep is put off", "group", g, "error", err)
	}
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

func (s *sweeper) cursor(g record.GroupID) (owner.SweepCursor, error) {
	if c, ok := s.cursors[g]; ok {
		return c, nil
	}
	c, err := s.Owner.SweepCursor(g)
	if err == nil {
		s.cursors[g] = c
	}
	return c, err
}

// advance moves a group's cursor, once the notes on what it has passed are safe.
func (s *sweeper) advance(g record.GroupID, to owner.SweepCursor, notes []record.Note) error {
	if to == s.cursors[g] && len(notes) == 0 {
		return nil
	}
	err := s.Owner.Swept(g, to, notes)
	if err == nil {
		s.cursors[g] = to
	}
	return err
}

// firstPass tests a group's new pieces, up to the first whose era is not below the given one.
func (s *sweeper) firstPass(g record.GroupID, below record.Era) error {
	c, err := s.cursor(g)
	for limit := sweepPage; err == nil && limit > 0 && !s.Tasks.Stopped(); {
		var page pieces.Arrivals
		page, err = s.Pieces.Since(g, c.Arrived, limit)
		if errors.Is(err, pieces.ErrVoid) {
			c.Arrived, err = record.Position{}, nil // the disk is new, or has gone back
			continue
		}
		if err != nil || len(page.IDs) == 0 && !page.More {
			return err
		}
		if early := slices.IndexFunc(page.IDs, func(id record.BlobID) bool { return id.Era() >= below }); early >= 0 {
			limit = early
			continue
		}
		began := s.Runtime.Elapsed()
		var notes []record.Note
		if notes, err = s.test(page.IDs); err != nil {
			return err
		}
		c.Arrived = page.Next
		err = s.advance(g, c, notes)
		s.Tasks.Sleep(s.Peers.Pacer.Rest(s.Runtime.Elapsed() - began))
	}
	return err
}

// slowPass tests up to budget more pieces, one group after another.
func (s *sweeper) slowPass(groups []record.GroupID, budget int) {
	for budget > 0 && s.Runtime.Elapsed() >= s.nextSlowPass && !s.Tasks.Stopped() {
		i, _ := slices.BinarySearch(groups, s.slowGroup)
		if i == len(groups) {
			s.slowGroup = 0
			s.nextSlowPass = s.Runtime.Elapsed() + env.Jitter(s.Runtime, s.Feed.Current().Settings.RenewalPeriod())
			return
		}
		tested, err := s.slowPage(groups[i], min(budget, sweepPage))
		s.report(groups[i], err)
		s.slowGroup, budget = groups[i], budget-tested
		if tested == 0 || err != nil {
			s.slowGroup++
		}
	}
}

// slowPage tests a group's next pieces, and returns how many there were. What it cannot decide waits for the next pass.
func (s *sweeper) slowPage(g record.GroupID, limit int) (int, error) {
	c, err := s.cursor(g)
	if err != nil {
		return 0, err
	}
	page, err := s.Pieces.List(g, c.Again, limit)
	if err != nil {
		return 0, err
	}
	c.Again = record.BlobID{}
	var ids []record.BlobID
	for _, e := range page {
		if e.ID.Era() < s.Feed.Current().OpenEra {
			ids, c.Again = append(ids, e.ID), e.ID
		}
	}
	notes, err := s.test(ids)
	if err != nil {
		return 0, err
	}
	notes = slices.DeleteFunc(notes, func(n record.Note) bool { return n.State == record.Untested })
	return len(ids), s.advance(g, c, notes)
}

// test returns a note for each of some pieces that it does not find live.
func (s *sweeper) test(ids []record.BlobID) (notLive []record.Note, err error) {
	var notes []*record.Note
	for _, id := range ids {
		info, err := s.Pieces.Stat(id)
		if errors.Is(err, pieces.ErrNotFound) || errors.Is(err, pieces.ErrCorrupt) {
			continue // if repair brings it, it arrives again
		} else if err != nil {
			return nil, err
		}
		notes = append(notes, &record.Note{State: record.Untested, Key: info.Key, Blobs: []record.BlobID{id}})
	}
	outcomes := s.examine(s.Feed.Current(), notes)
	for _, n := range notes {
		switch outcomes[n].verdict {
		case dead:
			n.State = record.Swept
			notLive = append(notLive, *n)
		case undecided:
			notLive = append(notLive, *n)
		}
	}
	return notLive, nil
}
