package mirror

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/ops/remote"
)

// listings is where a run matches the two stores' listings. That is on a disk, so it needs neither order nor memory.
type listings struct {
	db  *pebble.DB
	dir string
}

// pair is a key as the two stores list it.
type pair struct {
	From remote.Look `json:",omitzero"`
	To   remote.Look `json:",omitzero"`
	// Vanished is set, in place of From, if the source has listed the key and then not found it.
	Vanished bool `json:",omitempty"`
}

func listingsIn(stateDir string) string { return filepath.Join(stateDir, "baton-listings") }

// openListings needs the state's lock, since it removes what an interrupted run has left.
func openListings(stateDir string) (*listings, error) {
	dir := listingsIn(stateDir)
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	options := databaseOptions(stateDir, vfs.Default, pebble.DefaultLogger)
	options.DisableWAL = true
	db, err := pebble.Open(dir, options)
	return &listings{db, dir}, err
}

func (l *listings) close() error { return errors.Join(l.db.Close(), os.RemoveAll(l.dir)) }

func (l *listings) of(bucket string) table[pair] {
	return table[pair]{l.db, bucket + "/", pebble.NoSync}
}

// list visits a whole bucket, or fails.
func list(ctx context.Context, store *remote.Store, bucket string, visit func(remote.Listed) error) error {
	for page, err := range store.Pages(ctx, remote.Listing{Bucket: bucket}) {
		if err != nil {
			return err
		}
		for _, file := range page {
			if err := visit(file); err != nil {
				return err
			}
		}
	}
	return nil
}
