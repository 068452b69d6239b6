package events

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/durable"
)

const (
	placeFile = "checkpoint.json"
	// bucketsFile is apart because it is large and seldom changes. It is written first, so it is never the older.
	bucketsFile = "buckets.json"
	// deletedFor is how long a bucket is remembered as deleted.
	deletedFor = 24 * time.Hour
)

// state is what a follower keeps in its directory.
type state struct {
	place
	buckets map[record.BucketID]bucket
	known   knownFiles
	dir     string
	lock    io.Closer
}

// place is a checkpoint whose events have all been posted, but for the listings that are owed.
type place struct {
	Follows    api.Follow `json:"follows"`
	Checkpoint []byte     `json:"checkpoint"`
	Owed       []listing  `json:"owed,omitempty"`
	// Resyncs counts the passes that have asked for listings.
	Resyncs uint64 `json:"resyncs,omitempty"`
	// Salvages is the highest that the cluster has told. Salvaging is set from its rise until a pass has resolved every
	// route, which follows the last resync that the salvage calls for.
	Salvages  uint64 `json:"salvages,omitempty"`
	Salvaging bool   `json:"salvaging,omitempty"`
	// SalvageSeen is when Salvages last rose.
	SalvageSeen time.Time `json:"salvage_seen,omitzero"`
}

type listing struct {
	api.Resync
	// Since is what Resyncs became when the listing was asked for.
	Since uint64 `json:"since,omitempty"`
	// Salvaged says that the range may have lost files.
	Salvaged bool `json:"salvaged,omitempty"`
}

type bucket struct {
	Name    string    `json:"name"`
	Deleted time.Time `json:"deleted,omitzero"`
}

func openState(dir string, follow api.Follow) (*state, error) {
	lock, err := durable.Claim(dir)
	if err != nil {
		return nil, err
	}
	s := &state{buckets: map[record.BucketID]bucket{}, dir: dir, lock: lock}
	switch err = s.read(placeFile, &s.place); {
	case errors.Is(err, fs.ErrNotExist):
		s.Follows, err = follow, s.write(bucketsFile, s.buckets)
	case err != nil:
	case len(s.Checkpoint) == 0:
		err = fmt.Errorf("%s is damaged: it has no checkpoint", filepath.Join(dir, placeFile))
	case s.Follows != follow:
		err = fmt.Errorf("%s was made with --bucket %q and --prefix %q: give the same, or another directory",
			dir, s.Follows.Bucket, s.Follows.Prefix)
	default:
		err = s.read(bucketsFile, &s.buckets)
	}
	if err == nil {
		s.known, err = openKnown(dir)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return s, nil
}

func (s *state) close() error { return errors.Join(s.known.db.Close(), s.lock.Close()) }

func (s *state) read(name string, into any) error {
	path := filepath.Join(s.dir, name)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}

func (s *state) write(name string, content any) error {
	text, err := json.Marshal(content)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(s.dir, name), text)
}

func (s *state) save() error { return s.write(placeFile, s.place) }

// learnBuckets saves the names that a pass has brought, and notes the buckets that it no longer has.
func (s *state) learnBuckets(p *api.Passed) error {
	if len(p.Created) == 0 && p.Remaining == nil {
		return nil
	}
	for id, name := range p.Created {
		s.buckets[id] = bucket{Name: name}
	}
	for id, b := range s.buckets {
		switch _, remains := slices.BinarySearch(p.Remaining, id); {
		case remains || p.Remaining == nil:
		case b.Deleted.IsZero():
			s.buckets[id] = bucket{b.Name, time.Now()}
		case time.Since(b.Deleted) > deletedFor:
			delete(s.buckets, id)
		}
	}
	return s.write(bucketsFile, s.buckets)
}

// goneIn returns the buckets that a pass is the first to lack, in order.
func (s *state) goneIn(p *api.Passed) (ids []record.BucketID) {
	if p.Remaining == nil {
		return nil
	}
	for id := range s.buckets {
		if _, remains := slices.BinarySearch(p.Remaining, id); !remains && s.isLive(id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// isLive reports whether a pass has named a bucket, and none has lacked it since.
func (s *state) isLive(id record.BucketID) bool {
	b, isNamed := s.buckets[id]
	return isNamed && b.Deleted.IsZero()
}

func (s *state) allDeleted() bool {
	for _, b := range s.buckets {
		if b.Deleted.IsZero() {
			return false
		}
	}
	return true
}

func (s *state) noteSalvages(salvages uint64) {
	if salvages <= s.Salvages {
		return
	}
	s.Salvages, s.Salvaging, s.SalvageSeen = salvages, true, time.Now()
	for i := range s.Owed {
		s.Owed[i].Salvaged = true
	}
}

// mayHaveLost reports whether a salvage may have followed a write of that date.
func (s *state) mayHaveLost(written time.Time) bool {
	return s.Salvaging || s.Salvages > 0 && !written.After(s.SalvageSeen)
}

// owe adds listings, and drops those of deleted buckets. One of the same range that is under way begins again.
func (s *state) owe(ranges []api.KeyRange) {
	again := map[api.KeyRange]bool{}
	for _, r := range ranges {
		again[r] = true
	}
	salvaged := s.Salvaging || slices.ContainsFunc(s.Owed, func(l listing) bool { return l.Salvaged })
	s.Owed = slices.DeleteFunc(s.Owed, func(l listing) bool { return again[l.Range] || !s.isLive(l.Range.Bucket) })
	if len(ranges) > 0 {
		s.Resyncs++
	}
	for _, r := range ranges {
		s.Owed = append(s.Owed, listing{api.Resync{Range: r, Prefix: s.Follows.Prefix}, s.Resyncs, salvaged})
	}
}
