package quota

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
)

// This file counts routes whose owners run a program of format 4, and goes when none can be a peer.

const (
	// coverPatience is how long a count waits for an owner of format 4 to merge its fellows' logs.
	coverPatience = 400 * time.Millisecond
	listPatience  = 5 * time.Second
	listPage      = 1000
)

// proveBesideFormat4 counts routes whose owners cannot compare their records. It waits until one owner has merged the
// logs of enough others, up to heads that were read after the question, and takes that owner's weight.
// The keys that are wanted are read before and after.
func (c *census) proveBesideFormat4(routes []*route) {
	polled := map[*route][]*answer{}
	for _, r := range routes {
		polled[r] = r.first
		r.first, r.members, r.count.keys = nil, nil, map[string]keyCount{}
	}
	c.readKeys(routes)
	inFirstWindow := func(r *route) bool { return r.under.Window == 1 }
	c.awaitMerges(slices.DeleteFunc(slices.Clone(routes), inFirstWindow))
	giveUp := c.rt.Elapsed() + listPatience
	env.Each(c.rt, routes, settlers, func(r *route) {
		if inFirstWindow(r) && r.covered(polled[r]) {
			c.list(r, giveUp)
		}
	})
	c.leaveOutChanged(slices.DeleteFunc(slices.Clone(routes), func(r *route) bool { return r.Span.Whole() }), polled)
	c.readKeys(routes)
	for _, r := range routes {
		maps.DeleteFunc(r.count.keys, func(_ string, k keyCount) bool { return len(k.values) < 2 })
		for name, k := range r.count.keys {
			switch {
			case !r.count.current: // its bound is from before the keys were read, so it may lack a hold's write
				k.confirmed = record.Ballot{}
			case k.values[0].Ballot == k.values[1].Ballot: // a quorum had that value throughout, so the count has it
				k.apart = false
			}
			r.count.keys[name] = k
		}
	}
}

// leaveOutChanged keeps rule Q4 for owners that do not say what a route has gained. A route helps to refuse a write
// only if a quorum has logged no change to its files since they were polled.
func (c *census) leaveOutChanged(routes []*route, polled map[*route][]*answer) {
	asked := errandsOf(routes, func(r *route) []config.ServerID { return serversOf(polled[r]) })
	unchanged := map[*route][]*answer{}
	c.ask(asked, func(id config.ServerID) wire.Request {
		req := &wire.Scan{}
		for _, r := range asked[id] {
			since := polled[r][slices.Index(serversOf(polled[r]), id)].from.Log
			req.Routes = append(req.Routes, wire.ScanRoute{Under: r.under, Cursor: wire.Cursor{Log: since}})
		}
		return wire.Request{Scan: req}
	}, func(reply *wire.Reply) time.Duration {
		for i, r := range asked[reply.From.Server] {
			changed := slices.ContainsFunc(reply.Scan.Digests, func(d record.Digest) bool {
				return r.Span.Has(d.Key) && !strings.HasPrefix(d.Key.Name, record.HoldsPrefix)
			})
			if a := answerOf(polled[r], reply.From); a != nil && reply.Scan.Routes[i].Done && !changed {
				unchanged[r] = append(unchanged[r], a)
			}
		}
		return askTimeout
	})
	for _, r := range routes {
		if !r.covered(unchanged[r]) {
			r.count.least = weight{}
		}
	}
}

