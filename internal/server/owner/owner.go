// Package owner is the gate between the protocol and one server's records. Whatever reads or changes them passes it,
// and it keeps the fence (rule 1), the mark and the floor (rule 7), and the silence after a restart (rule 8).
//
// One lock orders the decisions, and each decision's write is queued in the store's journal before the lock is
// released. So the disk sees them in the order in which they were made: nothing admitted before a fence lands after it.
package owner

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/idmap"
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
	// Cores is how many the process may use.
	Cores int
	// Fenced is told when a route's fence rises, and Progressed when there is something to report. Neither may block.
	Fenced     func(config.RouteID)
	Progressed func()
	// BorrowBodies fills in the inline bodies that entries lack from other servers. It reports whether every one that
	// is still lacking has been overwritten on a fellow owner.
	BorrowBodies func([]record.Entry) bool
	// HasShownUp is that of package peers. It must not block.
	HasShownUp func(*config.Config, config.ServerID) bool
	// RaiseCeiling, if set, is told of a bound on the proposals' counters, before any above the last bound is answered.
	// It must not block. Forgotten is that bound from the earlier processes of this boot.
	RaiseCeiling func(counter uint64)
	Forgotten    uint64
}

// Owner is safe for concurrent use.
type Owner struct {
	Options

	mu         sync.Mutex
	held       idmap.Map[config.RouteID, holding]
	buckets    map[record.BucketID][]*holding // the same holdings
	unreported btree.Set[config.RouteID]
	ceiling    uint64 // as last told to RaiseCeiling

	queues    queues
	holds     holds
	rivalries rivalries
	// mayHaveBackups is cleared for good once no route has records from before a lost disk.
	mayHaveBackups atomic.Bool
	// noBackupsIn is a config under which no route is aside or a backup. Only another config can change that.
	noBackupsIn atomic.Uint64
	// syncs is how long queries and commits wait for what they write.
	syncs env.Usual
	// served is the sum of the holdings' own.
	served  atomic.Int64
	changed changeTimes
}

// Open loads the routes' states. A floor that has risen meanwhile is applied before the next decision on its route.
func Open(opts Options) (*Owner, error) {
	states, err := loadStates(opts.Store)
	if err != nil {
		return nil, err
	}
	o := &Owner{Options: opts, queues: newQueues(opts), ceiling: opts.Forgotten, buckets: map[record.BucketID][]*holding{}}
	loaded := opts.Store.Submit(records.Batch{})
	for _, s := range states {
		o.add(&holding{state: s, saved: loaded, loaded: true})
	}
	o.mayHaveBackups.Store(true)
	return o, nil
}

// Held returns the routes whose records this server may hold.
func (o *Owner) Held() []config.RouteID {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.held.Keys()
}

func (o *Owner) add(h *holding) {
	h.since = o.Runtime.Elapsed()
	h.floorSince = h.since
	o.held.Set(h.Route, h)
	o.buckets[h.Span.Bucket] = append(o.buckets[h.Span.Bucket], h)
}

func (o *Owner) remove(h *holding) {
	o.held.Delete(h.Route)
	b := h.Span.Bucket
	o.buckets[b] = slices.DeleteFunc(o.buckets[b], func(other *holding) bool { return other == h })
	if len(o.buckets[b]) == 0 {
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
	// aside says that the route has records here which nothing may use or change. holding is then nil.
	aside bool
}

// applyConfig brings a route's state up to the newest config, and returns it. holding is nil if nothing is held.
// Every decision starts here, under the lock, so decisions see configs in order. It may drop the route's records.
func (o *Owner) applyConfig(id config.RouteID) view { return o.apply(o.Feed.Current(), id) }

// ApplyConfig applies the newest config's splits and floor to a route, and returns how far this server has come with it.
// If the floor has risen to a window that this server did not finish, the route's records are dropped.
func (o *Owner) ApplyConfig(id config.RouteID) Milestones {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.applyConfig(id).milestones()
}

// apply is applyConfig for a config that the caller has read under the lock.
func (o *Owner) apply(c *config.Config, id config.RouteID) view {
	v := view{config: c, route: c.Route(id)}
	h := o.applySplits(v, id)
	v.aside = h != nil && o.isAside(v, h)
	if h != nil && !v.aside && o.applyFloor(h, v.route) {
		v.holding = h
	}
	return v
}

// applySplits returns a route's holding, or nil, once any split that made or ended the route has been applied.
func (o *Owner) applySplits(v view, id config.RouteID) *holding {
	h := o.held.Get(id)
	switch {
	case h != nil && v.route == nil:
		o.inherit(v.config, h.Span.Bucket)
	case h == nil && v.route != nil && !v.route.Span.Whole():
		o.inherit(v.config, v.route.Span.Bucket)
	default:
		return h
	}
	return o.held.Get(id)
}

// hold makes sure that a route has a state on disk before any of its records.
func (o *Owner) hold(v *view) {
	if v.holding == nil {
		r := v.route
		v.holding = &holding{state: state{Route: r.ID, Span: r.Span, Floor: r.Floor(), Mark: r.Floor()}}
		o.add(v.holding)
		o.save(v.holding)
		// Counting begins before the records arrive, so that the bucket's quota needs no scan once they have.
		if b := v.config.Bucket(r.Span.Bucket); b != nil && len(b.Routes) > 1 && b.Quota != (config.Quota{}) {
			o.Store.CountBySlices(b.ID)
		}
	}
}
