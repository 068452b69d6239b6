package control

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/internal/control/routes"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
)

func TestCreationsShareDeltas(t *testing.T) {
	withCluster(t, 9, Options{}, func(c *cluster) {
		before := c.config().Version
		c.create(5000)
		equal(c, "buckets", c.config().LastBucket, 5000)
		if deltas := c.config().Version - before; deltas > 5000/16 {
			c.Errorf("5000 creations by 64 clients took %d deltas", deltas)
		}
	})
}

func TestOneOfRacingCreationsWins(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		var clients sync.WaitGroup
		var answers [wire.Failed + 1]atomic.Int32
		for range 20 {
			clients.Go(func() { answers[c.change(wire.BucketChange{Name: "b"}).Status].Add(1) })
		}
		clients.Wait()
		equal(c, "OK and Exists", [2]int32{answers[wire.OK].Load(), answers[wire.Exists].Load()}, [2]int32{1, 19})
	})
}

func TestANewBucketNeedsThreeServersAndTwoUp(t *testing.T) {
	withCluster(t, 2, Options{}, func(c *cluster) {
		equal(c, "two servers", c.change(wire.BucketChange{Name: "a"}).Status, wire.NotReady)
		c.boot(3, true)
		c.kill(1)
		equal(c, "two up", c.change(wire.BucketChange{Name: "a"}).Status, wire.OK)
		c.kill(2)
		equal(c, "one up", c.change(wire.BucketChange{Name: "b"}).Status, wire.NotReady)
	})
}

func TestDeletion(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		c.move(api.Move{Routes: 1, In: time.Hour})
		id := c.route().Span.Bucket
		closing := wire.BucketChange{Action: wire.CloseBucket, ID: id}
		at := c.change(closing).Version
		last := c.route().Last()
		equal(c, "closed", last.Closed && last.FixedAt == at, true)
		c.boot(last.Owners[0], true)
		equal(c, "closing again", c.change(closing).Version, at)
		equal(c, "the last window after a restart", c.route().Last().Num, last.Num)

		equal(c, "reopen", c.change(wire.BucketChange{Action: wire.ReopenBucket, ID: id, ClosedAt: at}).Status, wire.OK)
		deleting := wire.BucketChange{Action: wire.DeleteBucket, ID: id, ClosedAt: at}
		equal(c, "delete when open", c.change(deleting).Status, wire.Conflict)
		again := c.change(closing).Version
		equal(c, "delete on an earlier check", c.change(deleting).Status, wire.Conflict)
		deleting.ClosedAt = again
		equal(c, "delete", c.change(deleting).Status, wire.OK)
		equal(c, "delete again", c.change(deleting).Status, wire.Absent)
		c.complete()
		c.create(1)
		equal(c, "the new bucket's id", c.route().Span.Bucket, id+1)
	})
}

func TestAClosedBucketReopensAndThenMoves(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		old := c.route()
		c.change(wire.BucketChange{Action: wire.CloseBucket, ID: old.Span.Bucket})
		c.move(api.Move{Routes: 1})
		time.Sleep(routes.ClosedFor - time.Second)
		equal(c, "closed", c.route().Last().Closed, true)
		time.Sleep(time.Second)
		r := c.route()
		equal(c, "closed later", r.Last().Closed, false)
		equal(c, "owners replaced", replaced(old.Last().Owners, r.Last().Owners), 1)
	})
}
