package gateway

import (
	"context"
	"math"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/turns"
)

const (
	readsPerCore = 256
	// readLease is how long a read counts at most, so that the calls to a route which hangs shut no others out.
	readLease = 500 * time.Millisecond
)

// readWindow bounds the reads that await an answer. A read costs little until then. So while the servers are slow,
// the queue would start a whole backlog, whose answers would then overrun the memory.
//
// The servers do not see the reads that wait here, and so cannot refuse an overload of them. The window does, by their rule.
type readWindow struct{ *turns.Queue }

func newReadWindow(width int) readWindow {
	o := turns.Options{Fits: turns.Width(turns.Work(width)), FewWaiters: width, MostWaiters: math.MaxInt32}
	return readWindow{turns.New(env.Real(0), o)}
}

// enter returns what to call once the read has its answer. While the gateway is itself behind or needs a grace,
// the servers may have room, and it refuses nothing.
func (w readWindow) enter(ctx context.Context, bucket string, behind bool, grace time.Duration) (answered func(), _ error) {
	turn := &turns.Turn{Bucket: extension.KeyHash(bucket), Work: 1, Begun: behind || grace > 0}
	if !w.TryEnter(turn) {
		defer context.AfterFunc(ctx, func() { w.Cancel(turn) })()
		if err := w.Enter(turn); err != nil {
			return nil, err
		}
	}
	expiry := time.AfterFunc(readLease+grace, func() { w.Leave(turn) })
	return func() {
		if expiry.Stop() {
			w.Leave(turn)
		}
	}, nil
}
