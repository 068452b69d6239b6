package sim

import (
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
)

const (
	// pLoseReleases is the share of seeds in which only the sweep frees replaced files.
	pLoseReleases = 0.25
	// loseReleasesEvery is well within the time that a note waits before anybody acts on it.
	loseReleasesEvery = 250 * ms
)

// loseReleases deletes every note on a displaced record, from now on.
func (s *sim) loseReleases() {
	for _, n := range s.nodes {
		if n.store != nil {
			loseDisplaced(n.store)
		}
	}
	s.After(loseReleasesEvery, s.loseReleases)
}

// loseDisplaced passes over a store that has failed, whose server is about to stop.
func loseDisplaced(st *records.Store) {
	var lost []records.NoteID
	err := st.Notes(records.NoteID{}, env.Forever, func(note records.Note) bool {
		if note.State == record.Displaced {
			lost = append(lost, note.ID)
		}
		return true
	})
	if err == nil && len(lost) > 0 {
		_ = st.UpdateNotes(lost, nil)
	}
}

// noGarbage returns nil if every piece is of a blob that some server's record names. The servers are all up.
func (s *sim) noGarbage() error {
	named := map[record.BlobID]bool{}
	for _, n := range s.nodes {
		for id := record.BucketID(1); id <= s.config.LastBucket; id++ {
			if err := n.store.Entries(record.Key{Bucket: id}, func(e *record.Entry) bool {
				for _, b := range e.Record.Blobs {
					named[b.ID] = s.config.Bucket(id) != nil
				}
				return true
			}); err != nil {
				return err
			}
		}
	}
	for _, b := range s.stillRead.Blobs {
		named[b.ID] = true
	}
	for _, n := range s.nodes {
		st, garbage := n.pieces, errors.New("its pieces cannot be listed")
		if st == nil {
			return fmt.Errorf("%s has stopped", n.name)
		}
		n.process.Do(time.Minute, func() {
			garbage = nil
			for id := range blobsOf(st) {
				if g := s.config.Group(id.Group()); named[id.Blob()] && g != nil && !slotsCallFor(g, g.SlotsHeld(n.id), id.Kind()) && g.IsWide() {
					garbage = errors.Join(garbage, fmt.Errorf("it keeps %s, which none of its slots calls for", blobText(id)))
				} else if !named[id.Blob()] {
					garbage = errors.Join(garbage, fmt.Errorf("it keeps blob %s, which no record names", blobText(id)))
				}
			}
		})
		if garbage != nil {
			return fmt.Errorf("%s: %w", n.name, garbage)
		}
	}
	return nil
}
