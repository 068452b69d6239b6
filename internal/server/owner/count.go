package owner

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// changesPage is how many keys the answer to one request for Changes holds.
const changesPage = 1 << 14

// Count says what this server holds of some routes. It obeys fences, and raises none.
func (o *Owner) Count(req *wire.Count) *wire.Reply {
	under := make([]wire.Under, len(req.Routes))
	for i, r := range req.Routes {
		under[i] = r.Under
	}
	s, err := o.begin(under, look)
	if err != nil {
		return Failure(err)
	}
	counts := make([]wire.RouteCount, len(under))
	for i, r := range req.Routes {
		if s.reply.Routes[i].Status != wire.OK {
			continue
		}
		// The cursors are read first, since they must never stand for more than the count has.
		c := o.describe(r.Under)
		w, err := o.Store.Weigh(s.spans[i], r.Names)
		if err != nil {
			return Failure(err)
		}
		c.Weight, c.Exact, c.Grown = w.Weight, w.Exact, w.Grown
		for n, name := range r.Names {
			stored := &w.Records[n]
			weight := record.WeightOf(name, stored)
			c.Values = append(c.Values, wire.Weighed{Ballot: stored.Ballot, Weight: weight, Size: stored.Size})
		}
		counts[i] = c
	}
	reply := s.end()
	reply.Counts = counts
	return reply
}

// Changes is a Scan that a count waits for.
func (o *Owner) Changes(req *wire.Scan) *wire.Reply { return o.scan(req, look, changesPage) }

// describe says how far this server has come with a route.
func (o *Owner) describe(u wire.Under) (c wire.RouteCount) {
	o.mu.Lock()
	defer o.mu.Unlock()
	v := o.applyConfig(u.Route)
	if v.holding == nil {
		return c // the end of the scan withdraws the route
	}
	for _, h := range o.buckets[v.Span.Bucket] {
		c.Share += h.Span.Share()
	}
	for _, cursor := range v.Cursors {
		if !cursor.Cursor.Partial {
			c.Merged = append(c.Merged, wire.Merged{Source: cursor.Source, Log: cursor.Cursor.Log})
		}
	}
	c.CatchingUp = o.catchingUp(v)
	return c
}

// holdsRoom reports whether a key's tombstone stores holds on a quota that still matter, or this server cannot tell.
// They matter until the floor of each of the bucket's routes has passed every window that their writes may use.
func (o *Owner) holdsRoom(k record.Key) bool {
	if record.KindOf(k.Name) != record.HoldsName {
		return false
	}
	e, err := o.Store.Get(k, false)
	if err != nil {
		return true
	}
	holds, err := record.HoldsIn(&e.Record)
	return err == nil && o.Feed.Current().LowestFloor(k.Bucket) <= config.Version(holds.Config)
}

// keeps reports whether a key's tombstone must outlast its route's floor.
func (o *Owner) keeps(k record.Key) bool { return o.hasClaim(k) || o.holdsRoom(k) }
