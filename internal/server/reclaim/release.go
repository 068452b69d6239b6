package reclaim

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/env"
)

const (
	// pageBlobs bounds a page of notes, and so each message. One large file's note may go past it.
	pageBlobs = 2048
	// longestRetry is the usual wait before notes that are left over are tried again.
	longestRetry = 5 * time.Second
	// retryShare is the least ratio of that wait to the time that trying them took.
	retryShare = 10
)

// releaser acts on each note once it has waited out grace, and tries again those that it could not finish.
//
// All three owners of a key note the same blobs, and each releases them. The repeats are cheap, and no owner relies on another.
type releaser struct {
	*Reclaimer
	nextRetry time.Duration
}

func (r *releaser) run() {
	for r.sleepTick() {
		if err := r.step(); err != nil {
			r.Log.Error("reclaiming space failed", "error", err)
		}
	}
}

func (r *releaser) step() (err error) {
	cfg := r.Feed.Current()
	if err := r.handOverNotes(cfg); err != nil {
		return err
	}
	ended := *r.grace.ended.Load()
	if began := r.Runtime.Elapsed(); began >= r.nextRetry {
		if _, err := r.walk(owner.NoteID{}, ended.Written+1, r.worthRetrying()); err != nil {
			return err
		}
		now := r.Runtime.Elapsed()
		r.nextRetry = now + env.Jitter(r.Runtime, max(min(longestRetry, cfg.Settings.RenewalPeriod()), retryShare*(now-began)))
	}
	due := r.Owner.NoteClock() - r.grace.length(cfg, r.Runtime.Elapsed())
	ended, err = r.walk(ended, due, func(*config.Config, *record.Note) bool { return true })
	r.grace.ended.Store(&ended)
	return err
}

// worthRetrying passes over the dead blobs that wait for a silent member, and asks each such member once whether it is back.
func (r *releaser) worthRetrying() func(*config.Config, *record.Note) bool {
	probed := map[config.ServerID]bool{}
	return func(cfg *config.Config, n *record.Note) bool {
		if n.State != record.Dead {
			return true
		}
		return slices.ContainsFunc(n.Blobs, func(id record.BlobID) bool {
			members := awaitedMembers(cfg.Group(id.Group()))
			i := slices.IndexFunc(members, r.calls.isSilent)
			if i >= 0 && !probed[members[i]] {
				probed[members[i]] = true
				r.calls.tell(members[i], wire.Request{Drop: &wire.Drop{}})
			}
			return i < 0
		})
	}
}

// walk settles the chosen notes after a cursor that were written before a time, a page at a time. It returns the new cursor.
func (r *releaser) walk(after owner.NoteID, before time.Duration, chosen func(*config.Config, *record.Note) bool) (owner.NoteID, error) {
	for !r.Tasks.Stopped() {
		page, err := r.page(after, before)
		if err != nil || len(page) == 0 {
			return after, err
		}
		after = page[len(page)-1].ID
		cfg := r.Feed.Current()
		if err := r.settle(cfg, slices.DeleteFunc(page, func(n owner.Note) bool { return !chosen(cfg, &n.Note) })); err != nil {
			return after, err
		}
	}
	return after, nil
}

func (r *Reclaimer) page(after owner.NoteID, before time.Duration) (page []owner.Note, err error) {
	blobs := 0
	err = r.Owner.Notes(after, before, func(n owner.Note) bool {
		page, blobs = append(page, n), blobs+len(n.Blobs)
		return blobs < pageBlobs
	})
	return page, err
}

// settle takes each of some notes as far as it can go now. One that it leaves as it is will be tried again.
func (r *releaser) settle(cfg *config.Config, page []owner.Note) error {
	var deleted []owner.NoteID
	var written, condemned []owner.Note
	notes := make([]*record.Note, len(page))
	for i := range page {
		notes[i] = &page[i].Note
	}
	outcomes := r.examine(cfg, notes)
	for i, n := range page {
		switch o := outcomes[notes[i]]; {
		case o.verdict == live:
			deleted = append(deleted, n.ID) // whatever displaces that record will make a new note
		case o.verdict == dead && n.State == record.Untested:
			deleted = append(deleted, n.ID)
			n.ID.Written, n.State = r.Owner.NoteClock(), record.Swept // its file may have been replaced just now
			written = append(written, n)
		case o.verdict == dead && o.unread:
			condemned = append(condemned, n)
		}
	}
	gone, left := r.drop(condemned)
	for _, n := range gone {
		r.progress.released.Add(int64(len(n.Blobs)))
		deleted = append(deleted, n.ID)
	}
	if len(deleted)+len(written)+len(left) == 0 {
		return nil
	}
	return r.Owner.UpdateNotes(deleted, append(written, left...))
}

// awaitedMembers returns the members that must answer a release.
func awaitedMembers(g *config.Group) []config.ServerID {
	if g == nil {
		return nil
	}
	return slices.DeleteFunc(g.Members(), func(id config.ServerID) bool { return slices.Contains(g.GivenUp, id) })
}

// drop tells every member that the notes' blobs are dead, in one message to each server. It returns the notes that are
// done with, and what is left of the others. A blob is left unless all its members answer this time, because repair
// copies it back from any that has kept it.
func (r *releaser) drop(notes []owner.Note) (gone, left []owner.Note) {
	var blobs []record.BlobID
	for _, n := range notes {
		blobs = append(blobs, n.Blobs...)
	}
	replies := r.calls.gather(wire.Drops(r.Feed.Current(), blobs))
	cfg := r.Feed.Current() // a member that has joined meanwhile may have copied a blob
	for _, n := range notes {
		kept := slices.DeleteFunc(slices.Clone(n.Blobs), func(id record.BlobID) bool {
			g := cfg.Group(id.Group())
			return g != nil && !slices.ContainsFunc(awaitedMembers(g), func(member config.ServerID) bool { return replies[member] == nil })
		})
		switch {
		case len(kept) == 0:
			gone = append(gone, n)
		case n.State != record.Dead || len(kept) < len(n.Blobs):
			left = append(left, owner.Note{ID: n.ID, Note: record.Note{State: record.Dead, Blobs: kept}})
		}
	}
	return gone, left
}
