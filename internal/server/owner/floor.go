package owner

import (
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/records"
)

// applyFloor is the second part of rule 7, and reports whether the route is still held. When the floor rises, only
// a server that finished the new floor's window keeps its records. Anyone else's could hold a value whose tombstone
// is about to be forgotten. Deleting the state with them voids the cursors and leaves the floor as the mark.
func (o *Owner) applyFloor(h *holding, r *config.Route) bool {
	switch {
	case r != nil && r.Floor() == h.Floor:
		return true
	case r != nil && r.Floor() == h.Finished:
		h.Floor = r.Floor()
		h.proposals.dropBefore(h.Floor)
		owners := r.Windows[0].Owners
		h.Cursors = slices.DeleteFunc(h.Cursors, func(c sourceCursor) bool { return !owners.Has(c.Source) })
		// This needs no write of its own: a restart finds the same Finished, and comes to the same end.
		h.cursorsMoved = true
		return true
	}
	o.remove(h)
	o.Store.Submit(records.Batch{Void: []record.Span{h.Span}, Values: []records.Value{{Name: stateName(h.Route)}}})
	return false
}

// RaiseMark makes this server refuse requests for a key's route that began below a floor, and returns once that is durable and all that
// it admitted earlier has landed. It comes before anything is forgotten under that floor.
func (o *Owner) RaiseMark(k record.Key, floor record.WindowNum) error {
	o.mu.Lock()
	var synced *records.Ticket
	switch v := o.lookUp(k); {
	case v.holding == nil:
		synced = o.Store.Submit(records.Batch{})
	case v.Mark < floor:
		v.Mark = floor
		o.save(v.holding)
		fallthrough
	default:
		synced = v.saved
	}
	o.mu.Unlock()
	return synced.Wait()
}
