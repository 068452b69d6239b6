package reclaim

import (
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/store/pieces"
)

// Judge tests pieces as the sweep does. It returns those whose blobs a record names, and those that are dead, and writes no note.
// unnamed counts those of the rest whose owners have answered.
func (r *Reclaimer) Judge(held []pieces.Info) (named, proven []record.BlobID, unnamed int64) {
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
		default:
			if heardEnough(q.windows, q.answers) {
				unnamed++
			}
		}
	}
	return named, proven, unnamed
}

func untested(p pieces.Info) owner.Note {
	return owner.Note{Note: record.Note{State: record.Untested, Key: p.Key, Blobs: []record.BlobID{p.ID.Blob()}, Bytes: int64(p.Size)}}
}
