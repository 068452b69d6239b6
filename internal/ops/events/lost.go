package events

import (
	"context"
	"slices"
	"strings"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
)

// This file keeps the files that a salvage has lost from passing for deleted ones.

// isInferred reports whether a change is a delete of which the pass has found no record, only a hint and no file.
// Only such a sequencer ends as api.SequencerOfDelete's does.
func isInferred(c api.FileChange) bool {
	return c.State == api.FileDeleted && strings.HasSuffix(c.Sequencer, "1")
}

// withoutLost takes from a pass's changes the inferred deletes that may be saves which a salvage has lost, since a
// route's former owners keep their hints. Some may be real, so each of their buckets gets a Baton:Resync instead.
func (f *follower) withoutLost(ctx context.Context, changes []api.FileChange) ([]api.FileChange, error) {
	inDoubt := func(c api.FileChange) bool { return isInferred(c) && f.isLive(c.Bucket) }
	first := slices.IndexFunc(changes, inDoubt)
	if first < 0 {
		return changes, nil
	}
	// A pass tells of the salvages before its reads, and of none without a controller. A page tells of those since.
	key := changes[first]
	hash := record.Hash(key.Key)
	page, err := f.list(ctx, api.Resync{Range: api.KeyRange{Bucket: key.Bucket, From: hash, To: hash}, Prefix: key.Key})
	if err != nil {
		return nil, err
	}
	f.noteSalvages(page.Salvages)
	var kept, lost []api.FileChange
	told := map[record.BucketID]bool{}
	for _, c := range changes {
		if !inDoubt(c) || !f.mayHaveLost(c.Time) {
			kept = append(kept, c)
			continue
		}
		lost = append(lost, c)
		if !told[c.Bucket] {
			told[c.Bucket] = true
			if err := f.postResync(ctx, c.Bucket); err != nil {
				return nil, err
			}
		}
	}
	return kept, f.passOver(lost)
}

// passOver names files that have gone in the log, and forgets them, so that no later listing posts their deletes.
func (f *follower) passOver(gone []api.FileChange) error {
	for _, c := range gone {
		f.Log.Warn("a file has gone, and gets no event, since a salvage may have lost it",
			"bucket", f.buckets[c.Bucket].Name, "key", c.Key)
	}
	return f.known.remove(gone)
}
