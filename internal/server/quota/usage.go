package quota

import (
	"maps"
	"math"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

const (
	measureTimeout = time.Second
	maxTally       = 2000
)

// Usage measures one bucket.
func (s *Service) Usage(cfg *config.Config, b *config.Bucket) wire.BucketUsage {
	return s.measure(cfg, []*config.Bucket{b}, measureTimeout)[0].BucketUsage
}

// Tally answers an operator.
func (s *Service) Tally(t *wire.Tally) *wire.Reply {
	cfg, err := s.records.Latest()
	if err != nil {
		return wire.Fail(err)
	}
	var buckets []*config.Bucket
	reply := &wire.Reply{}
	for b := range cfg.BucketsFrom(t.From) {
		reply.More = len(buckets) >= min(t.Limit, maxTally)
		if reply.More {
			break
		}
		buckets = append(buckets, b)
	}
	for _, u := range s.measure(cfg, buckets, measureTimeout) {
		reply.Usage = append(reply.Usage, u.BucketUsage)
	}
	return reply
}

// usage is a bucket's count. While the owners of a route that is counted by itself disagree, each one's count is within doubt of it.
type usage struct {
	wire.BucketUsage
	parts int64
	doubt growth
	// unseen is the most that the count can lack of the acknowledged writes.
	unseen growth
	// behind says that every count of some route may lack a commit, which may have made room.
	behind bool
	// guessed is how far off the count can be while owners are counting a split bucket's routes, and their shares stand in.
	guessed growth
	// lacksRoute says that no owner that has caught up has spoken for some route, or too few of those that take its writes.
	// No quota may go by what stands in for that.
	lacksRoute bool
}

// amount is what one server holds of one route.
type amount struct{ files, bytes, parts float64 }

// reading is one server's amount, which has every record from before a window.
type reading struct {
	amount
	server config.ServerID
	window record.WindowNum
	// mixed is set if the server's count also covers a route that it does not own, as just after a handover.
	mixed bool
}

// routeReadings are what the servers have said of one route.
type routeReadings struct {
	// shares are the route's share of each server's count of the whole bucket. counts are of the route alone.
	shares, counts []reading
	servers        []config.ServerID
	// unproven are the counts of owners that have yet to catch up, as after a restart.
	unproven []reading
	// counting is set if a server will soon have a count, and whole is the most that any has of all the bucket.
	counting bool
	whole    growth
	// answered are all the servers that have, with or without a count. fence is the highest of theirs.
	answered []config.ServerID
	fence    record.WindowNum
	intakes  map[config.ServerID][]wire.Intake
	// totals are what the servers that know it have of all the bucket.
	totals map[config.ServerID]amount
}

// measure asks each owner of the buckets once. Once two have a count of every route, and a quorum of those that take
// its writes have answered, it gives the others only grace.
func (s *Service) measure(cfg *config.Config, buckets []*config.Bucket, grace time.Duration) []usage {
	questions, readings := map[config.ServerID]*wire.Measure{}, map[config.RouteID]*routeReadings{}
	for _, b := range buckets {
		for _, ref := range b.Routes {
			r := cfg.Route(ref.ID)
			readings[r.ID] = &routeReadings{intakes: map[config.ServerID][]wire.Intake{}, totals: map[config.ServerID]amount{}}
			for _, id := range config.OwnersOf(r.Consulted(r.Last().Num)) {
				if questions[id] == nil {
					questions[id] = &wire.Measure{}
				}
				if q := questions[id]; len(q.Buckets) == 0 || q.Buckets[len(q.Buckets)-1] != b.ID {
					q.Buckets = append(q.Buckets, b.ID)
				}
			}
		}
	}
	answers := env.NewMailbox[peers.Answer](s.rt)
	for _, id := range slices.Sorted(maps.Keys(questions)) {
		s.peers.Post(answers, id, wire.Request{Measure: questions[id]}, measureTimeout)
	}
	deadline, unheard := s.rt.Elapsed()+measureTimeout, len(readings)
	for range questions {
		a, ok := answers.Take(deadline - s.rt.Elapsed())
		if !ok {
			break
		}
		if a.Problem() != nil {
			continue
		}
		for _, id := range questions[a.From].Buckets {
			for _, ref := range cfg.Bucket(id).Routes {
				readings[ref.ID].answered = append(readings[ref.ID].answered, a.From)
			}
		}
		unheard -= credit(cfg, readings, a)
		if unheard == 0 && allCovered(cfg, readings) {
			deadline = min(deadline, s.rt.Elapsed()+grace)
		}
		if len(buckets) == 1 && usageOf(cfg, buckets[0], readings).Certainty == wire.Counted {
			break
		}
	}
	all := make([]usage, len(buckets))
	for i, b := range buckets {
		all[i] = usageOf(cfg, b, readings)
	}
	return all
}

func allCovered(cfg *config.Config, readings map[config.RouteID]*routeReadings) bool {
	for id, said := range readings {
		if !said.covered(cfg, cfg.Route(id)) {
			return false
		}
	}
	return true
}

// credit notes one server's answer, and returns for how many routes it is the second.
func credit(cfg *config.Config, readings map[config.RouteID]*routeReadings, answer peers.Answer) (second int) {
	// of returns nil if the server's config is not this one.
	of := func(id config.RouteID) *routeReadings {
		r := readings[id]
		if r != nil && !slices.Contains(r.servers, answer.From) {
			r.servers = append(r.servers, answer.From)
			if len(r.servers) == config.Quorum {
				second++
			}
		}
		return r
	}
	for _, held := range answer.Reply.Held {
		mixed := ownedShare(cfg, held, answer.From) != held.Share
		for _, reach := range held.Routes {
			if r := of(reach.Route); r != nil {
				share := cfg.Route(reach.Route).Span.Share() / held.Share
				a := amount{float64(held.Files) * share, float64(held.Bytes) * share, float64(held.Parts) * share}
				r.shares = append(r.shares, reading{a, answer.From, reach.Window, mixed})
				r.counting = r.counting || held.Counting
				r.whole = r.whole.orMore(growth{held.Files, held.Bytes, held.Files + held.Parts})
			}
		}
		for _, recent := range held.Recent {
			if r := readings[recent.Route]; r != nil {
				r.fence, r.intakes[answer.From] = max(r.fence, recent.Fence), recent.Intakes
				if held.Share > 0 {
					r.totals[answer.From] = amount{float64(held.Files), float64(held.Bytes), float64(held.Parts)}
				}
			}
		}
		for _, c := range held.Counts {
			a := amount{float64(c.Files), float64(c.Bytes), float64(c.Parts)}
			if c.Reach.Window == 0 {
				if r := readings[c.Reach.Route]; r != nil {
					r.unproven = append(r.unproven, reading{amount: a, server: answer.From})
				}
			} else if r := of(c.Reach.Route); r != nil {
				r.counts = append(r.counts, reading{a, answer.From, c.Reach.Window, false})
			}
		}
	}
	return second
}

func ownedShare(cfg *config.Config, held wire.Held, server config.ServerID) (share float64) {
	for _, reach := range held.Routes {
		if r := cfg.Route(reach.Route); r != nil && r.Last().Owners.Has(server) {
			share += r.Span.Share()
		}
	}
	return share
}

// latest returns the last window that any server has caught up with.
func (all *routeReadings) latest(r *config.Route) record.WindowNum {
	latest := r.Floor()
	for _, x := range slices.Concat(all.shares, all.counts) {
		latest = max(latest, x.window)
	}
	return latest
}

// current returns the readings that can be up to date: those from servers that have caught up with the latest window,
// or have owned every window since they last did. Any other has missed a window's writes.
func (all *routeReadings) current(r *config.Route, among []reading) (counts []reading) {
	latest := all.latest(r)
	for _, x := range among {
		from, to := min(max(x.window, r.Floor()), r.Last().Num), min(latest, r.Last().Num)
		missed := func(w config.Window) bool { return !w.Owners.Has(x.server) }
		if x.window == latest || !slices.ContainsFunc(r.Windows[from-r.Floor():to-r.Floor()+1], missed) {
			counts = append(counts, x)
		}
	}
	return counts
}

// countsByRoute reports whether every route of a split bucket has a count of its own from two owners, or from all that have answered.
// The errors in the routes' shares cancel only if all are used, so the two kinds are never mixed.
func countsByRoute(cfg *config.Config, b *config.Bucket, readings map[config.RouteID]*routeReadings) bool {
	return !slices.ContainsFunc(b.Routes, func(ref config.RouteRef) bool {
		r, all := cfg.Route(ref.ID), readings[ref.ID]
		if len(all.shares) == 0 && len(all.unproven) > 0 {
			return false
		}
		return len(all.current(r, all.counts)) < min(max(len(all.current(r, all.shares)), 1), config.Quorum)
	})
}

func usageOf(cfg *config.Config, b *config.Bucket, readings map[config.RouteID]*routeReadings) usage {
	u := usage{BucketUsage: wire.BucketUsage{Name: b.Name, Quota: b.Quota}}
	var sum amount
	var most growth
	counting := false
	heard, counted, byRoute := 0.0, true, countsByRoute(cfg, b, readings)
	for _, ref := range b.Routes {
		r, said := cfg.Route(ref.ID), readings[ref.ID]
		all := said.current(r, said.shares)
		if byRoute {
			all = said.current(r, said.counts)
		}
		counting, most = counting || said.counting, most.plus(said.whole)
		if len(all) == 0 {
			counted, u.lacksRoute = false, true
			if all = said.unproven; !byRoute || len(all) == 0 {
				continue
			}
		}
		a, sure := mean(all), len(all) == len(config.Owners{}) && len(r.Planned) == 0 && len(config.OwnersOf(r.Windows)) == len(all)
		sure = sure && !slices.ContainsFunc(said.shares, func(x reading) bool { return x.mixed })
		if byRoute || len(b.Routes) == 1 {
			if a, sure = said.agreed(all); !sure {
				u.doubt = u.doubt.plus(furthest(all, a))
				u.unseen = u.unseen.plus(said.ceiling(all).orMore(greatest(all)).beyond(a))
				u.behind = u.behind || len(all) == config.Quorum && said.missEachOther(all[0], all[1])
			}
			sure = sure && r.Last().Owners == r.Window(r.Settled).Owners
		}
		if more, some := said.elsewhere(r, all); some {
			u.unseen, u.behind, sure = u.unseen.plus(more.beyond(amount{})), true, false
		}
		if !said.covered(cfg, r) {
			u.lacksRoute, sure = true, false
		}
		sum, heard, counted = sum.plus(a), heard+r.Span.Share(), counted && sure
	}
	if heard == 0 {
		return u
	}
	u.Files, u.Bytes, u.Certainty = int64(math.Round(sum.files/heard)), int64(math.Round(sum.bytes/heard)), wire.Estimated
	u.parts = int64(math.Round(sum.parts / heard))
	if counting && !byRoute && len(b.Routes) > 1 {
		// No route holds more than its owner does of the whole bucket.
		u.guessed = most
	}
	if counted {
		u.Certainty = wire.Counted
	}
	return u
}

// agreed is for a route that is counted by itself. An acknowledged write is on two owners, so two have all of them
// if their totals are equal and they have taken the same commits.
// They need not agree on the parts, since a store leaves out those that it took before it counted any. The most are believed.
func (all *routeReadings) agreed(counts []reading) (amount, bool) {
	for i, x := range counts {
		if slices.ContainsFunc(counts[:i], func(y reading) bool {
			_, xLacks := all.missed(x, y)
			_, yLacks := all.missed(y, x)
			return x.files == y.files && x.bytes == y.bytes && !xLacks && !yLacks
		}) {
			return amount{x.files, x.bytes, greatest(counts).parts}, true
		}
	}
	return mean(counts), false
}

func greatest(all []reading) (most amount) {
	for _, x := range all {
		most = most.orMore(x.amount)
	}
	return most
}

func furthest(all []reading, from amount) (g growth) {
	for _, a := range all {
		g.files = max(g.files, int64(math.Ceil(math.Abs(a.files-from.files))))
		g.bytes = max(g.bytes, int64(math.Ceil(math.Abs(a.bytes-from.bytes))))
	}
	g.records = g.files
	return g
}

// mean is for a split bucket whose owners have yet to count its routes. A route's share is a guess, but the means add up to a third of all that the servers hold,
// which is the bucket's size when each route is on three of them.
func mean(all []reading) (m amount) {
	n := float64(len(all))
	for _, a := range all {
		m = amount{m.files + a.files/n, m.bytes + a.bytes/n, m.parts + a.parts/n}
	}
	return m
}
