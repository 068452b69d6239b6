package control

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// The reading calls for eighths. But the first upper half moves whole, and cannot split until that move has completed.
func TestARouteThatSwampsItsOwnersSwampsNoOthersAsItSpreads(t *testing.T) {
	var largest float64
	withCluster(t, 24, Options{}, func(c *cluster) {
		c.create(1)
		r := c.routes()[0]
		id := r.Last().Owners[0]
		loads := []wire.RouteLoad{{Route: r.ID, Ops: 2000, Strain: 1}}
		from := wire.Sender{Server: id, Boot: c.config().Server(id).Boot}
		c.call(&wire.Request{From: from, Report: &wire.Report{Loads: loads}})
		time.Sleep(4 * time.Second)
		shares := map[config.ServerID]float64{}
		for _, part := range c.routes() {
			for _, owner := range part.Last().Owners {
				shares[owner] += part.Span.Share()
				largest = max(largest, shares[owner])
			}
		}
	})
	if largest == 0 || largest == 1 {
		t.Fatal("the bucket has not begun to spread")
	}
	var broken error
	if largest > 0.25 {
		broken = fmt.Errorf("after the first step, one server has %.0f%% of the bucket", 100*largest)
	}
	known.Bug(t, broken)
}

// slowAnswers is the way to a controller that takes some time for each answer.
type slowAnswers struct {
	*cluster
	takes time.Duration
}

func (n slowAnswers) Send(address string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	n.cluster.Send(address, req, timeout, func(reply *wire.Reply, err error) {
		if reply.Status == wire.OK && req.Admin != nil {
			time.Sleep(min(n.takes, timeout))
			if n.takes > timeout {
				reply, err = nil, wire.ErrTimeout
			}
		}
		done(reply, err)
	})
}

// A status walks every route, which can take seconds on a controller that is short of CPU. Fake time charges nothing for
// work, so the network adds those seconds. The client gives each walk up, and orders another.
func TestAStatusThatTakesTheControllerFourSecondsArrives(t *testing.T) {
	var err error
	withCluster(t, 3, Options{}, func(c *cluster) {
		status := func(takes time.Duration) error {
			_, err := admin.NewClient(c.rt, slowAnswers{c, takes}, []string{"0", "1"}).Status()
			return err
		}
		equal(c, "the error of a quicker status", status(2*time.Second), nil)
		err = status(4 * time.Second)
	})
	known.Bug(t, err)
}
