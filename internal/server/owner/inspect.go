package owner

import (
	"errors"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/pace"
)

// Inspect answers reclaiming's questions from the synced entries (rules B4 and B5).
func (o *Owner) Inspect(req *wire.Inspect) *wire.Reply {
	var needed config.Version
	for _, u := range req.Routes {
		needed = max(needed, u.Config)
	}
	o.Feed.Await(needed, configWait)
	reply := &wire.InspectReply{Routes: make([]wire.RouteFinding, len(req.Routes)), Findings: make([]wire.Finding, len(req.Questions))}
	admitted := make([]admission, len(req.Routes))
	for i, u := range req.Routes {
		admitted[i], reply.Routes[i].KnowsHolds = o.admitInspection(u, req.Sweep)
	}
	for _, a := range admitted {
		if a.Status != wire.OK {
			continue
		}
		if err := a.synced.Wait(); err != nil {
			return Failure(err)
		}
	}
	for i, q := range pace.Paced(o.Store.Pacer, pace.Chore, req.Questions) {
		if q.Route < 0 || q.Route >= len(admitted) || len(q.Blobs) == 0 {
			return wire.Fail(errors.New("a question names no route, or no blob"))
		}
		if admitted[q.Route].Status != wire.OK {
			continue
		}
		e, err := o.Store.Get(q.Key, false)
		if err != nil {
			return Failure(err)
		}
		reply.Findings[i] = wire.Finding{
			Ballot: e.Record.Ballot, Origin: e.Record.Origin, Promise: e.Promise,
			Names: NamesAny(&e.Record, q.Blobs), Held: o.holds.covers(&q, &e.Record, o.Runtime.Elapsed()),
		}
		from := admitted[q.Route].route.VersionedFrom
		f := &reply.Findings[i]
		if (from != 0 || e.Record.History != nil) && !record.Internal(q.Key.Name) {
			f.Versioned = true
			if f.RowNames, err = o.rowNames(q.Key, q.Blobs); err != nil {
				return Failure(err)
			}
		}
	}
	for i, a := range admitted {
		if a.Status == wire.OK {
			o.recheck(req.Routes[i], &a.ScanVerdict)
		}
		reply.Routes[i].Status, reply.Routes[i].Since = a.Status, a.Since
	}
	return &wire.Reply{Inspect: reply}
}

// admitInspection admits one route. For a sweep it also raises the mark, which the admission then waits for.
func (o *Owner) admitInspection(u wire.Under, sweep bool) (a admission, knowsHolds bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	a = o.admit(u, inspect)
	if a.Status != wire.OK {
		return a, false
	}
	h, now := a.held, o.Runtime.Elapsed()
	if sweep && h.Mark < u.Floor {
		// Requests that began under the last floor get time to end, since the mark would refuse them.
		if h.Floor != u.Floor || now-h.floorSince < o.Feed.Current().Settings.MarkDelay() {
			a.Status = wire.NotReady
			return a, false
		}
		h.raiseMark(u.Floor)
		o.save(h)
		a.synced = h.saved
	}
	return a, now-h.since >= wire.HoldHeard && !o.holds.overflowed(now)
}

// NamesAny reports whether a record names any of the blobs.
func NamesAny(r *record.Record, blobs []record.BlobID) bool {
	if len(blobs) == 1 {
		return slices.ContainsFunc(r.Blobs, func(b record.Blob) bool { return b.ID == blobs[0] })
	}
	sorted := slices.SortedFunc(slices.Values(blobs), record.BlobID.Compare)
	return slices.ContainsFunc(r.Blobs, func(b record.Blob) bool {
		_, found := slices.BinarySearchFunc(sorted, b.ID, record.BlobID.Compare)
		return found
	})
}
