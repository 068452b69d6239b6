package lifecycle

import (
	"time"

	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

const (
	// mostWriters is enough for the rate to depend on the cores, and not on how long a sync takes.
	mostWriters = 128
	// Each write is charged to the pacer as writeCost, writesPerPause at a time. So a server with no core to spare
	// starts at most 800 a second, and one with idle cores more.
	writeCost, writesPerPause = 125 * time.Microsecond, 8
)

// writers runs the writes of one pass side by side, whichever buckets they are for. One task starts them and waits for them.
// It stops waiting if the server stops: a write may wait long for a quorum, and may be broken off anywhere.
type writers struct {
	Options
	ended            *env.Mailbox[struct{}]
	started, running int
}

func (o Options) newWriters() *writers {
	return &writers{Options: o, ended: env.NewMailbox[struct{}](o.Runtime)}
}

func (w *writers) start(write func()) {
	w.started++
	if w.started%writesPerPause == 0 {
		w.Tasks.Sleep(w.Owner.Store.Pacer.Pause(pace.Chore, writesPerPause*writeCost))
	}
	w.waitForAllBut(mostWriters - 1)
	if w.Tasks.Stopped() {
		return
	}
	w.running++
	w.Runtime.Go(func() {
		write()
		w.ended.Put(struct{}{})
	})
}

func (w *writers) waitForAllBut(n int) {
	for w.running > n && !w.Tasks.Stopped() {
		if _, ok := w.ended.Take(tick); ok {
			w.running--
		}
	}
}

func writeEach[T any](o Options, items []T, write func(T)) {
	if len(items) == 0 {
		return
	}
	w := o.newWriters()
	for _, item := range items {
		w.start(func() { write(item) })
	}
	w.waitForAllBut(0)
}
