package control

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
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
