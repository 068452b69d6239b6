package quota

import (
	"maps"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
)

// This file keeps quotas beside programs of format 4, and goes when none can be a peer.
//
// Such a program tells the owners of a bucket's first route of each hold, and they keep it in memory. So until
// the format is 5 a write tells them too, and an owner of this program turns what it is told into a hold of
// its own.
// Such a program also trusts an owner's count without a proof. So this one answers it only with a proven count.

const (
	// oldHoldLife is how long a program of format 4 goes by a hold that it has not renewed.
	oldHoldLife = 3 * time.Second
	// coverPatience is how long a count waits for an owner of format 4 to merge its fellows' logs.
	coverPatience = 400 * time.Millisecond
	listPatience  = 5 * time.Second
	listPage      = 1000
)

// oldHolds is the sum of the holds that owners of format 4 keep.
type oldHolds struct{ most, adds weight }

func oldHoldsIn(h *wire.OldHold) oldHolds {
	most := weight{Files: h.Files, Bytes: h.Bytes, Records: h.Records}
	return oldHolds{most, most.Minus(weight{Files: h.FreesFiles, Bytes: h.FreesBytes, Records: h.FreesRecords})}
}

func (o oldHolds) plus(h record.Hold) oldHolds {
	most := whole(h.Name, h.Size)
	return oldHolds{o.most.Plus(most), o.adds.Plus(h.Adds.Min(most))}
}

func (o oldHolds) message(k record.Key, id uint64) *wire.OldHold {
	frees := o.most.Minus(o.adds)
	return &wire.OldHold{
		Bucket: k.Bucket, Name: k.Name, ID: id, Files: o.most.Files, Bytes: o.most.Bytes, Records: o.most.Records,
		FreesFiles: frees.Files, FreesBytes: frees.Bytes, FreesRecords: frees.Records,
	}
}

// tellFormat4 announces the write's hold in the old way, and renews that until releaseOld. It returns the other holds.
func (c *Charge) tellFormat4() (others oldHolds, err error) {
	s, first := c.service, record.Key{Bucket: c.bucket}
	if s.records.Config().Format >= format.Five {
		return others, nil
	}
	if c.releaseOld != nil {
		c.releaseOld(!c.sent.IsZero())
	}
	id, ended := s.rt.Uint64(), new(env.Latch)
	req := wire.Request{OldHold: others.plus(c.hold).message(c.key(), id)}
	req.OldHold.Stored = true
	replies, err := s.records.AskOwners(first, req, askTimeout)
	for _, reply := range replies {
		its := oldHoldsIn(reply.OldHolds)
		others = oldHolds{others.most.Plus(its.most), others.adds.Plus(its.adds)}
	}
	s.rt.Go(func() {
		for !ended.Wait(s.rt, oldHoldLife/3) {
			_, _ = s.records.AskOwners(first, req, askTimeout) // a hold that lapses is settled above its ceiling
		}
	})
	c.releaseOld = func(inDoubt bool) {
		ended.Open()
		r, release := s.records.Config().RouteOf(first), &wire.OldHold{Bucket: first.Bucket, ID: id}
		if inDoubt || r == nil {
			return
		}
		for _, owner := range config.OwnersOf(r.Consulted(r.Last().Num)) {
			s.peers.Send(owner, wire.Request{OldHold: release}, askTimeout, func(*wire.Reply, error) {})
		}
	}
	return others, err
}

// keepOldHold makes, renews or releases a hold for a program of format 4, and answers with the sum of the others.
func (s *Service) keepOldHold(old *wire.OldHold) *wire.Reply {
	m, asked, others := s.meterOf(old.Bucket), oldHoldsIn(old), oldHolds{}
	if m != nil && asked == (oldHolds{}) {
		m.drop(old.ID)
	}
	if old.Stored || asked == (oldHolds{}) {
		return &wire.Reply{OldHolds: &wire.OldHold{}}
	}
	h := record.Hold{ID: old.ID, Name: old.Name, Size: old.Bytes, Adds: asked.adds}
	h.Ceiling, h.Config = s.ceiling(record.Key{Bucket: old.Bucket, Name: old.Name}, record.Ballot{}, oldHoldLife)
	if m == nil || !m.set(entry{h, left}) {
		return wire.Fail(errNoRoomYet)
	}
	if err := m.storing.Await(s.rt, m.store).err; err != nil {
		return wire.Fail(err)
	}
	r := m.reading.Await(s.rt, m.read)
	if r == nil {
		return wire.Fail(errNoRoomYet)
	}
	counted := map[uint64]bool{h.ID: true} // each owner that is told of a hold stores it
	for _, other := range r.holds {
		if !counted[other.ID] {
			others, counted[other.ID] = others.plus(other), true
		}
	}
	return &wire.Reply{OldHolds: others.message(record.Key{}, 0)}
}

