package sim

import (
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// biases steer a storm towards the states that the rules exist for. Uniform faults all but never get there: every
// write reaches three owners, repair evens out the rest within a second, and every pull fences every old owner.
type biases struct {
	// straggler tends to miss queries and pulls, so it stays unfenced.
	straggler *node
	// idler does no pre-copy or repair.
	idler *node
	// laggard hears of no new config until lagsUntil, and coordinates more than its share of the requests.
	laggard   *node
	lagsUntil time.Duration
	// spreads says where each write's record and bytes may go for now.
	spreads map[spreadID]*spread
	// starved says until when a coordinator's queries of a key are lost, so that bytes wait long for their record.
	starved map[asker]time.Duration
	// lingering says until when a coordinator's commits of a key may be on their way.
	lingering map[asker]time.Duration
}

type asker struct {
	from string
	key  record.Key
}

type spreadID struct {
	from   string
	window record.WindowNum
	ballot record.Ballot
	epoch  config.Epoch
	blob   record.BlobID
}

// spread keeps a record from all but one owner, or a record or a blob from just one.
type spread struct {
	only, except config.ServerID
	late         bool // the others get it much later, instead of never
	until        time.Duration
}

// fixed is told of each new window. It makes an owner of the previous window the straggler, and sends clients to the boundary.
func (s *sim) fixed(before *config.Route, f config.Fix) {
	if !s.storming || before == nil {
		return
	}
	if old := before.Last().Owners; !old.Has(s.straggler.id) {
		s.pickStraggler(old)
	}
	s.lag(world.Pick(s.World, s.straggler, world.Pick(s.World, s.nodes...)), s.pLagAtFix)
	opens := max(f.Start.Std().Sub(s.Now())-s.skew/2, 0)
	for s.Chance(s.pBoundary) {
		s.during(opens+s.UpTo(s.skew+time.Second)-s.UpTo(200*ms), s.request)
	}
}

// completed is told of each rise of a floor. It sometimes keeps the news from a server that must drop its records.
func (s *sim) completed(before *config.Route) {
	if !s.storming || before == nil {
		return
	}
	floor := before.Last().Owners
	if s.Chance(0.5) {
		s.pickStraggler(floor)
	}
	holders := config.OwnersOf(append(plannedWindows(before), before.Windows...))
	if s.idler != nil && slices.Contains(holders, s.idler.id) {
		holders = []config.ServerID{s.idler.id}
	}
	if holders = slices.DeleteFunc(holders, floor.Has); len(holders) > 0 {
		s.lag(s.node(world.Pick(s.World, holders...)), s.pLagAtFloor)
	}
	s.idler = nil
	if len(before.Planned) > 0 {
		s.planned(before.Planned[0])
	}
}

// planned is told of a plan whose owners begin to pre-copy. One of them sometimes stops soon after.
func (s *sim) planned(p config.Planned) {
	if s.Chance(s.pStraggle) {
		s.during(s.Between(0, 500*ms), func() { s.idler = s.node(p.Owners[s.IntN(len(p.Owners))]) })
	}
}

func (s *sim) lag(n *node, chance float64) {
	if s.Elapsed() > s.lagsUntil && s.Chance(chance) {
		s.laggard, s.lagsUntil = n, s.Elapsed()+s.Between(0, s.long)
		s.Logf("%s lags until %.6f", n.name, s.lagsUntil.Seconds())
	}
}

func (s *sim) pickStraggler(among config.Owners) {
	s.straggler = s.node(among[s.IntN(len(among))])
	s.Logf("%s is the straggler", s.straggler.name)
}

// stall sometimes keeps a server's task from running for a long time.
func (s *sim) stall(p *world.Process) time.Duration {
	if s.storming && p != s.outside && s.Chance(s.pStall) {
		return s.UpTo(s.long)
	}
	return 0
}

// doze sometimes holds up one request for many windows, between its query and its commit or download.
// Unlike a pause it leaves the server healthy, so floors go on rising meanwhile.
func (s *sim) doze(p *world.Process) {
	if s.storming && s.Chance(s.pDoze) {
		d := s.Between(0, s.long)
		s.Logf("a request on %s dozes for %v", p.Name, d)
		env.Sleep(p, d)
	}
}

func (s *sim) meddle(p *world.Packet) {
	s.observe(p)
	s.watchMarks(p)
	if s.storming {
		s.disturb(p)
		if p.Reply == nil {
			s.steerRequest(p)
		} else {
			s.steerReply(p)
		}
	}
	s.tracePacket(p)
}

func (s *sim) drop(p *world.Packet) {
	if s.Chance(s.pSilent) {
		p.Lost = true
	} else {
		p.Reset = true
	}
}

func (s *sim) delay(p *world.Packet) { p.Delay += s.UpTo(s.long) }

// disturb is the trouble that any packet can meet.
func (s *sim) disturb(p *world.Packet) {
	switch {
	case s.Chance(s.pLoss):
		s.drop(p)
	case s.Chance(s.pSlow):
		s.delay(p)
	case s.Chance(s.pRepeat):
		p.Repeat = s.Between(1, 2*s.long)
	}
}

func (s *sim) steerRequest(p *world.Packet) {
	switch req := p.Request; {
	case req.Commit != nil:
		c := req.Commit
		s.linger(p)
		if r := s.config.RouteOf(c.Key); r != nil && r.Window(c.Under.Window) != nil {
			s.confine(p, spreadID{from: p.From, window: c.Under.Window, ballot: c.Record.Ballot}, r.Window(c.Under.Window).Owners, s.pLone)
		}
	case req.Many != nil: // it fares as its first request would
		first := *p
		first.Request = req.Each()[0]
		s.steerRequest(&first)
		first.Request = req
		*p = first
	case req.Copy() != nil:
		put := req.Copy()
		if g := s.config.Group(put.Blob.Group()); g != nil {
			s.confine(p, spreadID{from: p.From, epoch: put.Epoch, blob: put.Blob}, g.CopyHolders(), 0)
		}
		if who := (asker{p.From, put.Key}); s.starved[who] == 0 && s.Chance(s.pDoze/2) {
			s.starved[who] = s.Elapsed() + s.Between(0, s.long)
		}
	case req.PutShard != nil, req.PutShards != nil, req.Coded != nil:
		s.raceCoder(p)
	case req.Query != nil && s.Elapsed() < s.starved[asker{p.From, req.Query.Key}]:
		p.Reset = true
	case req.Query != nil, req.List != nil, req.Scan != nil && req.Scan.Pull:
		if p.To == s.straggler.name && s.Chance(s.pStraggle) {
			s.drop(p)
		}
	case req.Scan != nil:
		if !s.finishing(req.Scan) && (s.nodeNamed(p.From) == s.idler || s.Chance(s.pNoRepair)) {
			p.Reset = true
		}
	case req.Arrived != nil && s.Chance(s.pSlowScan):
		s.delay(p) // its repeat, or a comparison, may pass it
	case req.GetCopy != nil, fetchesPieces(req):
		p.Reset = p.Reset || s.Chance(s.pNoFetch)
	}
}

func (s *sim) steerReply(p *world.Packet) {
	switch req := p.Request; {
	case req.Scan != nil, req.Collect != nil, req.Compare != nil, req.Arrived != nil, req.GetCopy != nil:
		if s.Chance(s.pSlowScan) {
			s.delay(p)
		}
	case req.Watch != nil:
		if s.Elapsed() < s.lagsUntil && p.To == s.laggard.name {
			p.Reset = true
		} else if s.Chance(s.pSlowConfig) {
			s.delay(p)
		}
	}
	if n := s.nodeNamed(p.From); n != nil && p.Reply.Status == wire.OK && (p.Request.Commit != nil || p.Request.Scan != nil && p.Request.Scan.Pull) {
		s.jolt(n, s.pJolt)
	}
}

// finishing reports whether a window waits for this scan in order to complete.
func (s *sim) finishing(scan *wire.Scan) bool {
	for _, sr := range scan.Routes {
		if r := s.config.Route(sr.Under.Route); r != nil && r.AllPulled == sr.Under.Window && r.Floor() < r.AllPulled {
			return true
		}
	}
	return false
}

// confine holds a record or a blob to its spread, which it draws when it first sees one.
func (s *sim) confine(p *world.Packet, id spreadID, servers config.Owners, pLone float64) {
	if s.spreads[id] == nil {
		s.spreads[id] = s.drawSpread(s.nodeNamed(p.From), servers, pLone)
	}
	sp, to := s.spreads[id], p.Request.To
	switch {
	case s.Elapsed() > sp.until, to == sp.only, sp.only == 0 && to != sp.except:
	case sp.late:
		p.Delay += s.Between(0, 2*s.long)
	default:
		s.drop(p)
	}
}

func (s *sim) drawSpread(coordinator *node, owners config.Owners, pLone float64) *spread {
	sp := &spread{late: s.Chance(0.3), until: s.Elapsed() + s.Between(0, 2*s.long)}
	one := owners[s.IntN(len(owners))]
	switch {
	case s.Chance(pLone):
		s.reach(loneRecord)
		sp.only = one
		if owners.Has(coordinator.id) {
			sp.only = coordinator.id // its own copy does not cross the network
		} else if owners.Has(s.straggler.id) && s.Chance(0.6) {
			sp.only = s.straggler.id
		}
		// With luck this rots the only copy of the record's body, and no retry or later write hides that.
		rots := slices.Contains(s.faults, rot) && sp.only != coordinator.id && s.Chance(0.5)
		if rots {
			sp.late, s.writes = false, 0
			s.during(3*s.syncTime+2*ms, func() { s.rot(s.node(sp.only)) })
		}
		if rots || s.Chance(s.pLoneCrash) {
			s.during(2*s.syncTime+2*ms, func() { s.restart(coordinator) })
		}
	case s.Chance(s.pPartial):
		sp.except = one
	}
	return sp
}
