package object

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
func (s *Service) Usage(bucket string) (wire.BucketUsage, error) {
	cfg, b, err := s.Records.FindBucket(bucket)
	if err != nil {
		return wire.BucketUsage{}, err
	}
	return s.measure(cfg, []*config.Bucket{b}, measureTimeout)[0].BucketUsage, nil
}

// Tally answers an operator.
func (s *Service) Tally(t *wire.Tally) *wire.Reply {
	cfg, err := s.Records.Latest()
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

// usage is a bucket's count. While the owners of its only route disagree, each one's count is within doubt of it.
type usage struct {
	wire.BucketUsage
	parts int64
	doubt growth
}

// amount is what one server holds of one route. The store counts by bucket, so a route gets its share of that.
type amount struct{ files, bytes, parts float64 }

// reading is one server's amount, which has every record from before a window.
type reading struct {
	amount
	server config.ServerID
	window record.WindowNum
	// mixed is set if the server's count also covers a route that it does not own, as just after a handover.
	mixed bool
}

// measure asks each owner of the buckets once. Once two have answered for every route, it gives the others only grace.
func (s *Service) measure(cfg *config.Config, buckets []*config.Bucket, grace time.Duration) []usage {
	questions, readings := map[config.ServerID]*wire.Measure{}, map[config.RouteID][]reading{}
	for _, b := range buckets {
		for _, ref := range b.Routes {
			r := cfg.Route(ref.ID)
			readings[r.ID] = nil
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
		unheard -= credit(cfg, readings, a)
		if unheard == 0 {
			deadline = min(deadline, s.rt.Elapsed()+grace)
		}
		if len(readings) == 1 && usageOf(cfg, buckets[0], readings).Certainty == wire.Counted {
			break
		}
	}
	all := make([]usage, len(buckets))
	for i, b := range buckets {
		all[i] = usageOf(cfg, b, readings)
	}
	return all
}

// credit notes one server's answer, and returns for how many routes it is the second.
func credit(cfg *config.Config, readings map[config.RouteID][]reading, answer peers.Answer) (second int) {
	for _, held := range answer.Reply.Held {
		mixed := ownedShare(cfg, held, answer.From) != held.Share
		for _, reach := range held.Routes {
			others, asked := readings[reach.Route]
			if !asked {
				continue // the server's config is not this one
			}
			share := cfg.Route(reach.Route).Span.Share() / held.Share
			a := amount{float64(held.Files) * share, float64(held.Bytes) * share, float64(held.Parts) * share}
			readings[reach.Route] = append(others, reading{a, answer.From, reach.Window, mixed})
			if len(others) == 1 {
				second++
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

// current returns the amounts that can be up to date: those from the owners of the latest window that any server has
// caught up with. Earlier owners get no more writes.
func current(r *config.Route, readings []reading) (all []amount) {
	latest := r.Floor()
	for _, x := range readings {
		latest = max(latest, x.window)
	}
	for _, x := range readings {
		if x.window == latest || r.Window(min(latest, r.Last().Num)).Owners.Has(x.server) {
			all = append(all, x.amount)
		}
	}
	return all
}

func usageOf(cfg *config.Config, b *config.Bucket, readings map[config.RouteID][]reading) usage {
	u := usage{BucketUsage: wire.BucketUsage{Name: b.Name, Quota: b.Quota}}
	var sum amount
	heard, counted := 0.0, true
	for _, ref := range b.Routes {
		r := cfg.Route(ref.ID)
		all := current(r, readings[r.ID])
		if len(all) == 0 {
			counted = false
			continue
		}
		a, sure := mean(all), len(all) == len(config.Owners{}) && len(r.Planned) == 0 && len(config.OwnersOf(r.Windows)) == len(all)
		sure = sure && !slices.ContainsFunc(readings[r.ID], func(x reading) bool { return x.mixed })
		if len(b.Routes) == 1 {
			if a, sure = agreed(all); !sure {
				u.doubt = furthest(all, a)
			}
			sure = sure && r.Last().Owners == r.Window(r.Settled).Owners
		}
		sum, heard, counted = amount{sum.files + a.files, sum.bytes + a.bytes, sum.parts + a.parts}, heard+r.Span.Share(), counted && sure
	}
	if heard == 0 {
		return u
	}
	u.Files, u.Bytes, u.Certainty = int64(math.Round(sum.files/heard)), int64(math.Round(sum.bytes/heard)), wire.Estimated
	u.parts = int64(math.Round(sum.parts / heard))
	if counted {
		u.Certainty = wire.Counted
	}
	return u
}

// agreed is for a bucket of one route. An acknowledged write is on two owners, so any two that agree have it.
// They need not agree on the parts, since a store leaves out those that it took before it counted any. The most are believed.
func agreed(all []amount) (amount, bool) {
	for i, a := range all {
		if slices.ContainsFunc(all[:i], func(b amount) bool { return a.files == b.files && a.bytes == b.bytes }) {
			for _, b := range all {
				a.parts = max(a.parts, b.parts)
			}
			return a, true
		}
	}
	return mean(all), false
}

func furthest(all []amount, from amount) (g growth) {
	for _, a := range all {
		g.files = max(g.files, int64(math.Ceil(math.Abs(a.files-from.files))))
		g.bytes = max(g.bytes, int64(math.Ceil(math.Abs(a.bytes-from.bytes))))
	}
	g.records = g.files
	return g
}

// mean is for a split bucket. A route's share is a guess, but the means add up to a third of all that the servers hold,
// which is the bucket's size when each route is on three of them.
func mean(all []amount) (m amount) {
	n := float64(len(all))
	for _, a := range all {
		m = amount{m.files + a.files/n, m.bytes + a.bytes/n, m.parts + a.parts/n}
	}
	return m
}
