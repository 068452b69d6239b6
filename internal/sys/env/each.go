package env

import "sync/atomic"

// Each calls f for every item, in up to workers tasks at once, and returns when all the calls have.
func Each[T any](rt Runtime, items []T, workers int, f func(T)) {
	workers = min(workers, len(items))
	var taken atomic.Int64
	ended := NewMailbox[struct{}](rt)
	for range workers {
		rt.Go(func() {
			for i := taken.Add(1); i <= int64(len(items)); i = taken.Add(1) {
				f(items[i-1])
			}
			ended.Put(struct{}{})
		})
	}
	for range workers {
		ended.Take(Forever)
	}
}
