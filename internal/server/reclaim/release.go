package reclaim

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/env"
)

const (
	// pageBlobs bounds a page of notes, and so each message. One large file's note may go past it.
	pageBlobs = 2048
	// longestGather is the most that notes wait beyond grace, so that a message to a server is about many of them.
	longestGather = 4 * time.Second
	// gatherShare shortens it under a short erase-within, and codingShare under a short code-after: a dead copy that stays
	// until it is due gets coded.
	gatherShare, codingShare = 8, 4
	// longestRetry is the usual wait before notes that are left over are tried again.
	longestRetry = 5 * time.Second
	// triesPerFloor shortens it under a short erase-within. The sweep's test can be had for only a part of each floor's life.
	triesPerFloor = 8
	// retryShare is the least ratio of that wait to the time that trying them took.
	retryShare = 10
)

// releaser acts on each note once it has waited out grace, and tries again those that it could not finish.
//
// A pass costs a message or two to nearly every server. So after one that had work, notes gather for a while, unless room is short.
//
// All three owners of a key note the same blobs, and each releases them. The repeats are cheap, and no owner relies on another.
type releaser struct {
	*Reclaimer
	nextRetry, gatherUntil time.Duration
}

func (r *releaser) pass() error {
	cfg, waited := r.Feed.Current(), *r.waited.Load()
	if err := r.handOverNotes(cfg); err != nil {
		return err
	}
	if began := r.Runtime.Elapsed(); began >= r.nextRetry {
		if _, err := r.walk(owner.NoteID{}, waited.Written+1, r.settle); err != nil {
			return err
		}
		now := r.Runtime.Elapsed()
		usual := min(longestRetry, cfg.Settings.RenewalPeriod(), cfg.Settings.FloorLifetime()/triesPerFloor)
		r.nextRetry = now + env.Jitter(r.Runtime, max(usual, retryShare*(now-began)))
	}
	if r.isRoomy() && r.Runtime.Elapsed() < r.gatherUntil {
		return nil
	}
	began, now := r.Runtime.Elapsed(), r.Owner.NoteClock()
	last, err := r.walk(waited, now-r.garbageWait(cfg), r.settle)
	r.waited.Store(&last)
	if err == nil {
		r.freed.Store(int64(now))
	}
	if last != waited {
		gather := min(longestGather, cfg.Settings.LongestGrace()/gatherShare, cfg.Settings.CodingAge()/codingShare)
		r.gatherUntil = began + env.Jitter(r.Runtime, gather)
	}
	return err
}

func (r *Reclaimer) isRoomy() bool { return r.Runtime.Elapsed() < time.Duration(r.roomyUntil.Load()) }

// garbageWait returns how long replaced bytes stay.
// Holds protect a download once its owners have heard of it. The rest of grace is a margin, for which there must be room.
func (r *Reclaimer) garbageWait(cfg *config.Config) time.Duration {
	grace := wire.HoldHeard
	if r.isRoomy() {
		grace = max(grace, cfg.Settings.GracePeriod())
	}
	return grace
}

// HearRoomy takes the controller's word on whether every disk has room to spare.
func (r *Reclaimer) HearRoomy(roomy bool) {
	var until time.Duration
	if roomy {
		until = r.Runtime.Elapsed() + wire.RoomyFor
	}
	r.roomyUntil.Store(int64(until))
}

// Releasing reports whether any note is still waiting out grace. One that is held up by a download or a dead server is not.
// bytes is the size of one copy of their blobs, or zero if it is not known.
func (r *Reclaimer) Releasing() (some bool, bytes int64) {
	const mostCounted = 64 // this is done for every report
	notes, counted := 0, true
	err := r.Owner.Notes(*r.waited.Load(), env.Forever, func(n owner.Note) bool {
		notes, bytes = notes+1, bytes+n.Bytes
		counted = n.Bytes > 0 && notes <= mostCounted
		return counted
	})
	if err != nil || !counted {
		return true, 0
	}
	return notes > 0, bytes
}

// hasNotes reports whether there are notes after one, or may be.
func (r *Reclaimer) hasNotes(after owner.NoteID) (has bool) {
	err := r.Owner.Notes(after, env.Forever, func(owner.Note) bool {
		has = true
		return false
	})
	return has || err != nil
}

