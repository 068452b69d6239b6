package records

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/env"
)

// The store's own directories, within the one that it is given.
const (
	storeDir = "store"
	indexDir = "index" // within storeDir
)

// OpenDir opens the store in dir on the real disk, and locks it against other processes.
// If the disk fails later, the store logs why and ends the process.
func OpenDir(rt env.Runtime, dir string, ring keyfile.Ring, log *slog.Logger, tuning Tuning) (*Store, error) {
	return openDir(rt, dir, ring, log, tuning, func(err error) {
		log.Error("stopping, since the disk cannot be trusted", "error", err)
		os.Exit(1)
	})
}

func openDir(rt env.Runtime, dir string, ring keyfile.Ring, log *slog.Logger, tuning Tuning, exit func(error)) (*Store, error) {
	files, err := disk.OpenTimedDir(filepath.Join(dir, storeDir), tuning.Synced)
	if err != nil {
		return nil, err
	}
	key, err := Unlock(files, ring)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", filepath.Join(dir, storeDir), err), files.Close())
	}
	rewrapDamaged(dir, ring, log)
	// This comes before Pebble, whose background work could meet the damage again and end the process at every start.
	if err := checkNotCondemned(files); err != nil {
		return nil, errors.Join(err, files.Close())
	}
	fatal := func(err error) {
		condemn(files, err, log)
		exit(err)
	}
	indexFiles := disk.AwaitingRoom(disk.RealIndexFiles(), func() bool {
		awaitRoom(rt, files, log)
		return true
	})
	indexFiles = disk.Encrypting(indexFiles, key)
	indexPath := filepath.Join(dir, storeDir, indexDir)
	o := Options{Runtime: rt, Disk: files, Key: key, Log: log, Fatal: fatal, Tuning: tuning}
	if free, capacity, err := files.Space(); err == nil && free < tuning.withDefaults(capacity).SegmentSize {
		if o.Index, err = disk.OpenDraft(indexFiles, indexPath, log); err == nil {
			err = makeRoomToStart(o)
		}
		if err != nil {
			log.Warn("cannot make room on a full disk before the start", "error", err)
		}
	}
	o.Index, err = disk.OpenPebble(indexFiles, indexPath, cmp.Or(tuning.IndexCache, 256<<20), log, fatal)
	if err != nil {
		return nil, errors.Join(err, files.Close())
	}
	return Open(o)
}
