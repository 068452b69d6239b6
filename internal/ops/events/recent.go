package events

import (
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
)

const recentKeys = 1 << 16

// recent has the sequencers that were last posted, for at least the last recentKeys keys. A write is in three logs,
// which need not show it in the same pass, so without this many events would be posted twice.
type recent struct{ young, old map[record.Key]string }

// add reports whether a change differs from the last one of its key.
func (r *recent) add(c api.FileChange) bool {
	key := record.Key{Bucket: c.Bucket, Name: c.Key}
	last, ok := r.young[key]
	if !ok {
		last = r.old[key]
	}
	if r.young == nil || len(r.young) >= recentKeys {
		r.old, r.young = r.young, map[record.Key]string{}
	}
	r.young[key] = c.Sequencer
	return c.Sequencer != last
}

// forget has the next change of each key count as new.
func (r *recent) forget(changes []api.FileChange) {
	for _, c := range changes {
		key := record.Key{Bucket: c.Bucket, Name: c.Key}
		delete(r.young, key)
		delete(r.old, key)
	}
}
