package reclaim

import (
	"errors"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/env"
)

var errNotAdopted = errors.New("no server has adopted the notes")

// Hear adopts the notes of a server that is being drained.
func (r *Reclaimer) Hear(news *wire.Notes) *wire.Reply {
	switch {
	case slices.ContainsFunc(news.Adopt, func(n record.Note) bool { return len(n.Blobs) == 0 }):
		return wire.Fail(errors.New("a note names no blob"))
	case r.Feed.Current().Server(r.Self).Leaves != 0:
		return &wire.Reply{Status: wire.NotReady}
	}
	if err := r.Owner.AddNotes(news.Adopt); err != nil {
		return owner.Failure(err)
	}
	return &wire.Reply{}
}

// handOverNotes gives each page of notes to a random server that stays, once this one's drain has begun. They wait out grace again there.
func (r *Reclaimer) handOverNotes(cfg *config.Config) error {
	if leaves := cfg.Server(r.Self).Leaves; leaves == 0 || r.Peers.Clock.Now() < leaves {
		return nil
	}
	staying := slices.DeleteFunc(slices.Collect(cfg.Servers()), func(s *config.Server) bool { return s.Leaves != 0 })
	if len(staying) == 0 {
		return nil
	}
	_, err := r.walk(owner.NoteID{}, env.Forever, func(page []owner.Note) error {
		ids, notes := make([]owner.NoteID, len(page)), make([]record.Note, len(page))
		for i, n := range page {
			ids[i], notes[i] = n.ID, n.Note
		}
		heir := staying[r.Runtime.Uint64()%uint64(len(staying))]
		if _, err := r.Peers.Call(heir.ID, wire.Request{Notes: &wire.Notes{Adopt: notes}}, callTimeout); err != nil {
			return errNotAdopted
		}
		return r.Owner.UpdateNotes(ids, nil)
	})
	if errors.Is(err, errNotAdopted) {
		return nil // the next pass tries another
	}
	return err
}

// HoldsUpDrain reports whether this server is being drained and still has notes, or cannot tell.
func (r *Reclaimer) HoldsUpDrain() bool {
	return r.Feed.Current().Server(r.Self).Leaves != 0 && r.hasNotes(owner.NoteID{})
}
