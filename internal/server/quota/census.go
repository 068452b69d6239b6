package quota

import (
	"iter"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

const (
	askTimeout = time.Second
	// lastOwnerWait is how long a second try at a count waits for the owners beyond a quorum.
	// The first waits for a quarter of that, since a count costs more without them.
	lastOwnerWait = 100 * time.Millisecond
)

// census counts some buckets. Each of its steps sends a server one request, for all its routes.
type census struct {
	*Service
	buckets []record.BucketID
	// names are the keys whose values are wanted. There are none unless one bucket is counted.
	names []string
	// suffices, when set, reports whether a count that is only a bound will do.
	suffices func(count) bool
	// ofAll has the first try compare every owner that answers.
	ofAll bool

	config *config.Config
	routes map[record.BucketID][]*route
	opened map[config.RouteID]record.WindowNum
	// newest is the highest version of the config that an owner has named.
	newest config.Version
}

// take counts the buckets, and tries again for those whose count is not good. The first try compares
// only the quickest quorum, unless ofAll is set.
func (c *census) take(good func(count) bool) {
	c.routes, c.opened = map[record.BucketID][]*route{}, map[config.RouteID]record.WindowNum{}
	everyOwner := func(r *route) []*answer { return r.first }
	if c.ofAll {
		c.try(c.buckets, lastOwnerWait, everyOwner)
	} else {
		c.try(c.buckets, lastOwnerWait/4, (*route).quickestQuorum)
	}
	again := slices.DeleteFunc(slices.Clone(c.buckets), func(id record.BucketID) bool { return good(c.of(id)) })
	if len(again) > 0 {
		c.records.Feed.Await(c.newest, askTimeout)
		c.try(again, lastOwnerWait, everyOwner)
	}
}

// of returns a bucket's count, which says nothing if the bucket has been deleted.
func (c *census) of(id record.BucketID) count {
	if len(c.routes[id]) == 0 {
		return count{}
	}
	return sum(c.routes[id])
}

func (c *census) try(buckets []record.BucketID, linger time.Duration, compared func(*route) []*answer) {
	routes := c.plan(buckets)
	c.poll(routes, linger)
	if c.suffices != nil && c.suffices(c.of(buckets[0])) {
		return
	}
	for _, r := range routes {
		r.first = compared(r)
	}
	c.compare(routes)
	c.weigh(routes)
}

func (c *census) plan(buckets []record.BucketID) (all []*route) {
	c.config = c.records.Config()
	for _, id := range buckets {
		c.routes[id] = nil
		for _, chain := range c.config.RoutesIn(record.Span{Bucket: id, To: math.MaxUint64}) {
			w := chain.Current(c.peers.Now(), c.opened[chain.ID])
			r := &route{Route: chain, under: wire.NewUnder(chain, w), windows: chain.Consulted(w.Num)}
			for _, name := range c.names {
				if chain.Span.Has(record.Key{Bucket: id, Name: name}) {
					r.names = append(r.names, name)
				}
			}
			c.routes[id] = append(c.routes[id], r)
		}
		all = append(all, c.routes[id]...)
	}
	return all
}

// errands are the routes that each server is asked about.
type errands map[config.ServerID][]*route

func errandsOf(routes []*route, servers func(*route) []config.ServerID) errands {
	all := errands{}
	for _, r := range routes {
		for _, id := range servers(r) {
			all[id] = append(all[id], r)
		}
	}
	return all
}

func (r *route) memberIDs() []config.ServerID { return serversOf(r.members) }

func serversOf(answers []*answer) (ids []config.ServerID) {
	for _, a := range answers {
		ids = append(ids, a.from.Server)
	}
	return ids
}

// ask hands take each good reply. take returns how much longer the others are worth waiting for.
func (c *census) ask(all errands, request func(config.ServerID) wire.Request, take func(*wire.Reply) time.Duration) {
	answers := env.NewMailbox[peers.Answer](c.rt)
	for _, id := range slices.Sorted(maps.Keys(all)) {
		c.peers.Post(answers, id, request(id), askTimeout)
	}
	deadline := c.rt.Elapsed() + askTimeout
	for range all {
		a, ok := answers.Take(max(deadline-c.rt.Elapsed(), 0))
		if !ok {
			return
		}
		if a.Problem() == nil {
			c.newest = max(c.newest, a.Reply.From.Config)
			deadline = min(deadline, c.rt.Elapsed()+take(a.Reply))
		}
	}
}

func (c *census) countRequest(routes []*route, withNames bool) wire.Request {
	req := &wire.Count{Routes: make([]wire.CountRoute, len(routes))}
	for i, r := range routes {
		req.Routes[i].Under = r.under
		if withNames {
			req.Routes[i].Names = r.names
		}
	}
	return wire.Request{Count: req}
}

// answersIn yields the routes that the reply to a Count has answered for.
func (c *census) answersIn(reply *wire.Reply, asked errands) iter.Seq2[*route, *answer] {
	return func(yield func(*route, *answer) bool) {
		for i, r := range asked[reply.From.Server] {
			if v := reply.Scan.Routes[i]; v.Status != wire.OK {
				c.opened[r.ID] = max(c.opened[r.ID], v.Fence)
			} else if !yield(r, &answer{reply.Counts[i], reply.From, v.Since}) {
				return
			}
		}
	}
}

// poll asks every owner for its weight and its cursors.
func (c *census) poll(routes []*route, linger time.Duration) {
	asked := errandsOf(routes, func(r *route) []config.ServerID { return config.OwnersOf(r.windows) })
	request := func(id config.ServerID) wire.Request { return c.countRequest(asked[id], false) }
	c.ask(asked, request, func(reply *wire.Reply) time.Duration {
		for r, a := range c.answersIn(reply, asked) {
			r.hear(a)
			r.bound()
		}
		if slices.ContainsFunc(routes, func(r *route) bool { return !r.covered(r.first) }) {
			return askTimeout
		}
		return linger
	})
}

// compare finds the keys on which each route's members may differ.
func (c *census) compare(routes []*route) {
	for _, r := range routes {
		r.chooseMembers()
	}
	asked, logs := errandsOf(routes, (*route).memberIDs), map[*answer][]record.Digest{}
	c.ask(asked, func(id config.ServerID) wire.Request {
		req := &wire.Scan{}
		for _, r := range asked[id] {
			member := r.members[slices.Index(r.memberIDs(), id)]
			req.Routes = append(req.Routes, wire.ScanRoute{Under: r.under, Cursor: r.cursorFor(member)})
		}
		return wire.Request{Changes: req}
	}, func(reply *wire.Reply) time.Duration {
		byRoute := map[*config.Route][]record.Digest{}
		for _, d := range reply.Scan.Digests {
			chain := c.config.RouteOf(d.Key)
			byRoute[chain] = append(byRoute[chain], d)
		}
		for i, r := range asked[reply.From.Server] {
			if v := reply.Scan.Routes[i]; v.Status == wire.OK && v.Done {
				logs[answerOf(r.members, reply.From)] = byRoute[r.Route]
			}
		}
		return askTimeout
	})
	for _, r := range routes {
		r.addDiffering(logs)
	}
}

// addDiffering does without the members whose logs differ the most, while the names are too many.
func (r *route) addDiffering(logs map[*answer][]record.Digest) {
	for kept := keepMembers(r, logs); kept != nil; kept = keepMembers(r, logs) {
		if names := differing(kept); len(names) <= maxDiffering {
			r.names = slices.Compact(slices.Sorted(slices.Values(append(names, r.names...))))
			return
		}
		gap := func(a *answer) int { return max(len(logs[a])-len(kept[0]), len(kept[0])-len(logs[a])) }
		delete(logs, slices.MaxFunc(r.members[1:], func(a, b *answer) int { return gap(a) - gap(b) }))
	}
}

// keepMembers drops the members that have not answered a step, and returns what the others have said.
// It drops them all if the base is not among those, or they are too few.
func keepMembers[T any](r *route, said map[*answer]T) (kept []T) {
	var members []*answer
	for _, a := range r.members {
		if value, ok := said[a]; ok {
			members, kept = append(members, a), append(kept, value)
		}
	}
	if !r.covered(members) || members[0] != r.members[0] {
		members, kept = nil, nil
	}
	r.members = members
	return kept
}

// weigh has each member weigh its routes again, and the keys that may differ in the same instant.
func (c *census) weigh(routes []*route) {
	asked, weighed := errandsOf(routes, (*route).memberIDs), map[*answer]*answer{}
	request := func(id config.ServerID) wire.Request { return c.countRequest(asked[id], true) }
	c.ask(asked, request, func(reply *wire.Reply) time.Duration {
		for r, a := range c.answersIn(reply, asked) {
			weighed[answerOf(r.members, a.from)] = a
		}
		return askTimeout
	})
	env.Each(c.rt, routes, settlers, func(r *route) {
		if last := keepMembers(r, weighed); last != nil && last[0].Exact && c.confirm(r, r.toConfirm(last)) {
			r.prove(last)
		}
	})
}

// confirm reads some keys, and reports whether it could. Each then has the highest value that an owner
// has shown, or a later one.
func (c *census) confirm(r *route, names []string) bool {
	var failed atomic.Bool
	env.Each(c.rt, names, settlers, func(name string) {
		if !failed.Load() {
			_, err := c.records.Confirmed(record.Key{Bucket: r.Span.Bucket, Name: name}, askTimeout)
			failed.CompareAndSwap(false, err != nil)
		}
	})
	return !failed.Load()
}
