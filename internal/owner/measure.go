package owner

import (
	"baton.example/baton/internal/record"
	"baton.example/baton/internal/wire"
)

// Measure answers from the store's running counts, so it reads nothing.
func (o *Owner) Measure(m *wire.Measure) *wire.Reply {
	reply := &wire.Reply{}
	for _, id := range m.Buckets {
		if held := o.measure(id); len(held.Routes) > 0 {
			reply.Held = append(reply.Held, held)
		}
	}
	return reply
}

func (o *Owner) measure(id record.BucketID) wire.Held {
	o.mu.Lock()
	defer o.mu.Unlock()
	c, held := o.Feed.Current(), wire.Held{Bucket: id}
	for _, r := range c.RoutesIn(record.Span{Bucket: id, To: 1<<64 - 1}) {
		v := o.lookIn(c, r.ID)
		window := o.reach(v)
		if window != 0 {
			held.Routes = append(held.Routes, wire.Reach{Route: r.ID, Window: window})
		}
		if window != 0 || v.holding != nil {
			held.Share += r.Span.Share()
		}
	}
	if o.Store.Erasing(id) {
		return wire.Held{}
	}
	held.Files, held.Bytes = o.Store.Size(id)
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
