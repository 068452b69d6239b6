// Package owner is the gate between the protocol and one server's records. Whatever reads or changes them passes it,
// and it keeps the fence (rule 1), the mark and the floor (rule 7), and the silence after a restart (rule 8).
//
// One lock orders the decisions, and each decision's write is queued in the store's journal before the lock is
// released. So the disk sees them in the order in which they were made: nothing admitted before a fence lands after it.
package owner

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tidwall/btree"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
)

// Options are the parts of a booted server that an Owner needs.
type Options struct {
	Runtime env.Runtime
	Store   *records.Store
	Feed    *feed.Feed // at Boot or later
	Self    config.ServerID
	Boot    config.Version
	// Page is how many keys one page of a scan holds. It bounds how long a pull can wait behind a pre-copy.
	Page int
	// Fenced is told when a route's fence rises, and Progressed when there is something to report. Neither may block.
	Fenced     func(config.RouteID)
	Progressed func()
	// BorrowBodies fills in the inline bodies that entries lack from other servers. It reports whether every one that
	// is still lacking has been overwritten on a fellow owner.
	BorrowBodies func([]record.Entry) bool
}

// Owner is safe for concurrent use.
type Owner struct {
	Options

	mu         sync.Mutex
	held       btree.Map[config.RouteID, *holding]
	buckets    map[record.BucketID][]*holding // the same holdings
	unreported btree.Set[config.RouteID]

	stagingMu sync.Mutex
	staging   map[wire.Chunk]*records.Ticket // the chunks on their way to the disk
	released  []record.BlobID                // the last few
}

// Open loads the routes' states. A floor that has risen is applied when its route is next looked at, for any reason.
func Open(opts Options) (*Owner, error) {
	values, err := opts.Store.Values(statePrefix)
	if err != nil {
		return nil, fmt.Errorf("loading routes: %w", err)
	}
	o := &Owner{Options: opts, buckets: map[record.BucketID][]*holding{}, staging: map[wire.Chunk]*records.Ticket{}}
	loaded := opts.Store.Submit(records.Batch{})
	for _, v := range values {
		s, err := decodeState(v)
		if err != nil {
			return nil, err
		}
		o.add(&holding{state: s, saved: loaded})
	}
	return o, nil
}

// Held returns the routes whose records this server may hold.
func (o *Owner) Held() []config.RouteID {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.held.Keys()
}

func (o *Owner) add(h *holding) {
	o.held.Set(h.Route, h)
	o.buckets[h.Span.Bucket] = append(o.buckets[h.Span.Bucket], h)
}

func (o *Owner) remove(h *holding) {
	o.held.Delete(h.Route)
	b := h.Span.Bucket
	if o.buckets[b] = slices.DeleteFunc(o.buckets[b], func(other *holding) bool { return other == h }); len(o.buckets[b]) == 0 {
		delete(o.buckets, b)
	}
}

// save queues a write of h's state. The caller holds the lock.
func (o *Owner) save(h *holding) {
	h.saved, h.cursorsMoved = o.Store.Submit(records.Batch{Values: []records.Value{h.value()}}), false
}

// view is a route as one decision sees it.
type view struct {
	config *config.Config
	route  *config.Route // nil if the config has no such route
	*holding
}

// look returns the route under the newest config, with that config's splits and floor applied. holding is nil if nothing is held.
// The caller holds the lock, so decisions see configs in order.
func (o *Owner) look(id config.RouteID) view { return o.lookIn(o.Feed.Current(), id) }

// lookUp is look for the route that has a key now.
func (o *Owner) lookUp(k record.Key) view {
	c := o.Feed.Current()
	if r := c.RouteOf(k); r != nil {
		return o.lookIn(c, r.ID)
	}
	return view{config: c}
}

func (o *Owner) lookIn(c *config.Config, id config.RouteID) view {
	v := view{config: c, route: c.Route(id)}
	h, _ := o.held.Get(id)
	switch {
	case h != nil && v.route == nil:
		o.inherit(c, h.Span.Bucket)
		h, _ = o.held.Get(id)
	case h == nil && v.route != nil && !v.route.Span.Whole():
		o.inherit(c, v.route.Span.Bucket)
		h, _ = o.held.Get(id)
	}
	if h != nil && o.applyFloor(h, v.route) {
		v.holding = h
	}
	return v
}

// hold makes sure that a route has a state on disk before any of its records.
func (o *Owner) hold(v *view) {
	if v.holding == nil {
		r := v.route
		v.holding = &holding{state: state{Route: r.ID, Span: r.Span, Floor: r.Floor(), Mark: r.Floor()}}
		o.add(v.holding)
		o.save(v.holding)
	}
}
