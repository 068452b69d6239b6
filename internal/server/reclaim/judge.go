package reclaim

import (
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/store/pieces"
)

// Judge tests pieces as the sweep does. It returns those whose blobs a record names, and those that are dead, and writes no note.
// unnamed counts those of the rest whose owners have answered, and final those of them that no backup's record can come to name.
func (r *Reclaimer) Judge(held []pieces.Info) (named, proven []record.BlobID, unnamed, final int64) {
	cfg := r.Feed.Current() // from before the answers, which are then of owners that had pulled all that it says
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
			if route := cfg.RouteOf(q.Key); q.confirmed != nil && route != nil && !isBeingSalvaged(route) {
				final++
			}
		}
	}
	return named, proven, unnamed, final
}

// isBeingSalvaged reports whether a route has yet to complete since a salvage. Only until then does it take up records that were missing.
func isBeingSalvaged(r *config.Route) bool {
	return slices.ContainsFunc(r.Windows, func(w config.Window) bool { return w.Quorum() < config.Quorum })
}

func untested(p pieces.Info) owner.Note {
	return owner.Note{Note: record.Note{State: record.Untested, Key: p.Key, Blobs: []record.BlobID{p.ID.Blob()}, Bytes: int64(p.Size)}}
}
