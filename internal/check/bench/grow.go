package bench

import "context"

// Grow writes more files, each under a key of its own that nothing overwrites, dealt evenly into the buckets.
func (b *Bench) Grow(ctx context.Context, files int) error {
	return b.each(ctx, "writing more files", files, nil, func(c *caller, _ int) error {
		n := b.calls.Add(1)
		return c.put(keyID{int32(scatter(n) % uint64(b.workload.Buckets)), newKeys, n}, putOptions{})
	})
}
