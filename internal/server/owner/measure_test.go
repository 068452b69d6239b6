package owner

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// The other two owners may have acknowledged the write, and the counts of a split bucket are summed.
func TestTheCountOfASplitBucketWaitsForAWriteThatIsSyncing(t *testing.T) {
	r := newRig(t)
	r.change(config.Delta{Split: []config.RouteID{1}})
	r.want(r.commit(r.under("a"), "a", 1), wire.OK)
	r.disk.SetSyncTime(time.Second)
	r.process.Go(func() { r.Commit(commitOf(r.under("b"), "b", 1)) })
	r.world.Run(10 * time.Millisecond)

	var reply *wire.Reply
	r.do(func() { reply = r.Measure(&wire.Measure{Buckets: []record.BucketID{1}}) })
	if len(reply.Held) != 1 || reply.Held[0].Files != 2 {
		t.Fatalf("the count lags: %+v", reply.Held)
	}
}
