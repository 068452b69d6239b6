package main

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

// pausePerServer keeps the controller to 20 statuses a second, even if every server is waiting.
const pausePerServer = 50 * time.Millisecond

// completeSinceStart returns a check that passes once this process has seen what `baton wait --until complete` waits for.
// It then passes for good: a supervisor that routes by it must not drop every server when one fails.
// The wait begins with the first check, so it costs nothing where nobody asks.
func completeSinceStart(ctx context.Context, operator *admin.Client) func() bool {
	var seen atomic.Bool
	pause := func(s *api.Status) { time.Sleep(time.Duration(len(s.Servers)) * pausePerServer) }
	begin := sync.OnceFunc(func() {
		go func() {
			_, err := operator.Wait(ctx, api.Complete, math.MaxInt64, pause)
			seen.Store(err == nil)
		}()
	})
	return func() bool {
		begin()
		return seen.Load()
	}
}
