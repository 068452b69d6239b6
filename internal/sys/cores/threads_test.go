package cores

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestThreadsFollowTheLoadAndTheCountStays(t *testing.T) {
	all := runtime.GOMAXPROCS(0)
	if all < 2 || all != Count() {
		t.Skip("it needs the cores that the process began with, and two of them")
	}
	await := func(what string, want int) {
		t.Helper()
		for began := time.Now(); runtime.GOMAXPROCS(0) != want; time.Sleep(20 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("%s there are %d threads, and not %d", what, runtime.GOMAXPROCS(0), want)
			}
		}
	}
	defer runtime.GOMAXPROCS(all)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	threads := NewThreads(Relaying)
	tasks.Go(func() { threads.Follow(ctx) })
	await("with no load", 1)
	if Count() != all {
		t.Errorf("the count has gone from %d to %d", all, Count())
	}
	for range 8 * all {
		tasks.Go(func() {
			for ctx.Err() == nil && runtime.GOMAXPROCS(0) < all {
				for began := time.Now(); time.Since(began) < time.Millisecond; {
					Used()
				}
				threads.Notice()
				runtime.Gosched()
			}
		})
	}
	await("under load", all)
}
