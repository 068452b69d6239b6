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
	// On a link that stalls, a backlog would overflow the queues and make writes late. So beyond fewReads,
	// the reads under way times the grace stay below readGrace, and the rest wait here.
	fewReads, readGrace = 64, 128 * stalledGrace
	// readLease is how long a read counts at most, so that the calls to a route which hangs shut no others out.
	readLease = 500 * time.Millisecond
)

// readWindow bounds the reads that await an answer. A read costs little until then. So while the servers are slow,
// the queue would start a whole backlog, whose answers would then overrun the memory.
//
// The servers do not see the reads that wait here, and so cannot refuse an overload of them. The window does, by their rule.
type readWindow struct {
	*turns.Queue
	grace func() time.Duration
}

func newReadWindow(width int, grace func() time.Duration) readWindow {
	fits := func(underWay, _ turns.Work) bool {
		return underWay < turns.Work(width) && (underWay < fewReads || time.Duration(underWay)*grace() < readGrace)
	}
	return readWindow{turns.New(env.Real(0), turns.Options{Fits: fits, FewWaiters: width, MostWaiters: math.MaxInt32}), grace}
}

// enter returns what to call once the read has its answer. While the gateway is itself behind or needs a grace,
// the servers may have room, and it refuses nothing.
func (w readWindow) enter(ctx context.Context, bucket string, behind bool) (answered func(), _ error) {
	grace := w.grace()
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
