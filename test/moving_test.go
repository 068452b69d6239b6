package test

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/proto/api"
)

// keepMoving orders a move of a random bucket twice a second.
func (c *cluster) keepMoving(buckets []string) (stop func()) {
	const seed = 1
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		rng, moves := rand.New(rand.NewPCG(seed, 0)), 0
		for ; bench.Sleep(ctx, 500*time.Millisecond); moves++ {
			m := api.Move{Bucket: buckets[rng.IntN(len(buckets))], Replace: 1 + rng.IntN(3), In: 2 * time.Second}
			if _, err := c.operator.Move(m); err != nil {
				c.t.Errorf("moving %s: %v", m.Bucket, err)
			}
		}
		c.logf("%d moves were ordered, with seed %d", moves, seed)
	})
	return func() { cancel(); group.Wait() }
}
