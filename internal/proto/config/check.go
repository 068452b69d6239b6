package config

import (
	"cmp"
	"errors"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// maxID keeps the counters of a decoded config far from wrapping around.
const maxID = 1 << 62

// CheckWeight refuses what placement could not divide by.
func CheckWeight(w float64) error {
	return require(w == 0 || w >= 0.001 && w <= 1e6, "a server's weight must be between 0.001 and 1000000")
}

// check holds a decoded config to the invariants that Apply keeps.
func (c *Config) check() error {
	buckets := c.buckets.Values()
	names, refs := map[string]bool{}, 0
	for i, server := range c.servers {
		if int(server.ID) != i+1 || server.Name == "" || names[server.Name] {
			return errors.New("servers must be numbered from 1, and have names of their own")
		}
		names[server.Name] = true
	}
	for _, b := range buckets {
		refs += len(b.Routes)
	}
	if c.Settings != (Settings{}) {
		if err := c.Settings.check(); err != nil {
			return err
		}
	}
	return cmp.Or(
		require(max(uint64(c.Version), uint64(c.LastBucket), uint64(c.LastRoute), uint64(c.LastPlan)) < maxID, "a counter is too high"),
		require(c.names.Len() == len(buckets), "a bucket's name is used twice"),
		require(Version(c.earlier.Len()) <= min(KeptHashes, c.Version), "too many earlier versions"),
		each(c.servers, c.checkServer), each(buckets, c.checkBucket),
		each(c.routes.Values(), c.checkRoute), each(c.plans.Values(), c.checkPlan),
		each(c.groups.Values(), c.checkGroup), require(c.OpenEra <= c.Era(), "an era is closed that has not begun"),
		each(c.keys.Values(), c.checkKey), c.checkRedeploy(c.Redeploy),
		require(refs == c.routes.Len(), "a route belongs to no bucket"))
}

func (c *Config) checkServer(s *Server) error {
	return cmp.Or(require(s.Lost <= s.Boot && s.Boot <= c.Version, "its boots are out of order"), CheckWeight(s.Weight))
}

func (c *Config) checkBucket(b *Bucket) error {
	if b.Name == "" || b.ID == 0 || b.ID > c.LastBucket || len(b.Routes) == 0 || b.Routes[0].From != 0 {
		return errors.New("a bucket needs a name, an id that was given out, and routes from hash 0")
	}
	for i, ref := range b.Routes {
		span := record.Span{Bucket: b.ID, From: ref.From, To: 1<<64 - 1}
		if i+1 < len(b.Routes) {
			if b.Routes[i+1].From <= ref.From {
				return errors.New("its routes are out of order")
			}
			span.To = b.Routes[i+1].From - 1
		}
		if r := c.Route(ref.ID); r == nil || r.Span != span {
			return errors.New("its routes do not cover its hashes")
		}
	}
	return errors.Join(b.Quota.check(), b.Limit.Check(c.Format))
}

func (c *Config) checkRoute(r *Route) error {
	if r.ID == 0 || r.ID > c.LastRoute || len(r.Windows) == 0 {
		return errors.New("a route needs an id that was given out, and a window")
	}
	for i, w := range r.Windows {
		if w.Num == 0 || w.FixedAt > c.Version {
			return errors.New("a window has no number, or is from a later config")
		}
		if before := r.Windows[max(i-1, 0)]; i > 0 && (w.Num != before.Num+1 || w.Start < before.Start || w.FixedAt < before.FixedAt) {
			return errors.New("its windows are out of order")
		}
	}
	return cmp.Or(
		require(r.Floor() <= r.AllPulled && r.AllPulled <= r.Settled && max(r.Settled, r.Opened) <= r.Last().Num,
			"its progress lies outside its windows"),
		require(slices.IsSortedFunc(r.Planned, byStart), "its planned windows are out of order"),
		each(r.Windows, func(w Window) error { return c.checkOwners(w.Owners) }),
		each(r.Planned, func(p Planned) error { return c.checkOwners(p.Owners) }),
		c.checkUpgrade(r.Upgrade),
		each(r.Vouched, func(v Vouch) error {
			s := c.Server(v.Server)
			return require(s != nil && v.Boot <= s.Boot, "no such boot")
		}))
}

func byStart(a, b Planned) int { return cmp.Compare(a.Start, b.Start) }

func (c *Config) checkPlan(p *Plan) error {
	return cmp.Or(
		require(p.ID != 0 && p.ID <= c.LastPlan, "its id was not given out"),
		require(p.Server == 0 || c.Server(p.Server) != nil, "no such server"),
		each(p.Groups, c.checkHandover),
		each(p.Handovers, func(h Handover) error { return cmp.Or(c.checkOwners(h.From), c.checkOwners(h.To)) }))
}
