package main

import (
	"context"
	"os"
	"runtime/debug"
	"time"

	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/sys/memory"
)

// resizeCacheEvery is short beside the time in which servers can fill an eighth of their machine's memory.
const resizeCacheEvery = 2 * time.Second

// tuneCollector leaves the collector alone if the operator has set GOGC, and reports whether it has tuned it.
func tuneCollector(plan memory.Plan, cached int64) bool {
	if os.Getenv("GOGC") != "" {
		return false
	}
	debug.SetGCPercent(plan.GCPercent(cached))
	return true
}

// keepResizingCache lends the cache of files the memory that the machine can spare.
func keepResizingCache(ctx context.Context, plan memory.Plan, blobs *blob.Client) {
	if plan.SpareCache == 0 {
		return
	}
	for ticks := time.Tick(resizeCacheEvery); ctx.Err() == nil; <-ticks {
		machine, _ := memory.ReadMachine() // a machine that does not say has nothing to spare
		held := blobs.CachedBytes()
		bound := plan.CacheBound(held, machine)
		blobs.LimitCache(bound)
		tuneCollector(plan, held)
		if bound < held {
			debug.FreeOSMemory()
		}
	}
}
