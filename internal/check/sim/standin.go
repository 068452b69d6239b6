package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
)

const (
	// standInLimit is how soon after a server's death its routes must bear another fault.
	standInLimit = 8 * time.Second
	// thirdCopyWait is ample for repair to bring a blob to the holder that its writer missed.
	thirdCopyWait = 3 * time.Second
)

// The marks that RunStandIns must reach.
const (
	stoodIn             Mark = "stand-in for a silent server"
	twoStandIns         Mark = "two stand-ins in one window"
	standInRelieved     Mark = "stand-in replaced by another"
	standInKept         Mark = "stand-in became the owner"
	standInHandedBack   Mark = "stand-in handed a route back"
	movedWithStandIn    Mark = "route moved while it had a stand-in"
	secondServerDown    Mark = "second server down beside a stand-in"
	secondServerReboots Mark = "second server rebooted beside a stand-in"
	secondDiskLost      Mark = "second server lost its disk beside a stand-in"
	zoneAndOneMore      Mark = "fault beside a zone's stand-ins"
)

// ExpectedOfStandIns is Expected for RunStandIns.
func ExpectedOfStandIns() []Mark {
	return []Mark{
		stoodIn, twoStandIns, standInRelieved, standInKept, standInHandedBack, movedWithStandIn,
		secondServerDown, secondServerReboots, secondDiskLost, zoneAndOneMore,
	}
}

// RunStandIns is Run with outages that are long enough for stand-ins, or with a drill of two overlapping faults.
func RunStandIns(seed uint64, trace io.Writer) Result {
	return run(seed, trace, drawStandInProfile, func(s *sim) []func() {
		if s.isDrill {
			return []func(){s.begin, s.drillTwoFaults, s.recover}
		}
		return []func(){s.begin, s.storm, s.outlastOneFault, s.recover}
	})
}

func drawStandInProfile(w *world.World) profile {
	p := drawPlainProfile(w).varied(w)
	p.isDrill, p.prefilled, p.files, p.ahead = w.Chance(0.4), true, world.Pick(w, 2, 3, 5), 0
	p.settings.StandInAfter = world.Pick(w, 100*ms, 100*ms, 0)
	p.settings.ReplaceAfter = world.Pick(w, time.Second, 3*time.Second, time.Hour)
	p.length, p.long, p.faultGap = 15*time.Second, 8*time.Second, world.Pick(w, 2*time.Second, 5*time.Second)
	p.faults = append(p.faults, crash, pause, partition)
	if p.isDrill {
		p.servers, p.zones, p.scratchFiles = world.Pick(w, 6, 7, 9), 3, 1
		p.settings.ReplaceAfter, p.syncTime = time.Hour, min(p.syncTime, healthySync)
	}
	return p
}

// drillTwoFaults takes out a server or a zone, and one more server once the stand-ins are in place.
// No request may wait for either. Half of the keys are left alone until then, so no stand-in has their records.
func (s *sim) drillTwoFaults() {
	p := &prober{sim: s, limit: refusalLimit}
	p.everyKey(p.change)
	s.Run(thirdCopyWait)
	stop := p.keepAsking(s.keys[:len(s.keys)/2])
	for _, n := range s.nodes {
		s.backUp(n)
	}

	first := s.victim()
	// A coded blob outlives a zone, and nothing more.
	wholeZone := s.settings.CodeAfter == 0 && s.Chance(0.4)
	for _, n := range s.nodes {
		if n == first || wholeZone && s.config.Server(n.id).Zone == s.config.Server(first.id).Zone {
			p.silenced = append(p.silenced, n)
			s.silence(n, s.IntN(silences))
		}
	}
	s.await("standing in", standInLimit, func() bool { return s.everyRoute(p.sparesSilenced) })
	if s.Chance(0.3) {
		s.move(s.UpTo(time.Second))
	}
	s.Run(thirdCopyWait)
	s.await("standing in after a move", standInLimit, func() bool { return s.everyRoute(p.sparesSilenced) })

	s.reachIf(zoneAndOneMore, wholeZone)
	p.secondFault(s.victim())
	s.Run(s.UpTo(2 * drillLength)) // a second stand-in may come, and has both copy the route
	p.everyKey(p.listBucket)
	p.everyKey(p.read)
	p.everyKey(p.change)
	stop()
	p.finish()
}

