package config

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/assert"
)

// Apply returns the config that follows c by an encoded Delta, and the routes that it changed, added or removed.
// It refuses a delta that would break an invariant of Route. Calls on one Config must not overlap.
func (c *Config) Apply(encoded []byte) (*Config, []RouteID, error) {
	var d Delta
	if err := d.Decode(encoded); err != nil {
		return nil, nil, fmt.Errorf("config change %d: %w", c.Version+1, err)
	}
	e := editor{Config: &Config{
		Version: c.Version + 1, Hash: sha256.Sum256(append(c.Hash[:len(c.Hash):len(c.Hash)], encoded...)),
		Format: c.Format, Cluster: c.Cluster, Settings: c.Settings, LastBucket: c.LastBucket, LastRoute: c.LastRoute, LastPlan: c.LastPlan,
		LastGroup: c.LastGroup, Controls: c.Controls, OpenEra: c.OpenEra, groups: *c.groups.Copy(),
		servers: c.servers, domains: c.domains, names: *c.names.Copy(), buckets: *c.buckets.Copy(), routes: *c.routes.Copy(),
		plans: *c.plans.Copy(), keys: *c.keys.Copy(), Redeploy: c.Redeploy, Changes: c.Changes, spent: c.spent, calls: c.calls,
		revoked: *c.revoked.Copy(), removed: *c.removed.Copy(), forgotRevoked: c.forgotRevoked, Founded: c.Founded, bulk: c.bulk,
	}}
	e.succeed(c)
	err := cmp.Or(
		e.raiseFormat(d.Format), e.identify(d.Cluster), e.set(d.Settings), each(d.Strays, e.noteStrays),
		each(d.Boots, e.boot), each(d.Leave, e.leave), each(d.GiveUp, e.giveUp),
		each(d.Migrated, e.migrated),
		each(d.CompleteGroups, e.completeGroup), each(d.CreateGroups, e.createGroup), each(d.WidenGroups, e.widenGroup),
		each(d.MoveSlots, e.moveSlot),
		each(d.GiveUpMembers, e.giveUpMember), each(d.LostDisks, e.loseDisk), each(d.HealMembers, e.healMember),
		each(d.RecallMembers, e.recallMember), each(d.SalvageGroups, e.salvageGroup), each(d.CloseGroups, e.closeGroup), e.closeEras(d.OpenEra),
		each(d.WriteOff, e.writeOff), each(d.Split, e.split), each(d.CreateBuckets, e.createBucket),
		each(d.CreateKeys, e.createKey), each(d.RevokeKeys, e.revokeKey), each(d.Quotas, e.setQuota), each(d.CORS, e.setCORS),
		each(d.Spend, e.spend), each(d.EndRestores, e.endRestore), e.noteCalls(d.Calls),
		each(d.Settle, func(p Progress) error { return e.settle(p, d.SettledAt) }), each(d.AllPulled, e.allPulled), each(d.Complete, e.complete),
		each(d.ForgetPlans, e.forgetPlan), each(d.PutPlans, e.putPlan), each(d.SealGroups, e.sealGroup), e.deleteGroups(d.DeleteGroups),
		each(d.Unplan, e.unplan), each(d.Plan, e.plan), each(d.Fix, e.fix), each(d.Open, e.open),
		each(d.Vouch, e.vouch), each(d.DeleteBuckets, e.deleteBucket), e.redeploy(d.Redeploy), each(d.Changes, e.noteChange),
		e.reach(d.Reached), e.setControls(d.Controls))
	if err != nil {
		return nil, nil, fmt.Errorf("config change %d: %w", e.Version, err)
	}
	if !slices.Equal(e.servers, c.servers) {
		e.indexDomains()
	}
	slices.Sort(e.changed)
	changed := slices.Compact(e.changed)
	for _, id := range changed {
		if r := e.Route(id); r != nil {
			r.assertInvariants(c.Route(id))
		}
	}
	assert.That(e.Format >= c.Format, "format %d >= the earlier %d", e.Format, c.Format)
	return e.Config, changed, nil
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

func each[T any](items []T, f func(T) error) error {
	for _, item := range items {
		if err := f(item); err != nil {
			return fmt.Errorf("%T %.200s: %w", item, fmt.Sprintf("%+v", item), err)
		}
	}
	return nil
}

// editor builds a config that nobody else can see yet. It replaces what it changes, since older configs share it.
type editor struct {
	*Config
	changed []RouteID
}

// setServer replaces a server, or adds the one with the next id.
func (e *editor) setServer(s *Server) {
	e.servers = slices.Concat(e.servers[:s.ID-1], []*Server{s}, e.servers[min(int(s.ID), len(e.servers)):])
}

func (e *editor) editRoute(id RouteID, edit func(*Route) error) error {
	old := e.Route(id)
	if old == nil {
		return errors.New("no such route")
	}
	r := *old
	e.routes.Set(id, &r)
	e.changed = append(e.changed, id)
	return edit(&r)
}

func require(ok bool, problem string) error {
	if !ok {
		return errors.New(problem)
	}
	return nil
}

func (c *Config) checkOwners(o Owners) error {
	for i, id := range o {
		if c.Server(id) == nil || slices.Contains(o[:i], id) {
			return errors.New("owners must be three distinct servers")
		}
	}
	return nil
}

func (e *editor) set(s *Settings) error {
	if s == nil {
		return nil
	}
	e.Settings = *s
	return s.check()
}

func (e *editor) boot(b Boot) error {
	s := Server{Name: b.Name, Zone: b.Zone, Weight: b.Weight, Address: b.Address, Endpoint: b.Endpoint, Build: b.Build, Boot: e.Version, Log: b.Log}
	s.Formats, s.Domains = b.Formats, b.Domains
	if old := e.ServerNamed(b.Name); old != nil {
		s.ID, s.Lost, s.Leaves, s.WrittenOff, s.HoldsOld = old.ID, old.Lost, old.Leaves, old.WrittenOff, old.HoldsOld
		s.SalvagedAt = old.SalvagedAt
		s.Doubted, s.HasStrays = old.Doubted, e.Format >= StraysFormat && e.LeavesAfterSalvage(old)
	} else {
		s.ID = ServerID(len(e.servers) + 1)
	}
	if !b.Intact {
		s.Lost = e.Version
	}
	if b.InDoubt {
		s.Doubted = e.Version
	}
	e.setServer(&s)
	return cmp.Or(require(b.Name != "", "a server needs a name"), e.checkServer(&s), e.renewGroupsOf(s.ID, b.Intact))
}

func (e *editor) createBucket(n NewBucket) error {
	if n.Name == "" || e.BucketNamed(n.Name) != nil {
		return errors.New("a bucket needs a name of its own")
	}
	e.LastBucket++
	e.LastRoute++
	e.addBucket(&Bucket{ID: e.LastBucket, Name: n.Name, Created: n.Created, Token: n.Token, Restoring: n.Restoring, Routes: []RouteRef{{ID: e.LastRoute}}})
	if n.Restoring {
		e.forgetRemovals(n.Name)
	}
	e.routes.Set(e.LastRoute, &Route{
		ID: e.LastRoute, Born: e.Version, Span: record.Span{Bucket: e.LastBucket, To: 1<<64 - 1}, Settled: 1, AllPulled: 1,
		Windows: []Window{{Num: 1, Start: n.Created, Owners: n.Owners, FixedAt: e.Version, OpenEra: e.OpenEra}},
	})
	e.changed = append(e.changed, e.LastRoute)
	return e.checkOwners(n.Owners)
}

func (c *Config) addBucket(b *Bucket) {
	c.names.Set(b.Name, b)
	c.bulk += BulkOf(b.CORS)
	if old, replaced := c.buckets.Set(b.ID, b); replaced {
		c.bulk -= BulkOf(old.CORS)
	}
}

func (e *editor) spend(token Token) error {
	if token != 0 {
		e.spent = slices.Concat(e.spent[max(0, len(e.spent)+1-keptTokens):], []Token{token})
	}
	return nil
}

func (e *editor) deleteBucket(id record.BucketID) error {
	b, ok := e.buckets.Delete(id)
	if !ok {
		return errors.New("no such bucket")
	}
	e.names.Delete(b.Name)
	e.rememberRemoved(WholeBucket, b.Name)
	e.bulk -= BulkOf(b.CORS)
	for _, ref := range b.Routes {
		e.routes.Delete(ref.ID)
		e.changed = append(e.changed, ref.ID)
	}
	return e.spend(b.Token)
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
		r.Windows = []Window{*r.Last()}
		return nil
	})
}

func (e *editor) putPlan(p Plan) error {
	if p.ID == e.LastPlan+1 {
		e.LastPlan++
	} else if e.Plan(p.ID) == nil {
		return errors.New("a plan must replace a kept one, or take the next id")
	}
	e.plans.Set(p.ID, &p)
	return e.checkPlan(&p)
}

func (e *editor) forgetPlan(id PlanID) error {
	_, ok := e.plans.Delete(id)
	return require(ok, "no such plan")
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
		})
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
