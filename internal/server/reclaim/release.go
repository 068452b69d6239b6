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
	// takeOver is how long the two other owners leave a note to the one in charge of its key.
	takeOver = 3 * time.Second
	// longestRetry is the usual wait before notes that are left over are tried again.
	longestRetry = 5 * time.Second
	// retryShare is the least ratio of that wait to the time that trying them took.
	retryShare = 10
)

// releaser is the loop that sees notes through. Three cursors follow each other through the notes, which are in order of age.
//
// All three owners note the same blobs. So that only one does the work, each key has an owner in charge, who acts first
// and tells the other two. They act only on what they have not heard of by then.
type releaser struct {
	*Reclaimer
	// inCharge and rest are the last notes that were taken up for the owner in charge, and for any.
	inCharge, rest owner.NoteID
	nextRetry      time.Duration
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
	due := r.Owner.NoteClock() - r.grace.length(cfg, r.Runtime.Elapsed())
	if r.inCharge, err = r.walk(r.inCharge, due, r.isInCharge); err != nil {
		return err
	}
	if began := r.Runtime.Elapsed(); began >= r.nextRetry {
		if _, err := r.walk(owner.NoteID{}, r.rest.Written+1, r.worthRetrying()); err != nil {
			return err
		}
		now := r.Runtime.Elapsed()
		r.nextRetry = now + env.Jitter(r.Runtime, max(min(longestRetry, cfg.Settings.RenewalPeriod()), retryShare*(now-began)))
	}
	r.rest, err = r.walk(r.rest, due-min(takeOver, cfg.Settings.LongestGrace()), func(*config.Config, *record.Note) bool { return true })
	r.grace.ended.Store(new(r.rest))
	return err
}

// isInCharge reports whether this server is the first to act on a note.
func (r *releaser) isInCharge(cfg *config.Config, n *record.Note) bool {
	route := cfg.RouteOf(n.Key)
	if n.State != record.Displaced || route == nil {
		return true
	}
	owners := route.Current(r.Peers.Now(), 0).Owners
	return owners[n.Blobs[0][len(n.Blobs[0])-1]%uint8(len(owners))] == r.Self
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
	var open, written, condemned []owner.Note
	for _, n := range page {
		if n.State == record.Displaced && r.released.take(n.ID.First) {
			deleted = append(deleted, n.ID)
		} else {
			open = append(open, n)
		}
	}
	notes := make([]*record.Note, len(open))
	for i := range open {
		notes[i] = &open[i].Note
	}
	outcomes := r.examine(cfg, notes)
	for i, n := range open {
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
	r.tellOwners(cfg, gone)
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
	cfg, requests := r.Feed.Current(), map[config.ServerID]wire.Request{}
	for _, n := range notes {
		for _, id := range n.Blobs {
			g := cfg.Group(id.Group())
			if g == nil {
				continue
			}
			for _, member := range g.Members() {
				if requests[member].Drop == nil {
					requests[member] = wire.Request{Drop: &wire.Drop{}}
				}
				drop := requests[member].Drop
				drop.Blobs = append(drop.Blobs, id)
			}
		}
	}
	replies := r.calls.gather(requests)
	cfg = r.Feed.Current() // a member that has joined meanwhile may have copied a blob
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

// tellOwners spares the keys' other owners the work on notes that this server has seen through.
func (r *releaser) tellOwners(cfg *config.Config, gone []owner.Note) {
	released := map[config.ServerID][]record.BlobID{}
	for _, n := range gone {
		route := cfg.RouteOf(n.Key)
		if n.State != record.Displaced || route == nil {
			continue
		}
		for _, id := range route.Current(r.Peers.Now(), 0).Owners {
			if id != r.Self {
				released[id] = append(released[id], n.ID.First)
			}
		}
	}
	for _, id := range inOrder(released) {
		r.calls.tell(id, wire.Request{Notes: &wire.Notes{Released: released[id]}})
	}
}
