package mirror

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

// state is what earlier runs have done.
type state struct {
	db *pebble.DB
	// cluster is the destination's id, if that is Baton. What was done in one cluster says nothing about another.
	cluster string
}

// fileEntry is what the state has of a file. It is zero if no run has met the file at the destination.
type fileEntry struct {
	// Copy is the destination's file as a run last saw it, and Own is set if the mirror has written that.
	Copy stamp `json:",omitzero"`
	Own  bool  `json:",omitempty"`
	// Source is a hash of the Mirror.Source of the run that wrote the entry.
	Source uint64
	// Original is the source's file that Copy equals. It is zero if a later save could have had the same look.
	Original remote.Look `json:",omitzero"`
	// WithTags is set if the source's key could read tags when Original was noted.
	WithTags bool `json:",omitempty"`
	// Made is the version that Baton has given to Sending, if the copy could not be read back.
	Made string `json:",omitempty"`
	// Sending or Deleting is synced before the call.
	Sending  content `json:",omitzero"`
	Deleting bool    `json:",omitempty"`
}

// bucketEntry is what the state has of a bucket. It is zero if no run has met the bucket at the destination.
type bucketEntry struct {
	// Source is the Mirror.Source of the last run.
	Source string
	// Created is set if a run has created the bucket, and Restored if a restore has begun on it.
	Met, Created, Restored bool
	// Adopted is set if the buckets of its move had files before this state, and InUse once others have written to them.
	Adopted, InUse bool `json:",omitempty"`
	// Locked is set once a run has read a file with an object lock. The other two are losses that a run has accepted.
	Locked, WithoutLocks, WithoutVersions bool `json:",omitempty"`
}

func openState(dir string) (*state, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	path, options := filepath.Join(dir, "files"), databaseOptions(dir, vfs.Default, pebble.DefaultLogger)
	// Pebble would take a database that has lost its marker for a new one, and delete its tables.
	tables, _ := fs.Glob(os.DirFS(path), "*.sst") // the pattern is valid
	options.ErrorIfNotExists = len(tables) > 0
	db, err := pebble.Open(path, options)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil, fmt.Errorf("the state in %s is damaged: a new --state cannot tell which files have been deleted", dir)
	} else if err != nil {
		return nil, fmt.Errorf("opening %s, which only one mirror can use at a time: %w", dir, err)
	}
	return &state{db: db}, nil
}

// clusters returns the ids of those in which a run has met a bucket.
func (s *state) clusters() (map[string]bool, error) {
	met := map[string]bool{}
	err := table[bucketEntry]{db: s.db, prefix: "/buckets/"}.each(func(key string, _ bucketEntry) error {
		if cluster, _, _ := strings.Cut(key, "/"); cluster != "" {
			met[cluster] = true
		}
		return nil
	})
	return met, err
}

func (s *state) buckets() table[bucketEntry] {
	return table[bucketEntry]{s.db, "/buckets/" + s.cluster + "/", pebble.Sync}
}

func (s *state) files() table[fileEntry] {
	return table[fileEntry]{s.db, "/files/" + s.cluster + "/", pebble.Sync}
}

// sourceEntries are the files' entries as the runs from one source see them.
type sourceEntries struct {
	table[fileEntry]
	source uint64
}

func (m *Mirror) entries() sourceEntries {
	return sourceEntries{m.state.files(), xxhash.Sum64String(m.Source)}
}

// get disowns a copy from another source, which would look as if this source had replaced or deleted the file.
func (e sourceEntries) get(path string) (fileEntry, error) {
	entry, err := e.table.get(path)
	if entry.Source != e.source {
		entry.Own, entry.Made = false, ""
	}
	return entry, err
}

func (e sourceEntries) set(path string, entry fileEntry) error {
	entry.Source = e.source
	return e.table.set(path, entry)
}

func (s *state) restored() table[restoredEntry] {
	return table[restoredEntry]{s.db, "/restored/" + s.cluster + "/", pebble.Sync}
}

func pathOf(file api.File) string { return file.Bucket + "/" + file.Key }

// table is those keys of a database that have a prefix, which ends in a slash.
type table[V any] struct {
	db     *pebble.DB
	prefix string
	writes *pebble.WriteOptions
}

// get returns the zero value for an absent key.
func (t table[V]) get(key string) (value V, _ error) {
	encoded, closer, err := t.db.Get([]byte(t.prefix + key))
	if errors.Is(err, pebble.ErrNotFound) {
		return value, nil
	} else if err != nil {
		return value, err
	}
	defer closer.Close()
	err = json.Unmarshal(encoded, &value)
	return value, err
}

func (t table[V]) set(key string, value V) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return t.db.Set([]byte(t.prefix+key), encoded, t.writes)
}

func (t table[V]) delete(key string) error { return t.db.Delete([]byte(t.prefix+key), t.writes) }

func (t table[V]) each(visit func(key string, value V) error) error {
	lower, upper := []byte(t.prefix), []byte(t.prefix)
	upper[len(upper)-1]++
	rows, err := t.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	rows.First()
	for ; rows.Valid() && err == nil; rows.Next() {
		var value V
		if err = json.Unmarshal(rows.Value(), &value); err == nil {
			err = visit(string(rows.Key()[len(t.prefix):]), value)
		}
	}
	return errors.Join(err, rows.Close())
}
