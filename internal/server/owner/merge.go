package owner

import (
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/pace"
)

// Milestones say how far this server has come with a route.
type Milestones struct {
	Fence, Pulled, Finished record.WindowNum
}

// Milestones returns zero for a route that is not held. It changes nothing, and so may lag the config: see ApplyConfig.
func (o *Owner) Milestones(id config.RouteID) Milestones {
	o.mu.Lock()
	defer o.mu.Unlock()
	h := o.held.Get(id)
	return h.milestones()
}

func (h *holding) milestones() Milestones {
	if h == nil {
		return Milestones{}
	}
	return Milestones{h.Fence, h.pulled, h.Finished}
}

// Prepare readies this server to scan others under u. For a pull it raises its own fence first.
// It returns nil if u is already out of date. Once the ticket is done, the store shows what the cursors stand for.
func (o *Owner) Prepare(u wire.Under, pulling bool) *Ticket {
	how := follow
	if pulling {
		how = pull
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.admit(u, how).synced
}

// Cursor returns how much of a source's log has been merged for a route.
func (o *Owner) Cursor(id config.RouteID, source config.ServerID) wire.Cursor {
	o.mu.Lock()
	defer o.mu.Unlock()
	if h := o.held.Get(id); h != nil {
		return h.cursor(source)
	}
	return wire.Cursor{}
}

// admitAnswer returns the route's holding, unless an answer to a scan under u must be discarded (rule 5).
func (o *Owner) admitAnswer(u wire.Under) *holding {
	v := o.applyConfig(u.Route)
	if o.refusal(v, u) != wire.OK {
		return nil
	}
	return v.holding
}

// Merge queues entries that a scan under u has brought. It returns nil if they must be discarded.
func (o *Owner) Merge(u wire.Under, entries []record.Entry) *Ticket {
	return o.merge(u, entries, false)
}

// MergeEssential is a Merge that may use the reserve of a full disk.
func (o *Owner) MergeEssential(u wire.Under, entries []record.Entry) *Ticket {
	return o.merge(u, entries, true)
}

func (o *Owner) merge(u wire.Under, entries []record.Entry, essential bool) *Ticket {
	o.mu.Lock()
	defer o.mu.Unlock()
	h := o.admitAnswer(u)
	if h == nil {
		return nil
	}
	// What this server may already have forgotten is left out, or owners that sweep at different moments would keep
	// handing it back to each other.
	kept := make([]record.Entry, 0, len(entries))
	restoring := o.keepsTombstones(o.applyConfig(u.Route))
	for _, e := range entries {
		if !e.Record.IsKept() && e.Record.Stamp < h.Mark && !restoring {
			e.Record = record.Record{}
		}
		if e.Promise.Window < h.Mark {
			e.Promise = record.Ballot{}
		}
		if !e.Record.Ballot.IsZero() || !e.Promise.IsZero() {
			o.noteChange(e.Key)
			kept = append(kept, e)
		}
	}
	return o.Store.Submit(records.Batch{Merge: kept, Floor: u.Floor, Essential: essential, ForReads: essential})
}

// Advance moves a cursor, once all that it stands for is synced here. It reports false if the scan must be discarded.
func (o *Owner) Advance(u wire.Under, source config.ServerID, to wire.Cursor) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	h := o.admitAnswer(u)
	if h == nil {
		return false
	}
	if h.cursor(source) != to {
		h.setCursor(source, to)
		h.cursorsMoved = true
	}
	return true
}

// PassOver moves a route's cursor over a stretch of a source's log that has no change in the route's bucket.
// A scan from either end shows the same, so no fence applies. A cursor that is not at the stretch's start stays.
func (o *Owner) PassOver(id config.RouteID, source config.ServerID, from, to record.Position) {
	assert.That(from.Run == to.Run && from.Seq <= to.Seq, "a cursor passes from %d to %d in one run", from.Seq, to.Seq)
	o.mu.Lock()
	defer o.mu.Unlock()
	if h := o.held.Get(id); h != nil && h.cursor(source) == (wire.Cursor{Log: from}) {
		h.setCursor(source, wire.Cursor{Log: to})
		h.cursorsMoved = true
	}
}

// SaveCursors writes the cursors that have moved, which shortens the scans after a restart.
func (o *Owner) SaveCursors() {
	const together = 32 // routes, which share a frame of the journal and its seal
	for _, ids := range pace.Paced(o.Store.Pacer, pace.Chore, slices.Collect(slices.Chunk(o.Held(), together))) {
		o.mu.Lock()
		var moved records.Batch
		for _, id := range ids {
			if h := o.held.Get(id); h != nil && h.cursorsMoved {
				moved.Values, h.cursorsMoved = append(moved.Values, h.value()), false
			}
		}
		if len(moved.Values) > 0 {
			o.Store.Submit(moved) // Nothing waits for this write, so it must not become h.saved and hold up queries.
		}
		o.mu.Unlock()
	}
}