func (c *census) awaitMerges(routes []*route) {
	owners := errandsOf(routes, func(r *route) []config.ServerID { return r.Window(r.under.Window).Owners[:] })
	var heads []wire.Sender
	c.cover(routes, owners, nil, func(r *route, from wire.Sender, _ wire.Coverage) {
		if !slices.Contains(heads, from) {
			heads = append(heads, from)
		}
		if s := c.config.Server(from.Server); s.Boot == from.Boot && !r.isStandIn(s.ID) {
			r.first = append(r.first, &answer{from: from, since: c.config.Since(r.Route, s.ID)})
		}
	}, func(r *route) bool { return r.isQuorum(r.first) })

	maps.DeleteFunc(owners, func(id config.ServerID, _ []*route) bool {
		return !slices.ContainsFunc(heads, func(head wire.Sender) bool { return head.Server == id })
	})
	c.awaitCursors(routes, owners, heads, func(r *route, a *answer) { r.members = []*answer{a} },
		func(r *route) bool { return r.members != nil || !r.isQuorum(r.first) })

	// A base's weight may rest on a delete that it alone has. So it counts once a quorum has merged that much.
	bases, heads := c.weighBases(routes)
	c.awaitCursors(routes, owners, heads, func(r *route, a *answer) {
		if !slices.Contains(r.members, a) {
			r.members = append(r.members, a)
		}
	}, func(r *route) bool { return bases[r] == nil || r.isQuorum(r.members) })
	for r, base := range bases {
		if r.isQuorum(r.members) {
			r.boundBy(base)
			r.count.least, r.count.current = base.Weight, base.Exact
		}
	}
}

// awaitCursors hands take the owners that have merged some logs, until their route is done or patience runs out.
func (c *census) awaitCursors(routes []*route, owners errands, logs []wire.Sender,
	take func(*route, *answer), done func(*route) bool,
) {
	var backoff env.Backoff
	waiting := slices.DeleteFunc(slices.Clone(routes), done)
	for giveUp := c.rt.Elapsed() + coverPatience; len(waiting) > 0 && c.rt.Elapsed() < giveUp; {
		c.cover(waiting, owners, logs, func(r *route, from wire.Sender, has wire.Coverage) {
			if a := answerOf(r.first, from); a != nil && has >= wire.HasRecords && !done(r) {
				take(r, a)
			}
		}, done)
		if waiting = slices.DeleteFunc(waiting, done); len(waiting) > 0 {
			backoff.Wait(c.rt, 0)
		}
	}
}

// isQuorum reports whether some answers come from a quorum of the open window.
func (r *route) isQuorum(answers []*answer) bool {
	open := route{windows: r.windows[len(r.windows)-1:]}
	return open.covered(answers)
}

// isStandIn reports whether a server is the one borrower of the open window. The other owners do not follow its log.
func (r *route) isStandIn(id config.ServerID) bool {
	lenders, open := r.Windows[0].Owners, r.Window(r.under.Window)
	for _, w := range r.Windows {
		if !w.Loan {
			lenders = w.Owners
		}
	}
	borrowers := slices.DeleteFunc(slices.Clone(open.Owners[:]), lenders.Has)
	return open.Loan && slices.Equal(borrowers, []config.ServerID{id})
}

// cover asks the owners how much of some logs they have merged, until each of the routes is done.
func (c *census) cover(routes []*route, owners errands, logs []wire.Sender,
	take func(*route, wire.Sender, wire.Coverage), done func(*route) bool,
) {
	c.ask(owners, func(id config.ServerID) wire.Request {
		req := &wire.Cover{Logs: logs}
		for _, r := range owners[id] {
			req.Routes = append(req.Routes, r.under)
		}
		return wire.Request{Cover: req}
	}, func(reply *wire.Reply) time.Duration {
		for i, r := range owners[reply.From.Server] {
			if has := reply.Cover.Routes[i]; has != wire.Unfenced {
				take(r, reply.From, has)
			}
		}
		if slices.ContainsFunc(routes, func(r *route) bool { return !done(r) }) {
			return askTimeout
		}
		return 0
	})
}

// weighBases takes the weight of each route's base, unless that has restarted, and the heads of their logs.
func (c *census) weighBases(routes []*route) (bases map[*route]*answer, heads []wire.Sender) {
	bases = map[*route]*answer{}
	asked := errandsOf(routes, (*route).memberIDs)
	request := func(id config.ServerID) wire.Request { return c.countRequest(asked[id], false) }
	c.ask(asked, request, func(reply *wire.Reply) time.Duration {
		for r, base := range c.answersIn(reply, asked) {
			if answerOf(r.members, base.from) != nil {
				bases[r] = base
			}
		}
		heads = append(heads, reply.From)
		return askTimeout
	})
	return bases, heads
}

