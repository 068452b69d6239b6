package coord

import (
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// A Renewer asks once in renewalGap, and for maxRenewals routes at a time.
const (
	renewalGap  = time.Second
	maxRenewals = 500
)

// Renewer asks the controller for new floors ahead of their time. Its zero value is ready for use.
type Renewer struct{ asking atomic.Bool }

// Ask sends the Floors of a change as a RenewRoutes, and does not wait. Whoever still lacks a floor later asks again.
func (r *Renewer) Ask(c *Coordinator, change wire.BucketChange) {
	floors := change.Floors
	if len(floors) == 0 || !r.asking.CompareAndSwap(false, true) {
		return
	}
	if len(floors) > maxRenewals { // a batch at random, since some routes cannot be renewed for hours
		batches := uint64(len(floors)-1)/maxRenewals + 1
		floors = floors[c.Runtime.Uint64()%batches*maxRenewals:]
	}
	change.Action, change.Floors = wire.RenewRoutes, floors[:min(len(floors), maxRenewals)]
	c.Runtime.Go(func() {
		_, _ = c.Control.Call(&wire.Request{Bucket: &change}, renewalGap, renewalGap)
		env.Sleep(c.Runtime, renewalGap)
		r.asking.Store(false)
	})
}
