package reclaim

import (
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/store/pieces"
)

// Judge tests pieces as the sweep does. It returns those whose blobs a record names, and those that are dead, and writes no note.
func (r *Reclaimer) Judge(held []pieces.Info) (named, proven []record.BlobID) {
	notes := make([]owner.Note, len(held))
	for i, p := range held {
		notes[i] = untested(p)
	}
	for i, q := range r.examine(notes) {
		switch q.verdict {
		case live:
			named = append(named, held[i].ID)
		case dead:
			proven = append(proven, held[i].ID)
		default: // nothing is known yet
		}
	}
	return named, proven
}

func untested(p pieces.Info) owner.Note {
	return owner.Note{Note: record.Note{State: record.Untested, Key: p.Key, Blobs: []record.BlobID{p.ID.Blob()}, Bytes: int64(p.Size)}}
}
