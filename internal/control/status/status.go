// Package status answers the operator's questions about the cluster. It changes nothing.
package status

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/groups"
	"baton.example/baton/internal/control/routes"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// View is what a controller knows. Any task may use it.
type View struct {
	*core.Term
	Routes *routes.Tracker
	Groups *groups.Tracker
	// Audits says that the controller runs audits, and audited is the config.Time at which the last complete one began.
	Audits  bool
	Audited *atomic.Int64
	// PlainMembers is the ledger's.
	PlainMembers func() (plain []string, allAnswered bool)

	standby atomic.Pointer[heardStandby]
}

// QueryStatus is Status, with the servers that have yet to answer the query's roll call.
func (v *View) QueryStatus(c *config.Config, query api.StatusQuery) (*api.Status, error) {
	// The answers are read first. What a server reported with its answer is then in the status too.
	call, heard, compared := v.CallRoll(query.RollCall), map[config.ServerID]bool{}, map[config.ServerID]bool{}
	for server := range c.Servers() {
		heard[server.ID], compared[server.ID] = v.Answered(server, call)
	}
	s := v.Status(c)
	for _, server := range s.Servers {
		if query.RollCall != 0 && v.HasLastStrays(c, c.Server(server.ID)) {
			s.Unanswered.HandingBack = append(s.Unanswered.HandingBack, server.Name)
		}
		switch {
		case query.RollCall == 0 || server.Routes+server.Lent+server.Slots == 0:
		case !heard[server.ID] || server.Health == api.Down:
			s.Unanswered.Unheard = append(s.Unanswered.Unheard, server.Name)
		case !compared[server.ID]:
			s.Unanswered.Uncompared = append(s.Unanswered.Uncompared, server.Name)
		}
	}
	return s, nil
}

