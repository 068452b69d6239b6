package owner

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
)

// Measure answers from the store's running counts.
//
// The counts of a split bucket are summed, not compared, so none may lag. Then it first waits for what the store has been
// given: a write that the other two owners have acknowledged, or the drop of a route that no longer counts in the share.
func (o *Owner) Measure(m *wire.Measure) *wire.Reply {
	shares := map[record.BucketID]float64{}
	for _, id := range m.Buckets {
		if b := o.Feed.Current().Bucket(id); b != nil && len(b.Routes) > 1 {
			o.Store.CountBySlices(id)
			shares[id] = o.measure(id).Share
		} else if b != nil && b.Quota != (config.Quota{}) && o.Store.Erasing(id) {
			o.Store.CountBySlices(id) // the running counts include the records that are being removed
		}
	}
	if len(shares) > 0 {
		if err := o.Store.Submit(records.Batch{}).Wait(); err != nil {
			return wire.Fail(err)
		}
	}
	reply := &wire.Reply{}
	for _, id := range m.Buckets {
		held := o.measure(id)
		if before, split := shares[id]; split && before != held.Share {
			held = wire.Held{Bucket: id, Counts: held.Counts, Recent: held.Recent}
		}
		if len(held.Routes)+len(held.Counts)+len(held.Recent) > 0 {
			reply.Held = append(reply.Held, held)
		}
	}
	return reply
}

func (o *Owner) measure(id record.BucketID) wire.Held {
	o.mu.Lock()
	defer o.mu.Unlock()
	c, held := o.Feed.Current(), wire.Held{Bucket: id, Counting: o.Store.Counting(id)}
	for _, r := range c.RoutesIn(record.Span{Bucket: id, To: 1<<64 - 1}) {
		v := o.apply(c, r.ID)
		window := o.reach(v)
		reach := wire.Reach{Route: r.ID, Window: window}
		if window != 0 {
			held.Routes = append(held.Routes, reach)
		}
		if window != 0 || v.holding != nil && r.Windows[0].Owners.Has(o.Self) {
			if count, known := o.Store.CountOf(r.Span); known {
				held.Counts = append(held.Counts, wire.RouteCount{Reach: reach, Files: count.Files, Bytes: count.Bytes, Parts: count.Parts})
			}
		}
		if window != 0 || v.holding != nil {
			held.Share += r.Span.Share()
		}
		if v.holding != nil {
			held.Recent = append(held.Recent, o.recent(r.ID, v))
		}
	}
	if o.Store.Erasing(id) {
		return wire.Held{Bucket: id, Counts: held.Counts, Recent: held.Recent}
	}
	held.Files, held.Bytes = o.Store.Size(id)
	held.Parts = o.Store.Parts(id)
	return held
}

// reach returns the last window that this server owns and has caught up with, or 0.
func (o *Owner) reach(v view) record.WindowNum {
	switch r := v.route; {
	case v.holding != nil && v.pulled >= r.Floor():
		return v.pulled
	case r.Windows[0].Owners.Has(o.Self) && !r.OwnedBefore(o.Self, o.Boot):
		return r.Floor()
	}
	return 0
}
