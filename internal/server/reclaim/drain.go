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

// Hear adopts the notes of a server that is being drained.
func (r *Reclaimer) Hear(news *wire.Notes) *wire.Reply {
	switch {
	case len(news.Adopt) == 0:
		return &wire.Reply{}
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

// handOverNotes gives all notes to servers that stay, once this one's drain has begun. They wait out grace again there.
func (r *Reclaimer) handOverNotes(cfg *config.Config) error {
	if leaves := cfg.Server(r.Self).Leaves; leaves == 0 || r.Peers.Now() < leaves {
		return nil
	}
	for after := (owner.NoteID{}); !r.Tasks.Stopped(); {
		page, err := r.page(after, env.Forever)
		if err != nil || len(page) == 0 {
			return err
		}
		after = page[len(page)-1].ID
		ids, notes := make([]owner.NoteID, len(page)), make([]record.Note, len(page))
		for i, n := range page {
			ids[i], notes[i] = n.ID, n.Note
		}
		if !r.offer(cfg, notes) {
			return nil
		}
		if err := r.Owner.UpdateNotes(ids, nil); err != nil {
			return err
		}
	}
	return nil
}

// offer reports whether one of the servers that stay, chosen at random, has adopted the notes.
func (r *Reclaimer) offer(cfg *config.Config, notes []record.Note) bool {
	var staying []config.ServerID
	for s := range cfg.Servers() {
		if s.Leaves == 0 {
			staying = append(staying, s.ID)
		}
	}
	if len(staying) == 0 {
		return false
	}
	heir := staying[r.Runtime.Uint64()%uint64(len(staying))]
	_, err := r.Peers.Call(heir, wire.Request{Notes: &wire.Notes{Adopt: notes}}, callTimeout)
	return err == nil
}

// HoldsUpDrain reports whether this server is being drained and still has notes, or cannot tell.
func (r *Reclaimer) HoldsUpDrain() bool {
	return r.Feed.Current().Server(r.Self).Leaves != 0 && r.hasNotes(owner.NoteID{})
}
