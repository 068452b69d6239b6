package mirror

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
)

// memory is what earlier runs have learned. Its keys name the destination's bucket with its birth, so a new bucket begins with none.
type memory struct{ db *pebble.DB }

// note is what is remembered of a file, or under the empty key of its bucket.
type note struct {
	// Source is the birth of the source's bucket when the file was last seen there.
	Source birth
	// Salvaged is what the source said of its salvages then. In a restore it is what the destination said.
	Salvaged salvages `json:",omitempty"`
	// From and To are the two looks when they were last known to be of equal files.
	From, To look
	// Unripe is set if the source's file was so new that a change might leave From as it is.
	Unripe bool `json:",omitempty"`
	// Point, Lasting and Rollbacks are of a whole source. See followHistory.
	Point     string `json:",omitempty"`
	Lasting   bool   `json:",omitempty"`
	Rollbacks int    `json:",omitempty"`
	// Lineage is shared by the buckets that one source has had together. It is the birth of the first of them to be mirrored.
	Lineage birth `json:",omitempty"`
	// Restored is set once a restore has dealt with the file, or has begun on the bucket.
	Restored bool `json:",omitempty"`
	// InUse is set if the restore has dealt with the file in a bucket that took deletes, and Older if it has left a version that may be older.
	InUse bool `json:",omitempty"`
	Older bool `json:",omitempty"`
	// Buckets is of a whole restore: the source's as it began, with slashes between.
	Buckets string `json:",omitempty"`
	// Guarded is set for a bucket that has been seen to refuse deletes for its restore.
	Guarded bool `json:",omitempty"`
	// Followed is set for a bucket that a run with this state has created, or found empty.
	Followed bool `json:",omitempty"`
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func openMemory(dir string) (memory, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return memory{}, err
	}
	db, err := pebble.Open(filepath.Join(dir, "files"), &pebble.Options{Logger: quiet{pebble.DefaultLogger}})
	if err != nil {
		return memory{}, fmt.Errorf("opening %s, which only one mirror can use at a time: %w", dir, err)
	}
	return memory{db}, nil
}

// place is a bucket of the destination.
type place struct {
	bucket string
	born   birth
}

func (p place) key(file string) []byte {
	return fmt.Appendf(nil, "%s\x00%d\x00%s", p.bucket, p.born, file)
}

// recall returns nil if nothing is remembered.
func (m memory) recall(p place, file string) (*note, error) {
	encoded, closer, err := m.db.Get(p.key(file))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	n := new(note)
	return n, json.Unmarshal(encoded, n)
}

func (m memory) remember(p place, file string, n note) error {
	encoded, err := json.Marshal(n)
	if err != nil {
		return err
	}
	return m.db.Set(p.key(file), encoded, pebble.Sync)
}

func (m memory) forget(p place, file string) error { return m.db.Delete(p.key(file), pebble.NoSync) }