func (p *prober) secondFault(n *node) {
	for slices.Contains(p.silenced, n) {
		n = p.victim()
	}
	if p.Chance(0.5) {
		p.reach(secondServerDown)
		p.faulty = n
		p.slowDisk = p.disable(n)
		return
	}
	p.reach(secondServerReboots)
	p.cutPower(n)
	if p.Chance(0.5) {
		p.reach(secondDiskLost)
		p.loseDisk(n)
	}
	p.After(p.UpTo(3*time.Second), func() { p.boot(n) })
}

// sparesSilenced reports whether no request to the route consults a server that has been silenced.
func (p *prober) sparesSilenced(r *config.Route) bool {
	consulted := config.OwnersOf(r.Consulted(r.Last().Num))
	return !slices.ContainsFunc(p.silenced, func(n *node) bool { return slices.Contains(consulted, n.id) })
}

// keepAsking reads and changes some keys until stop is called.
func (p *prober) keepAsking(keys []*key) (stop func()) {
	busy := true
	for _, k := range keys {
		var again func()
		again = func() {
			p.After(p.Between(0, 600*ms), func() {
				if busy {
					world.Pick(p.World, p.read, p.change)(k, again)
				}
			})
		}
		again()
	}
	return func() { busy = false }
}

// listBucket lists the key's bucket, in one page.
func (p *prober) listBucket(k *key, next func()) {
	all := coord.Selection{Limit: len(p.keys)}
	p.insist(fmt.Sprint("a listing of ", k.Bucket), func(n *node, done then) {
		p.on(n, func(co *session) {
			began := p.clock()
			page, err := co.List(k.Bucket, all)
			if err == nil {
				p.listed(k.Bucket, all, page, began)
			}
			done(err == nil)
		})
	}, next)
}

// countStandIns is told of a window that has been fixed, and of its route before that.
func (s *sim) countStandIns(before *config.Route, f config.Fix) {
	r := s.config.Route(f.Route)
	if r == nil {
		return
	}
	s.reachIf(stoodIn, r.IsLent() && s.config.Redeploy == nil)
	s.reachIf(twoStandIns, len(r.StandIns()) > 1)
	s.reachIf(standInHandedBack, f.Plan == config.StandInPlan)
	s.reachIf(movedWithStandIn, before.IsLent() && r.IsLent() && r.Home() != before.Home())
	s.reachIf(standInKept, f.Plan == 0 && slices.ContainsFunc(before.StandIns(), r.Home().Has))
	sameLenders := r.IsLent() && slices.Equal(r.Lenders(), before.Lenders())
	s.reachIf(standInRelieved, sameLenders && !slices.Equal(r.StandIns(), before.StandIns()))
}

// checkStandInCopiesNothing is told of each scan that a server sends. A lone stand-in reads no log, and so copies no old
// record, unless it has had another part in the route or has restarted. A blip would otherwise copy whole routes.
func (s *sim) checkStandInCopiesNothing(n *node, scan *wire.Scan) {
	for _, asked := range scan.Routes {
		r := s.config.Route(asked.Under.Route)
		if r == nil || r.Floor() != asked.Under.Floor || len(r.Windows) != 2 || s.everPlanned {
			continue
		}
		alone := r.Last().Loan && r.Home() == r.Windows[0].Owners && slices.Equal(r.StandIns(), []config.ServerID{n.id})
		if alone && !r.OwnedBefore(n.id, s.config.Server(n.id).Boot) {
			s.failf(Untidy, "%s only stands in, and copies route %d\n%s", n.name, r.ID, s.describeRoutes())
		}
	}
}
