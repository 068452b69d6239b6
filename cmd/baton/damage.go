package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"time"

	"baton.example/baton/internal/server"
	"baton.example/baton/internal/store/records"
)

const (
	damagedCheckEvery    = time.Second
	damagedComplainEvery = time.Minute
)

// deleteDamagedWhenDue keeps the stores that were set aside until they must go and two other servers hold all that
// they held. They must go when their room is needed, since a disk that was over half full cannot catch up beside its old
// files, and when erase-within calls for it, since nothing erases from them the files that are deleted.
func deleteDamagedWhenDue(ctx context.Context, dir string, node *server.Server, log *slog.Logger) {
	paths, err := records.Damaged(dir)
	if err != nil {
		log.Error("cannot look for damaged stores", "error", err)
	}
	var complained time.Time
	for len(paths) > 0 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(damagedCheckEvery):
		}
		expired := anyOlderThan(paths, node.Objects().Config().Settings.StoreDeadline())
		if !expired && !node.Store.Full() {
			continue
		}
		err := node.CheckLostDiskIsRedundant()
		if err == nil {
			err = removeAll(paths)
		}
		node.KeepsExpiredStore.Store(expired && err != nil)
		if err == nil {
			log.Warn("deleted the damaged stores, since two other servers hold all that they held", "paths", paths, "expired", expired)
			return
		}
		if time.Since(complained) >= damagedComplainEvery {
			log.Warn("the damaged stores are kept, though the disk is full or they have expired", "paths", paths, "reason", err)
			complained = time.Now()
		}
	}
}

// anyOlderThan goes by when each directory last changed, which is no later than when it was set aside.
func anyOlderThan(paths []string, age time.Duration) bool {
	return slices.ContainsFunc(paths, func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && time.Since(info.ModTime()) > age
	})
}

func removeAll(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