// list counts a route by listing it. No owner has pulled for a route's first window, so none says what it has merged.
func (c *census) list(r *route, giveUp time.Duration) {
	var total weight
	for _, prefix := range []string{record.UploadsPrefix(""), record.AllParts, ""} { // an upload may become a file
		which := coord.Selection{Prefix: prefix, Limit: listPage, Spans: []record.Span{r.Span}}
		for last := false; !last; {
			if c.rt.Elapsed() > giveUp {
				return
			}
			page, err := c.records.ListBlobs(r.Span.Bucket, which)
			if err != nil {
				return
			}
			for _, f := range page.Files {
				total = total.Plus(record.WeightOf(f.Name, &f.Record))
			}
			which.From, last = page.Next, page.Last
		}
	}
	r.count.most, r.count.least, r.count.bounded, r.count.current, r.inexact = total, total, true, true, nil
}

// measureOf returns the question that a program of format 4 answers in place of a Count, which it passes over.
func measureOf(routes []*route) *wire.Measure {
	var buckets []record.BucketID
	for _, r := range routes {
		buckets = append(buckets, r.Span.Bucket)
	}
	return &wire.Measure{Buckets: slices.Compact(buckets)}
}

// oldAnswer returns what the reply to a Measure says of a route, or nil.
func (c *census) oldAnswer(r *route, reply *wire.Reply) *answer {
	i := slices.IndexFunc(reply.Held, func(held wire.Held) bool { return held.Bucket == r.Span.Bucket })
	if i < 0 || c.config.Server(reply.From.Server).Boot != reply.From.Boot {
		return nil
	}
	if count, ok := r.countIn(reply.Held[i]); ok {
		return &answer{count, reply.From, c.config.Since(r.Route, reply.From.Server)}
	}
	return nil
}

func (r *route) countIn(held wire.Held) (wire.RouteCount, bool) {
	overtaken := func(f wire.HeldFence) bool { return f.Route == r.ID && f.Fence > r.under.Window }
	if slices.ContainsFunc(held.Fences, overtaken) {
		return wire.RouteCount{}, false
	}
	for _, c := range held.Counts {
		if c.Reach == (wire.Reach{Route: r.ID, Window: r.under.Window}) {
			w := weight{Files: c.Files, Bytes: c.Bytes, Records: c.Files + c.Parts}
			return wire.RouteCount{Weight: w, Exact: true}, true
		}
	}
	w := weight{Files: held.Files, Bytes: held.Bytes, Records: held.Files + held.Parts}
	has := slices.Contains(held.Routes, wire.Reach{Route: r.ID, Window: r.under.Window})
	return wire.RouteCount{Weight: w, Exact: r.Span.Whole(), Share: held.Share}, has
}

// readKeys adds the present value of each key that is wanted. Only a ballot from before the count shows
// that the count has the write of a hold, so the first one stays.
func (c *census) readKeys(routes []*route) {
	var mu sync.Mutex
	env.Each(c.rt, slices.Compact(slices.Clone(c.names)), settlers, func(name string) {
		key := record.Key{Bucket: c.buckets[0], Name: name}
		i := slices.IndexFunc(routes, func(r *route) bool { return r.Span.Has(key) })
		if i < 0 {
			return
		}
		present, err := c.records.Confirmed(key, askTimeout)
		if err != nil {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		k, w := routes[i].count.keys[name], record.WeightOf(name, &present)
		if k.values == nil {
			k = keyCount{confirmed: present.Ballot, apart: true}
		}
		k.values = append(k.values, wire.Weighed{Ballot: present.Ballot, Weight: w, Size: present.Size})
		routes[i].count.keys[name] = k
	})
}
