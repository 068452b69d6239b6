package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"baton.example/baton/internal/server"
	"baton.example/baton/internal/store/records"
)

const (
	damagedCheckEvery    = time.Second
	damagedComplainEvery = time.Minute
)

// deleteDamagedWhenFull keeps the stores that were set aside until their room is needed and two other servers hold
// all that they held. A disk that was over half full cannot catch up beside its old files.
func deleteDamagedWhenFull(ctx context.Context, dir string, node *server.Server, log *slog.Logger) {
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
		if !node.Store.Full() {
			continue
		}
		err := node.CheckLostDiskIsRedundant()
		if err == nil {
			err = removeAll(paths)
		}
		if err == nil {
			log.Warn("deleted the damaged stores to make room, since two other servers hold all that they held", "paths", paths)
			return
		}
		if time.Since(complained) >= damagedComplainEvery {
			log.Warn("the disk is full, and the damaged stores are kept", "paths", paths, "reason", err)
			complained = time.Now()
		}
	}
}

func removeAll(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
