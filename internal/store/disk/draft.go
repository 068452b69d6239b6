package disk

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/sys/pebblefs"
)

// OpenDraft opens an index without taking any room on its device. Changes stay in memory, and Flush fails.
// It is for one task, which must stop at its first Abort.
func OpenDraft(files vfs.FS, dir string, log *slog.Logger) (Index, error) {
	if err := checkStamps(files, dir); err != nil {
		return nil, err
	}
	files = withoutStamps{withoutLog{files}}
	if err := syncManifest(files, dir); err != nil {
		return nil, err
	}
	db, err := pebble.Open(dir, &pebble.Options{
		FS: files, ReadOnly: true, MaxOpenFiles: CachedFiles(), Logger: pebbleLogger{log, func(error) {}},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // the read fails too
	})
	if err != nil {
		return nil, err
	}
	batch := db.NewIndexedBatch()
	return draft{&pebbleTxn{pebbleRows: pebbleRows{batch}, batch: batch}, db}, nil
}

// syncManifest keeps a power loss from taking back what a draft has read.
func syncManifest(files vfs.FS, dir string) error {
	found, err := pebble.Peek(dir, files)
	if err != nil {
		return err
	}
	manifest, err := files.Open(found.ManifestFilename)
	if err != nil {
		return err
	}
	return errors.Join(manifest.Sync(), manifest.Close(), pebblefs.SyncDir(files, dir))
}

// draft is an index whose transactions are all one, which never ends.
type draft struct {
	*pebbleTxn
	db *pebble.DB
}

func (d draft) Begin() (Txn, error)   { return d, nil }
func (d draft) Commit() error         { return d.err }
func (draft) Abort()                  {}
func (draft) Accept()                 {}
func (draft) Flush() error            { return pebble.ErrReadOnly }
func (draft) Purge(func() bool) error { return pebble.ErrReadOnly }
func (draft) CheckFiles() error       { return nil }
func (d draft) Size() int64           { return int64(d.db.Metrics().DiskSpaceUsage()) }
func (d draft) Close() error          { return errors.Join(d.batch.Close(), d.db.Close()) }
