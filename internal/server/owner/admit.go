package owner

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
)

// configWait is how long a request waits for the config that fixed its window.
const configWait = 500 * time.Millisecond

// access is what a request wants of a route.
type access uint8

const (
	follow  access = iota // pre-copy, repair and completion obey the fence without raising it
	look                  // a count does the same, but a request waits for it
	pull                  // raises the fence
	inspect               // upkeep raises the fence, and waits for the pull after a restart
	serve                 // a query or commit does the same, and counts as the route's traffic
)

// admission is the decision on one request.
type admission struct {
	wire.ScanVerdict
	route  *config.Route
	held   *holding // good only while the lock is held
	span   record.Span
	counts bool            // this server is a voter of the request's window
	synced *records.Ticket // the answer waits for this
	// floorSince is a time at which the request's floor had been reached.
	floorSince time.Duration
	// wrote says that the request has queued a batch, and wroteAt when.
	wrote   bool
	wroteAt time.Duration
	// rides says that the request is a bid which has not waited for its turn, since a head has invited it.
	// behind is then that head.
	rides  bool
	behind wire.Acceptance
}

func (a admission) reply() *wire.Reply {
	return &wire.Reply{Status: a.Status, Fence: a.Fence, Since: a.Since}
}

// refusal returns why a request under u cannot be taken now, or OK.
func (o *Owner) refusal(v view, u wire.Under) wire.Status {
	switch {
	case v.config.Version < u.Config, v.config.Server(o.Self).Boot != o.Boot:
		return wire.NotReady
	case v.route == nil:
		return wire.NoRoute
	case v.aside:
		return wire.NotReady
	case u.Floor < v.mark():
		return wire.BelowMark
	case u.Window < v.fence():
		return wire.Redirect
	}
	return wire.OK
}

func (v view) mark() record.WindowNum {
	if v.holding == nil {
		return v.route.Floor()
	}
	return v.Mark
}

// fence is never below the floor: every owner of the floor's window has raised its own, and nobody else holds records
// from before it.
func (v view) fence() record.WindowNum {
	if v.holding == nil {
		return v.route.Floor()
	}
	return max(v.Fence, v.route.Floor())
}

// admit is rule 1. The caller holds the lock.
func (o *Owner) admit(u wire.Under, how access) (a admission) {
	v := o.applyConfig(u.Route)
	a.Status = o.refusal(v, u)
	if a.Status != wire.OK {
		if a.Status == wire.Redirect {
			a.Fence = v.fence()
		}
		return a
	}
	if how < pull && u.Floor > v.route.Floor() {
		// A planned owner that has yet to hear of the floor still has records that it is about to drop,
		// and the reader may have forgotten the tombstones that cancel them.
		a.Status = wire.NotReady
		return a
	}
	window := v.route.Window(u.Window)
	if window == nil || window.FixedAt != u.FixedAt {
		a.Status = wire.Conflict // the sender's config and ours have forked
		return a
	}
	o.hold(&v)
	if how >= pull && u.Window > v.Fence {
		v.raiseFence(u.Window)
		o.save(v.holding)
		o.Fenced(u.Route)
	}
	a.Since, a.span, a.synced = v.config.Since(v.route, o.Self), v.Span, v.saved
	a.route, a.held, a.floorSince = v.route, v.holding, v.floorSince
	if u.Floor > v.Floor {
		a.floorSince = o.Runtime.Elapsed()
	}
	a.counts = window.Counts(o.Self, a.Since)
	if how == serve {
		v.served++
		o.served.Add(1)
	}
	if how >= inspect && a.counts && o.catchingUp(v) {
		a.Status = wire.NotReady
	}
	return a
}

// catchingUp reports whether this server owned the route before it booted and has not pulled since (rule 8).
func (o *Owner) catchingUp(v view) bool {
	return v.pulled == 0 && v.PulledIn != o.Boot && o.ownedBeforeBoot(v.route)
}

func (o *Owner) ownedBeforeBoot(r *config.Route) bool {
	return r != nil && r.OwnedBefore(o.Self, o.Boot)
}

// enter admits a request and, in the same step, queues the batch that write returns, if any. write may still refuse it.
// It returns once all that the request may see or has written is synced.
func (o *Owner) enter(u wire.Under, key record.Key, write func(*admission) *records.Batch) (admission, error) {
	return o.await(o.queue(u, key, write))
}

// queue is the first half of enter, and await the second.
func (o *Owner) queue(u wire.Under, key record.Key, write func(*admission) *records.Batch) admission {
	how := serve
	if key == record.MetersKey(key.Bucket) {
		how = inspect // or keeping count of a bucket's traffic would add to it
	}
	o.Feed.Await(u.Config, configWait)
	o.mu.Lock()
	a := o.admit(u, how)
	if a.Status == wire.OK && write != nil {
		if b := write(&a); b != nil {
			a.wrote, a.wroteAt = true, o.Runtime.Elapsed()
			a.synced = o.Store.Submit(*b)
		}
	}
	o.mu.Unlock()
	return a
}

func (o *Owner) await(a admission) (admission, error) {
	if a.Status != wire.OK {
		return a, nil
	}
	if a.wrote {
		defer func() { o.syncs.Observe(o.Runtime.Elapsed() - a.wroteAt) }()
	}
	return a, a.synced.Wait()
}

// recheck decides again after a read, which runs outside the lock. If the fence or the mark has risen meanwhile,
// the read may have seen what a later window merged, or missed what a later floor dropped.
func (o *Owner) recheck(u wire.Under, verdict *wire.ScanVerdict) {
	o.mu.Lock()
	defer o.mu.Unlock()
	v := o.applyConfig(u.Route)
	verdict.Status = o.refusal(v, u)
	if verdict.Status == wire.Redirect {
		verdict.Fence = v.fence()
	}
}