// Status walks every route and group, on the task of the request that asked.
func (v *View) Status(c *config.Config) *api.Status {
	now := v.Time.Now()
	s := &api.Status{Version: c.Version, Cluster: c.Cluster.Random, Time: now.Std(), Settings: c.Settings.Named(), Servers: []api.Server{}, Plans: []api.Plan{}}
	s.Format = c.Format
	if frozen := v.Frozen.Load(); frozen != nil {
		s.Frozen = *frozen
	}
	judged, unreached := *v.Health.Load(), v.Unreached()
	timings := map[config.ServerID]*wire.Timings{}
	for server := range c.Servers() {
		b, _ := v.Heartbeats.Last(server)
		if core.DescribeHealth(judged, server.ID) == api.Up {
			timings[server.ID] = b.Timings
		}
		s.Servers = append(s.Servers, api.Server{
			ID: server.ID, Name: server.Name, Zone: server.Zone, Address: server.Address, Endpoint: server.Endpoint, Build: server.Build,
			Weight: cmp.Or(server.Weight, 1),
			Health: core.DescribeHealth(judged, server.ID), Used: b.Usage.Used, Free: b.Usage.Free, ClockOffset: time.Duration(b.Clock - b.Time.Now),
			Room: b.Usage.Room(), Full: b.Usage.Full(), CatchingUp: b.Usage.Behind && !b.Usage.Full(),
			Lagging: v.Lags(server) || slices.Contains(unreached, server.ID),
			Held:    api.Held{Disks: groups.DescribeDisks(b.Disks)},
		})
		if v.erasesLate(c, server, &b, core.DescribeHealth(judged, server.ID)) {
			s.Erasing.Servers = append(s.Erasing.Servers, server.Name)
		}
		if b.Old != nil {
			s.Servers[server.ID-1].Old = &api.OldBytes{Bytes: b.Old.Bytes, Stuck: b.Old.Stuck, Problem: b.Old.Problem}
		}
	}
	for id, pace := range api.JudgePaces(timings) {
		s.Servers[id-1].Pace = pace
	}
	pending, overdue := map[config.PlanID]int{}, map[config.PlanID]int{}
	underWay := map[config.PlanID]bool{}
	needed := make([]bool, c.ServerCount()+1)
	// A window fixed after this version counts the server, and needs no renewal for it.
	sound := make([]config.Version, c.ServerCount()+1)
	for server := range c.Servers() {
		needed[server.ID] = server.Leaves != 0 && v.Leftovers(c, server).Any()
		sound[server.ID] = server.Boot
		if shown := &s.Servers[server.ID-1]; shown.Health == api.Down || shown.MissesFiles() {
			sound[server.ID] = c.Version
		}
	}
	allMissed := v.Missed()
	missed := func(id config.ServerID) bool {
		_, found := slices.BinarySearch(allMissed, id)
		return found
	}
	crowding := core.CrowdingOf(c, func(id config.ServerID) bool { return s.Servers[id-1].Health != api.Down })
	recordBytes, recordMargin := int64(0), len(config.Owners{})-1
	for r := range c.Routes() {
		routes.CountRoute(s, c, r, now)
		s.Routes.Crowded += core.OneIf(routes.IsCrowded(r, crowding.All))
		unmended := routes.IsCrowded(r, crowding.Alive)
		oldHolders := c.OldHolders(r)
		for _, id := range oldHolders {
			needed[id] = true
		}
		if len(oldHolders) > 0 {
			s.Routes.Migrating++
		}
		if len(oldHolders) > 0 || unmended || !routes.AtRest(r, sound) {
			unpulled := v.Routes.Unpulled(c, r)
			// The owners of a stopped route are not catching up. They wait for an operator.
			if !routes.CountStopped(&s.Stopped, c, r, func(id config.ServerID) bool { return s.Servers[id-1].Health != api.Down }) {
				for _, id := range unpulled {
					s.Servers[id-1].Unpulled++
				}
			}
			routes.CountAwaited(s, c, r, unpulled, unmended)
			routes.CountRisks(s, c, r, slices.Concat(unpulled, unreached), missed)
			recordMargin = min(recordMargin, routes.Margin(s, c, r, unpulled))
		} else if slices.ContainsFunc(r.Last().Owners[:], missed) {
			s.Routes.Exposed++
		}
		for i := range r.Windows {
			if i > 0 {
				underWay[r.Windows[i].Plan] = true
			}
			for _, id := range r.Windows[i].Owners {
				needed[id] = true
			}
		}
		load := v.Routes.LoadOf(r)
		recordBytes += int64(load.Records)
		for _, id := range r.Last().Owners {
			s.Servers[id-1].Bytes += int64(load.Bytes)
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
		if p.DrainsDir() {
			pending[p.ID]++
			s.Awaited.GroupsComplete++
		}
		for _, h := range p.Groups {
			pending[p.ID] += core.OneIf(groups.IsPlanned(c, p, h))
		}
		s.Plans = append(s.Plans, api.Plan{Moved: *core.DescribePlan(p), Pending: pending[p.ID], Overdue: overdue[p.ID], Cancelled: p.Cancelled != nil})
	}
	// A large PUT on any route needs an open group.
	answers := func(id config.ServerID) bool {
		return s.Servers[id-1].Health != api.Down && !slices.Contains(unreached, id) && !missed(id)
	}
	if slices.ContainsFunc(c.Voters(), func(holder *config.Server) bool { return !answers(holder.ID) }) && !groups.OutlastAFault(c, answers) {
		s.Routes.Exposed = s.Routes.Total - s.Routes.Refusing
	}
	v.Groups.CountGroups(s, c, needed, crowding)
	s.Storage.AddRecords(recordBytes, recordMargin)
	v.countFiles(s, c)
	s.Standby, s.Term = v.describeStandby(c, s.Time, s.Lost), c.Term()
	for i, p := range slices.Collect(c.Plans()) {
		s.Plans[i].Complete = pending[p.ID] == 0 && !underWay[p.ID] && !holdsUpPlan(c, p, needed)
		s.Plans[i].Undone = p.Cancelled == nil && c.IsUndone(p)
		if p.Server != 0 && !s.Plans[i].Complete && !c.IsMember(p.Server) {
			s.Plans[i].KeptFor = v.Leftovers(c, c.Server(p.Server)).Phrases()
		}
	}
	countLeavers(s, c, needed)
	s.FormerTrust = v.FormerTrust(c, s.Departed)
	slices.SortFunc(s.Servers, func(a, b api.Server) int { return api.CompareNames(a.Name, b.Name) })
	s.Encryption = v.encryption(c, s.Servers)
	return s
}

func (v *View) encryption(c *config.Config, servers []api.Server) api.Encryption {
	e := api.Encryption{Complete: c.Encrypted}
	for _, s := range servers {
		switch c.Server(s.ID).Encryption {
		case config.Plain:
			e.Plain = append(e.Plain, s.Name)
		case config.BesideSecret:
			e.BesideSecret = append(e.BesideSecret, s.Name)
		case config.Protected:
		}
	}
	members, _ := v.PlainMembers()
	slices.Sort(members)
	e.Plain = append(e.Plain, members...)
	return e
}

// erasesLate reports whether a server may have files past erase-within. One that is down may run on behind a partition,
// where it hears of no delete, and once it has been replaced no route or note waits for it.
func (v *View) erasesLate(c *config.Config, s *config.Server, b *core.Heartbeat, health api.Health) bool {
	if health == api.Down {
		return s.Leaves == 0 && v.SilentFor(s.ID) > c.Settings.StoreDeadline()
	}
	return health == api.Up && b.Usage.EraseLate
}

// holdsUpPlan reports whether a plan waits for its server to be needed no more, or for a group to be complete.
func holdsUpPlan(c *config.Config, p *config.Plan, needed []bool) bool {
	if p.Server != 0 {
		return !c.IsUndone(p) && needed[p.Server]
	}
	return slices.ContainsFunc(p.Groups, func(h config.GroupHandover) bool {
		g := c.Group(h.Group)
		return g != nil && groups.IsHandingOver(g, h)
	})
}

// countLeavers marks the servers that are leaving, and drops those that have left: drained, and then switched off.
func countLeavers(s *api.Status, c *config.Config, needed []bool) {
	var inUse []config.ServerID
	for i := range s.Servers {
		switch server := &s.Servers[i]; {
		case c.Server(server.ID).Leaves != 0:
			server.Draining, server.Drained = needed[server.ID], !needed[server.ID]
		case needed[server.ID]:
			inUse = append(inUse, server.ID)
		}
	}
	s.MassOutage = len(core.Outage(c, inUse, func(id config.ServerID) bool { return s.Servers[id-1].Health == api.Down })) > 0
	s.Servers, s.Departed = splitDeparted(c, s.Servers)
}

// splitDeparted takes out the servers that have been drained and have stopped. The config keeps them for ever.
func splitDeparted(c *config.Config, all []api.Server) (present []api.Server, departed []api.Departed) {
	present = []api.Server{}
	for _, server := range all {
		if !server.Drained || server.Health == api.Up {
			present = append(present, server)
			continue
		}
		s := c.Server(server.ID)
		departed = append(departed, api.Departed{Name: s.Name, WrittenOff: s.GivenUp || s.SalvagedAt >= s.Boot})
	}
	return present, departed
}

// countFiles adds the lost files and the garbage to a status whose servers are in order of id.
//
// A route counts by the owner that shows the most: one that has just joined it, or has only borrowed it, may lack the marks.
// One that is down may have missed a deletion, so it counts only while no owner is up.
func (v *View) countFiles(s *api.Status, c *config.Config) {
	lost := map[config.RouteID]int64{}
	isUp := func(id config.ServerID) bool { return s.Servers[id-1].Health != api.Down }
	for server := range c.Servers() {
		b, _ := v.Heartbeats.Last(server)
		if isUp(server.ID) {
			s.Garbage += b.Files.Garbage
			s.Auditing = s.Auditing || v.Audits && b.Files.WantsAudit > config.Time(v.Audited.Load())
		}
		for _, loss := range b.Files.Lost {
			r := c.Route(loss.Route)
			if r == nil {
				continue
			}
			owners := config.OwnersOf(r.Windows)
			if slices.Contains(owners, server.ID) && (isUp(server.ID) || !slices.ContainsFunc(owners, isUp)) {
				lost[r.ID] = max(lost[r.ID], loss.Files)
			}
		}
	}
	for _, files := range lost {
		s.Lost += files
	}
}