// measure answers a program of format 4 as if this server held each bucket whole, and had missed nothing.
func (s *Service) measure(req *wire.Measure) *wire.Reply {
	census, reply := &census{Service: s, buckets: req.Buckets}, &wire.Reply{}
	census.take(func(c count) bool { return c.current })
	for _, id := range req.Buckets {
		c := census.of(id)
		if !c.current {
			continue
		}
		held := wire.Held{Bucket: id, Files: c.most.Files, Bytes: c.most.Bytes, Parts: partsIn(c.most), Share: 1}
		for _, r := range census.routes[id] {
			if slices.Contains(config.OwnersOf(r.windows), s.peers.Self) {
				reach, w := wire.Reach{Route: r.ID, Window: r.under.Window}, r.count.most
				held.Routes = append(held.Routes, reach)
				held.Counts = append(held.Counts,
					wire.HeldRoute{Reach: reach, Files: w.Files, Bytes: w.Bytes, Parts: partsIn(w)})
			}
		}
		reply.Held = append(reply.Held, held)
	}
	if len(reply.Held) == 0 {
		return wire.Fail(errNoRoomYet)
	}
	return reply
}

func partsIn(w weight) int64 { return w.Records - w.Files }

// proveBesideFormat4 counts routes whose owners cannot compare their records. It waits until one owner has merged the
// logs of enough others, up to heads that were read after the question, and takes that owner's weight.
// The keys that are wanted are read before and after.
func (c *census) proveBesideFormat4(routes []*route) {
	serves := map[*route]bool{}
	for _, r := range routes {
		serves[r] = r.covered(r.first)
		r.first, r.members, r.count.keys = nil, nil, map[string]keyCount{}
	}
	c.readKeys(routes)
	inFirstWindow := func(r *route) bool { return r.under.Window == 1 }
	c.awaitMerges(slices.DeleteFunc(slices.Clone(routes), inFirstWindow))
	giveUp := c.rt.Elapsed() + listPatience
	env.Each(c.rt, routes, settlers, func(r *route) {
		if inFirstWindow(r) && serves[r] {
			c.list(r, giveUp)
		}
	})
	c.readKeys(routes)
	for _, r := range routes {
		maps.DeleteFunc(r.count.keys, func(_ string, k keyCount) bool { return len(k.values) < 2 })
		if !r.count.current { // its bound is from before the keys were read, so it may lack a hold's write
			for name, k := range r.count.keys {
				r.count.keys[name] = keyCount{values: k.values, apart: true}
			}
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
	}, (*route).hasQuorum)

	var backoff env.Backoff
	merged := func(r *route) bool { return r.members != nil || !r.hasQuorum() }
	waiting := slices.DeleteFunc(slices.Clone(routes), merged)
	for giveUp := c.rt.Elapsed() + coverPatience; len(waiting) > 0 && c.rt.Elapsed() < giveUp; {
		c.cover(waiting, owners, heads, func(r *route, from wire.Sender, has wire.Coverage) {
			if a := answerOf(r.first, from); a != nil && has >= wire.HasRecords && !merged(r) {
				r.members = []*answer{a}
			}
		}, merged)
		if waiting = slices.DeleteFunc(waiting, merged); len(waiting) > 0 {
			backoff.Wait(c.rt, 0)
		}
	}
	c.weighBases(routes)
}

// hasQuorum reports whether the first answers come from a quorum of the open window.
func (r *route) hasQuorum() bool {
	open := route{windows: r.windows[len(r.windows)-1:]}
	return open.covered(r.first)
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
// With logs it asks only the servers whose logs those are.
func (c *census) cover(routes []*route, owners errands, logs []wire.Sender,
	take func(*route, wire.Sender, wire.Coverage), done func(*route) bool,
) {
	if logs != nil {
		maps.DeleteFunc(owners, func(id config.ServerID, _ []*route) bool {
			return !slices.ContainsFunc(logs, func(head wire.Sender) bool { return head.Server == id })
		})
	}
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

// weighBases takes the weight of each route's base, unless that has restarted.
func (c *census) weighBases(routes []*route) {
	asked := errandsOf(routes, (*route).memberIDs)
	request := func(id config.ServerID) wire.Request { return c.countRequest(asked[id], false) }
	c.ask(asked, request, func(reply *wire.Reply) time.Duration {
		for r, base := range c.answersIn(reply, asked) {
			if answerOf(r.members, base.from) != nil {
				r.boundBy(base)
				r.count.least, r.count.current = base.Weight, base.Exact
			}
		}
		return askTimeout
	})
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