// walk acts on the notes after a cursor that were written before a time, a page at a time. It returns the new cursor.
func (r *Reclaimer) walk(after owner.NoteID, before time.Duration, act func([]owner.Note) error) (_ owner.NoteID, err error) {
	for err == nil && !r.Tasks.Stopped() {
		var page []owner.Note
		blobs := 0
		err = r.Owner.Notes(after, before, func(n owner.Note) bool {
			page, blobs = append(page, n), blobs+len(n.Blobs)
			return blobs < pageBlobs
		})
		if err != nil || len(page) == 0 {
			break
		}
		after, err = page[len(page)-1].ID, act(page)
	}
	return after, err
}

// settle takes each of some notes as far as it can go now. One that it leaves as it is will be tried again.
func (r *Reclaimer) settle(page []owner.Note) error {
	var deleted []owner.NoteID
	var written, condemned []owner.Note
	for _, q := range r.examine(page) {
		n := q.Note
		switch q.outcome() {
		case forgetNote:
			deleted = append(deleted, n.ID)
		case waitAgain:
			deleted = append(deleted, n.ID)
			n.ID.Written, n.State = r.Owner.NoteClock(), record.Swept
			written = append(written, n)
		case dropBlobs:
			condemned = append(condemned, n)
		case tryAgain:
		}
	}
	if err := r.dropStrays(condemned); err != nil {
		return err
	}
	gone, left := r.drop(condemned)
	if len(deleted)+len(gone)+len(written)+len(left) == 0 {
		return nil
	}
	return r.Owner.UpdateNotes(append(deleted, gone...), append(written, left...))
}

// dropStrays drops this server's copies of swept blobs whose groups it has left (rule D4). Only members are told of a drop,
// and the holder's own test can miss the part of each floor's life in which the proof can be had.
func (r *Reclaimer) dropStrays(notes []owner.Note) error {
	cfg := r.Feed.Current()
	var strays []record.BlobID
	for _, n := range notes {
		for _, id := range n.Blobs {
			if g := cfg.Group(id.Group()); n.State != record.Swept || g == nil || g.HasMember(r.Self) {
				continue
			}
			if _, err := r.Pieces.Stat(id); err == nil {
				strays = append(strays, id)
			}
		}
	}
	if len(strays) == 0 {
		return nil
	}
	return r.Pieces.Drop(strays...).Wait()
}

// drop tells every member that the notes' blobs are dead, in one message to each server. It returns the notes that are
// done with, and what is left of the others.
func (r *Reclaimer) drop(notes []owner.Note) (gone []owner.NoteID, left []owner.Note) {
	cfg := r.Feed.Current()
	var blobs []record.BlobID
	// A note that has been sent before is not sent again while each of its blobs waits for a silent member.
	notes = slices.DeleteFunc(notes, func(n owner.Note) bool {
		return n.State == record.Dead && len(keptBy(cfg, n.Blobs, r.Peers.Silent)) == len(n.Blobs)
	})
	for _, n := range notes {
		assert.True(n.State != record.Untested, "no blob is dropped before it has been tested")
		blobs = append(blobs, n.Blobs...)
	}
	replies := r.gather(wire.Drops(cfg, blobs))
	cfg = r.Feed.Current() // a member that has joined meanwhile may have copied a blob
	for _, n := range notes {
		switch kept := keptBy(cfg, n.Blobs, func(member config.ServerID) bool { return replies[member] == nil }); {
		case len(kept) == 0:
			r.released.Add(int64(len(n.Blobs)))
			gone = append(gone, n.ID)
		case n.State != record.Dead || len(kept) < len(n.Blobs):
			left = append(left, owner.Note{ID: n.ID, Note: record.Note{State: record.Dead, Blobs: kept}})
		}
	}
	return gone, left
}

// keptBy returns the blobs of which some member is deaf and has not been given up. All members of such a blob must be
// told again, because repair copies it back from any that has kept it.
func keptBy(cfg *config.Config, blobs []record.BlobID, deaf func(config.ServerID) bool) []record.BlobID {
	return slices.DeleteFunc(slices.Clone(blobs), func(id record.BlobID) bool {
		g := cfg.Group(id.Group())
		if g == nil {
			return cfg.GroupDeleted(id.Group())
		}
		return !slices.ContainsFunc(g.Members(), func(m config.ServerID) bool { return deaf(m) && !slices.Contains(g.GivenUp, m) })
	})
}
