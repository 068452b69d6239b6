package config

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/assert"
)

// routeState is the routes' part of a Config.
type routeState struct {
	LastRoute RouteID    // every id up to this one has been given out
	routes    routeTable `msg:"Routes"`
}

type routeTable struct{ table[RouteID, Route, *Route] }

func (r *Route) tableKey() RouteID { return r.ID }

// Route returns nil for an unknown id.
func (c *Config) Route(id RouteID) *Route { return c.routes.Get(id) }

// RouteOf returns the route that serves k, or nil if its bucket is unknown.
func (c *Config) RouteOf(k record.Key) *Route {
	b := c.Bucket(k.Bucket)
	if b == nil {
		return nil
	}
	if len(b.Routes) == 1 {
		return c.Route(b.Routes[0].ID)
	}
	return c.Route(b.Routes[b.find(record.Hash(k.Name))].ID)
}

// Routes yields the routes in order of id.
func (c *Config) Routes() iter.Seq[*Route] { return c.routes.From(0) }

// Since returns the version after which a window of r must have been fixed for the server to count for it (rule 8).
func (c *Config) Since(r *Route, id ServerID) Version {
	s := c.Server(id)
	for _, v := range r.Vouched {
		if v.Server != id || v.Boot != s.Boot {
			continue
		}
		if v.Resumed {
			return s.Lost
		}
		return s.Proven()
	}
	return s.Boot
}

// assertInvariants checks a route that an accepted delta has made from old, which is nil if the route is new.
// The edits refuse every delta that would break these, so a failure is a mistake in an edit.
func (r *Route) assertInvariants(old *Route) {
	floor, last := r.Floor(), r.Last().Num
	assert.That(floor <= r.AllPulled && r.AllPulled <= r.Settled && r.Settled <= last,
		"floor %d <= all pulled %d <= settled %d <= last %d", floor, r.AllPulled, r.Settled, last)
	assert.That(r.Opened <= last, "opened %d <= last %d", r.Opened, last)
	assert.That(int(last-floor) == len(r.Windows)-1, "windows %d to %d are consecutive", floor, last)
	if old != nil {
		assert.That(floor >= old.Floor(), "floor %d >= the earlier %d", floor, old.Floor())
		assert.That(last >= old.Last().Num, "last window %d >= the earlier %d", last, old.Last().Num)
	}
}

func (e *editor) editRoute(id RouteID, edit func(*Route) error) error {
	old := e.Route(id)
	if old == nil {
		return errors.New("no such route")
	}
	r := *old
	e.routes.edit(e.Config).Set(id, &r)
	e.changed = append(e.changed, id)
	return edit(&r)
}

func (c *Config) checkOwners(o Owners) error {
	for i, id := range o {
		if c.Server(id) == nil || slices.Contains(o[:i], id) {
			return errors.New("owners must be three distinct servers")
		}
	}
	return nil
}

func (e *editor) settle(p Progress, at Time) error {
	return e.editRoute(p.Route, func(r *Route) error {
		if p.Window < r.Settled || p.Window > r.Last().Num {
			return errors.New("only a later fixed window can settle")
		}
		r.Settled, r.SettledAt = p.Window, at
		return nil
	})
}

func (e *editor) allPulled(p Progress) error {
	return e.editRoute(p.Route, func(r *Route) error {
		r.AllPulled = p.Window
		return require(p.Window == r.Settled && p.Window == r.Last().Num, "the window is not the last, or not settled")
	})
}

func (e *editor) complete(p Progress) error {
	return e.editRoute(p.Route, func(r *Route) error {
		if p.Window != r.Last().Num || p.Window != r.AllPulled || r.Last().Loan {
			return errors.New("only a last window that all have pulled, and that is no loan, can complete")
		}
		if e.Format >= SettledAtFormat && p.Window > r.Floor() {
			r.FormerFloor, r.FloorSince = r.floorSince(), r.SettledAt
		}
		if e.Format >= format.Five && p.Window > r.Floor() {
			r.HeldFrom, r.FloorAt = e.heldFrom(r), e.Version
		}
		r.Windows = []Window{*r.Last()}
		return nil
	})
}

func (e *editor) plan(p Planning) error {
	return e.editRoute(p.Route, func(r *Route) error {
		r.Planned = append(slices.Clone(r.Planned), p.Planned)
		slices.SortStableFunc(r.Planned, byStart)
		return e.checkOwners(p.Planned.Owners)
	})
}

func (e *editor) unplan(u Unplanning) error {
	return e.editRoute(u.Route, func(r *Route) error {
		i := slices.IndexFunc(r.Planned, func(p Planned) bool { return p.Plan == u.Plan && p.Start == u.Start })
		if i < 0 {
			return errors.New("no such planned window")
		}
		r.Planned = slices.Delete(slices.Clone(r.Planned), i, i+1)
		return nil
	})
}

func (e *editor) fix(f Fix) error {
	return e.editRoute(f.Route, func(r *Route) error {
		r.Windows = append(slices.Clip(r.Windows), Window{
			Num: r.Last().Num + 1, Start: max(f.Start, r.Last().Start), Owners: f.Owners,
			FixedAt: e.Version, Loan: f.Loan, Closed: f.Closed, Periodic: f.Periodic, Back: f.Back, Plan: f.Plan, OpenEra: e.OpenEra,
			Versioning: e.Bucket(r.Span.Bucket).Versioning, Standby: e.Site.Standby,
		})
		if r.Last().Versioning != record.Unversioned {
			r.VersionedFrom = cmp.Or(r.VersionedFrom, r.Last().Num)
		}
		return cmp.Or(e.checkOwners(f.Owners), require(r.Last().Num != 0, "the window numbers are used up"))
	})
}

func (e *editor) open(p Progress) error {
	return e.editRoute(p.Route, func(r *Route) error {
		r.Opened = max(r.Opened, p.Window)
		return require(p.Window <= r.Last().Num, "only a fixed window can open")
	})
}

func (e *editor) vouch(v Vouching) error {
	return e.editRoute(v.Route, func(r *Route) error {
		s := e.Server(v.Server)
		if s == nil {
			return errors.New("no such server")
		}
		// Dropping the lapsed vouches bounds the list by the number of servers in the chain.
		owners := OwnersOf(r.Windows)
		r.Vouched = append(slices.DeleteFunc(slices.Clone(r.Vouched), func(old Vouch) bool {
			return old.Server == s.ID || !slices.Contains(owners, old.Server)
		}), Vouch{s.ID, s.Boot, v.Resumed})
		return require(!v.Resumed || e.Format >= format.Five, "resuming needs format 5")
	})
}
