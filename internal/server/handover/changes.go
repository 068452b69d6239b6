package handover

import (
	"sync"

	"github.com/tidwall/btree"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/sys/env"
)

// plainBatch is how many other routes may be looked at before one that has just been fenced.
const plainBatch = 32

// Changes collects the routes whose assignment must be worked out again.
type Changes struct {
	signal env.Signal
	mu     sync.Mutex
	routes btree.Set[config.RouteID]
	fenced []config.RouteID // at most one for each window of a route
}

// NewChanges returns an empty set.
func NewChanges(tasks *env.Group) *Changes { return &Changes{signal: tasks.NewSignal()} }

// Add never blocks, and may be called under any lock.
func (c *Changes) Add(id config.RouteID) {
	c.mu.Lock()
	c.routes.Insert(id)
	c.mu.Unlock()
	c.signal.Notify()
}

// Fenced is Add for a route whose fence has risen. Busy routes get their first request soonest, so pulling in this
// order settles most of the traffic with the first few routes.
func (c *Changes) Fenced(id config.RouteID) {
	c.mu.Lock()
	c.fenced = append(c.fenced, id)
	c.mu.Unlock()
	c.signal.Notify()
}

// change is a route to look at.
type change struct {
	route  config.RouteID
	fenced bool
}

// take returns the fenced routes in order, and some of the others.
func (c *Changes) take() (taken []change) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range c.fenced {
		c.routes.Delete(id)
		taken = append(taken, change{id, true})
	}
	c.fenced = nil
	for range min(plainBatch, c.routes.Len()) {
		id, _ := c.routes.PopMin()
		taken = append(taken, change{id, false})
	}
	return taken
}
