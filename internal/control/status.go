package control

import (
	"cmp"
	"slices"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// status walks every route and group, on the task of the request that asked.
func (m *Member) status(t *term, c *config.Config) *api.Status {
	now := t.time.now()
	s := &api.Status{Version: c.Version, Time: now.Std(), Settings: c.Settings.Named(), Servers: []api.Server{}, Plans: []api.Plan{}}
	s.Format = c.Format
	judged := *t.health.Load()
	for server := range c.Servers() {
		b, _ := m.heartbeats.last(server)
		s.Servers = append(s.Servers, api.Server{
			ID: server.ID, Name: server.Name, Zone: server.Zone, Address: server.Address, Endpoint: server.Endpoint, Build: server.Build,
			Weight: cmp.Or(server.Weight, 1),
			Health: describeHealth(judged, server.ID), Used: b.usage.Used, Free: b.usage.Free, ClockOffset: b.offset,
			Room: b.usage.Room(), Full: b.usage.Full(), CatchingUp: b.usage.Behind && !b.usage.Full(),
			Held: api.Held{Disks: describeDisks(b.disks)},
		})
		if b.usage.EraseLate && describeHealth(judged, server.ID) == api.Up {
			s.Erasing.Servers = append(s.Erasing.Servers, server.Name)
		}
		if b.old != nil {
			s.Servers[server.ID-1].Old = &api.OldBytes{Bytes: b.old.Bytes, Stuck: b.old.Stuck, Problem: b.old.Problem}
		}
	}
	pending, overdue := map[config.PlanID]int{}, map[config.PlanID]int{}
	underWay := map[config.PlanID]bool{}
	needed := make([]bool, c.ServerCount()+1)
	// A window fixed after this version counts the server, and needs no renewal for it.
	sound := make([]config.Version, c.ServerCount()+1)
	for server := range c.Servers() {
		needed[server.ID] = t.hasNotes(server)
		sound[server.ID] = server.Boot
		if shown := &s.Servers[server.ID-1]; shown.Health == api.Down || shown.MissesFiles() {
			sound[server.ID] = c.Version
		}
	}
	for r := range c.Routes() {
		countRoute(s, c, r, now)
		oldHolders := c.OldHolders(r)
		for _, id := range oldHolders {
			needed[id] = true
		}
		if len(oldHolders) > 0 {
			s.Routes.Migrating++
		}
		if len(oldHolders) > 0 || !atRest(r, sound) {
			countAwaited(s, c, r)
			countRisks(s, c, r)
		}
		for i := range r.Windows {
			if i > 0 {
				underWay[r.Windows[i].Plan] = true
			}
			for _, id := range r.Windows[i].Owners {
				needed[id] = true
			}
		}
		bytes := int64(t.loads.of(r).Bytes)
		for _, id := range r.Last().Owners {
			s.Servers[id-1].Bytes += bytes
		}
		for _, p := range r.Planned {
			for _, id := range p.Owners {
				needed[id] = true
			}
			pending[p.Plan]++
			if p.Start < now {
				overdue[p.Plan]++
			}
		}
	}
	for p := range c.Plans() {
		if p.Bucket != 0 {
			pending[p.ID] = p.Splits
			s.Awaited.Settled += p.Splits
			s.Awaited.Complete += p.Splits
		}
		for _, h := range p.Groups {
			pending[p.ID] += oneIf(isPlanned(c, p, h))
		}
		s.Plans = append(s.Plans, api.Plan{Moved: *describe(p), Pending: pending[p.ID], Overdue: overdue[p.ID], Cancelled: p.Cancelled != nil})
	}
	t.countGroups(s, c, needed)
	m.countFiles(s, c)
	for i, p := range slices.Collect(c.Plans()) {
		s.Plans[i].Complete = pending[p.ID] == 0 && !underWay[p.ID] && !holdsUpPlan(c, p, needed)
	}
	countLeavers(s, c, needed)
	// Shorter names first puts s2 before s10.
	slices.SortFunc(s.Servers, func(a, b api.Server) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	return s
}

// holdsUpPlan reports whether a plan waits for its server to be needed no more, or for a group to be complete.
func holdsUpPlan(c *config.Config, p *config.Plan, needed []bool) bool {
	if p.Server != 0 {
		return c.Server(p.Server).Leaves != 0 && needed[p.Server]
	}
	return slices.ContainsFunc(p.Groups, func(h config.GroupHandover) bool {
		g := c.Group(h.Group)
		return g != nil && slices.ContainsFunc(g.Former, h.From.Has)
	})
}

func describeHealth(h place.Healths, id config.ServerID) api.Health {
	switch {
	case int(id) >= len(h) || h[id] == place.Unknown:
		return api.Unknown
	case h[id] == place.Up:
		return api.Up
	}
	return api.Down
}

// atRest reports whether a route is complete on three sound owners. Nearly all are, and need no closer look.
func atRest(r *config.Route, sound []config.Version) bool {
	w := r.Last()
	return len(r.Windows) == 1 && len(r.Planned) == 0 &&
		!slices.ContainsFunc(w.Owners[:], func(id config.ServerID) bool { return !w.Counts(id, sound[id]) })
}

// countRoute needs s.Servers in order of id.
func countRoute(s *api.Status, c *config.Config, r *config.Route, now config.Time) {
	last := r.Last()
	s.Routes.Total++
	if r.Span.From == 0 {
		s.Buckets++
	}
	for _, id := range last.Owners {
		s.Servers[id-1].Routes++
	}
	if len(r.Planned) > 0 {
		s.Routes.Planned++
	}
	switch stateOf(r, last.Num, now) {
	case api.Complete:
		s.Routes.Complete++
	case api.Settled:
		s.Routes.Settled++
	case api.Open:
		s.Routes.Open++
	default:
		s.Routes.Fixed++
	}
	age := time.Duration(now - r.Windows[0].Start)
	if age > c.Settings.FloorDeadline() {
		s.Erasing.Routes++
	}
	if age > s.FloorAge {
		s.FloorAge, s.FloorBucket = age, c.Bucket(r.Span.Bucket).Name
	}
}

// countAwaited needs s.Servers in order of id.
func countAwaited(s *api.Status, c *config.Config, r *config.Route) {
	last := r.Last()
	// The renewal that a restarted owner is about to get is awaited as a plan is.
	more := len(r.Planned) > 0 || slices.ContainsFunc(last.Owners[:], func(id config.ServerID) bool {
		return bootedSince(c, id, last) && s.Servers[id-1].Health != api.Down
	})
	if more || !last.Periodic && r.Settled < last.Num {
		s.Awaited.Settled++
	}
	missed := slices.ContainsFunc(last.Owners[:], func(id config.ServerID) bool {
		return s.Servers[id-1].Health == api.Down || s.Servers[id-1].MissesFiles()
	})
	if more || missed || len(c.OldHolders(r)) > 0 || !last.Periodic && r.Floor() < last.Num {
		s.Awaited.Complete++
	}
}

// countRisks needs s.Servers in order of id.
func countRisks(s *api.Status, c *config.Config, r *config.Route) {
	alive := func(id config.ServerID) bool { return s.Servers[id-1].Health != api.Down }
	whole := func(id config.ServerID) bool { return alive(id) && !s.Servers[id-1].MissesFiles() }
	if copies(c, r, whole) < len(config.Owners{}) {
		s.Routes.Short++
	}
	writable, full := 0, 0
	for _, id := range r.Last().Owners {
		switch {
		case !alive(id):
		case s.Servers[id-1].Full:
			full++
		default:
			writable++
		}
	}
	if full > 0 && writable < config.Quorum {
		s.Routes.Full++
	}
	if !serves(c, r, alive) {
		s.Routes.Refusing++
	}
}

// countLeavers marks the servers that are leaving, and drops those that have left: drained, and then switched off.
func countLeavers(s *api.Status, c *config.Config, needed []bool) {
	inUse, missing := 0, 0
	for i := range s.Servers {
		switch server := &s.Servers[i]; {
		case c.Server(server.ID).Leaves != 0:
			server.Draining, server.Drained = needed[server.ID], !needed[server.ID]
		case needed[server.ID]:
			inUse++
			if server.Health == api.Down {
				missing++
			}
		}
	}
	s.MassOutage = inMassOutage(inUse, missing)
	s.Servers = slices.DeleteFunc(s.Servers, func(server api.Server) bool { return server.Drained && server.Health != api.Up })
}
