// Package host is what a server's process does on a real machine, and the simulator does not run:
// opening its directory, and sharing out its descriptors.
package host

import (
	"errors"
	"log/slog"
	"time"

	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/memory"
)

// OpenStore treats a damaged log, index or key as a lost disk: the server starts empty, and fails the disk check.
func OpenStore(
	rt env.Runtime, dir string, ring keyfile.Ring, plan memory.Plan, synced func(took time.Duration), log *slog.Logger,
) (*records.Store, error) {
	tuning := records.Tuning{IndexCache: plan.IndexCache, RowCache: plan.RowCache, LaneQueue: plan.LaneQueue, Synced: synced}
	st, err := records.OpenDir(rt, dir, ring, log, tuning)
	if !errors.Is(err, records.ErrCorrupt) {
		return st, err
	}
	log.Error("the stored data is damaged; setting it aside as store.damaged and starting empty", "error", err)
	if err := records.SetAside(dir); err != nil {
		return nil, err
	}
	return records.OpenDir(rt, dir, ring, log, tuning)
}
