package owner

import (
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/records"
)

// applyFloor is the second part of rule 7, and reports whether the route is still held. When the floor rises, only
// a server that finished the new floor's window keeps its records. Anyone else's could hold a value whose tombstone
// is about to be forgotten. Deleting the state with them discards the cursors and leaves the floor as the mark.
func (o *Owner) applyFloor(h *holding, r *config.Route) bool {
	switch {
	case r != nil && r.Floor() == h.Floor:
		return true
	case r != nil && r.Floor() == h.Finished:
		h.raiseFloor(r.Floor())
		h.floorSince = o.Runtime.Elapsed()
		h.proposals.dropBefore(h.Floor)
		owners := r.Windows[0].Owners
		h.Cursors = slices.DeleteFunc(h.Cursors, func(c sourceCursor) bool { return !owners.Has(c.Source) })
		// This needs no write of its own: a restart finds the same Finished, and comes to the same end.
		h.cursorsMoved = true
		return true
	}
	o.remove(h)
	o.Store.Submit(records.Batch{RangeDeletes: []record.Span{h.Span}, BucketDeleted: r == nil, Values: []records.Value{{Name: stateName(h.Route)}}})
	return false
}

// RaiseMark makes this server refuse requests for a key's route that began below a floor, and returns once that is durable and all that
// it admitted earlier has landed. It comes before anything is forgotten under that floor.
func (o *Owner) RaiseMark(k record.Key, floor record.WindowNum) error {
	o.mu.Lock()
	synced := o.raiseMarkOf(k, floor)
	o.mu.Unlock()
	return synced.Wait()
}

// raiseMarkOf returns the write that a mark of at least floor waits for. The caller holds the lock.
func (o *Owner) raiseMarkOf(k record.Key, floor record.WindowNum) *Ticket {
	c := o.Feed.Current()
	var v view
	if r := c.RouteOf(k); r != nil {
		v = o.apply(c, r.ID)
	}
	if v.holding == nil {
		return o.Store.Submit(records.Batch{}) // the config's floor is the mark
	}
	if v.Mark < floor {
		v.raiseMark(floor)
		o.save(v.holding)
	}
	return v.saved
}

// Forget drops the tombstones and promises that some keys have from before the floors that a config gives their routes.
// A delayed write could bring a file back once its tombstone is gone, so each route's mark is synced first.
func (o *Owner) Forget(keys []record.Key, under *config.Config) error {
	keys = slices.DeleteFunc(slices.Clone(keys), func(k record.Key) bool { return o.keepsTombstoneOf(k) || o.keeps(k) })
	marked := map[config.RouteID]bool{}
	for _, k := range keys {
		r := under.RouteOf(k)
		if !marked[r.ID] {
			if err := o.RaiseMark(k, r.Floor()); err != nil {
				return err
			}
			// If the route has been split since, that was the mark of only one part.
			marked[r.ID] = o.Feed.Current().Route(r.ID) != nil
		}
		if err := o.Store.Forget(k, r.Floor()); err != nil {
			return err
		}
	}
	if len(keys) == 0 {
		return nil
	}
	// The journal's queue stays short however many tombstones there are.
	return o.Store.Submit(records.Batch{}).Wait()
}
