package main

import (
	"fmt"
	"log/slog"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
)

// checkDirs comes before anything is written to a directory.
func (f *serverFlags) checkDirs() error {
	if err := pieces.CheckDirs(f.name, f.dirs, records.Folder); err != nil {
		return fmt.Errorf("--dir: %w", err)
	}
	return nil
}

// openPieces leaves out a disk that does not work, and fails if none does.
func (f *serverFlags) openPieces(rt env.Runtime, log *slog.Logger, erasure *server.Erasure) (*pieces.Store, error) {
	return pieces.Open(pieces.Options{
		Runtime: rt, Log: log, EraseWithin: erasure.Within,
		Disks:  pieces.Directories{Paths: f.dirs, Owner: f.name, IndexCache: f.plan.PieceIndexCache}.Disks(),
		Tuning: pieces.Tuning{QueueBytes: max(f.plan.PieceQueue/int64(len(f.dirs)), 4*record.MaxBlobSize)},
	})
}

// allDisks is a server's space as the monitor shows it: that of its records and its pieces together.
type allDisks struct {
	records *records.Store
	pieces  *pieces.Store
}

func (a allDisks) Usage() (used, free int64) {
	used, free = a.records.Usage()
	for i, d := range a.pieces.Disks() {
		used += d.Used
		if i > 0 { // the records have measured the first
			free += d.Free
		}
	}
	return used, free
}

func (a allDisks) Full() bool {
	var most int64
	for _, d := range a.pieces.Disks() {
		most = max(most, d.Room)
	}
	return a.records.Full() || most < record.MaxBlobSize
}
