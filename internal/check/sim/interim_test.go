package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
)

func (s *script) restartProcesses(nodes ...*node) {
	for _, n := range nodes {
		s.kill(n)
		s.boot(n)
	}
}

func TestTwoProcessesRestartWhileTheControlPlaneIsDown(t *testing.T) {
	s, a, b, c := trio(t)
	mend := s.killMember(s.controller())
	s.wait(2 * time.Second)
	for range 3 {
		put := s.beginPut(c, false)
		s.awaitOK("the put", put)
		s.restartProcesses(a, b)
		s.mustServe(put, c)
	}
	put := s.beginPut(c, true)
	s.awaitOK("the conditional put", put)
	mend()
	s.until("the boots", func() bool { return a.serving() && b.serving() })
	s.kill(c) // so both disks must count as whole
	s.mustServe(put, a)
}

func TestProcessesThatStopInGoodOrderServeWithoutTheControlPlane(t *testing.T) {
	s, a, b, c := trio(t)
	put := s.beginPut(c, false)
	s.awaitOK("the put", put)
	s.killMember(s.controller())
	s.wait(2 * time.Second)
	a.process.Do(time.Minute, a.leave)
	b.process.Do(time.Minute, b.leave)
	s.restartProcesses(a, b)
	s.mustServe(put, c)
}

func TestADiskThatWentBackAnswersNothingWithoutTheControlPlane(t *testing.T) {
	s, a, b, c := trio(t)
	s.killMember(s.controller())
	memory := a.tip
	put := s.loseAWriteUnseen(a, b)
	a.tip = memory // only the disk goes back
	s.kill(b)
	s.net.Meddle = func(*world.Packet) {}
	s.boot(a)
	s.readsOnly(put, c, 30*time.Second)
	s.boot(b)
	s.mustServe(put, c)
}

// Only the two owners that restart have heard of the reservation.
func TestAnInterimOwnerCountsPastTheProposalsThatItHasForgotten(t *testing.T) {
	s, a, b, c := trio(t)
	s.addNode()
	d := s.nodes[3]
	s.killMember(s.controller())
	var reservation coord.Reservation
	s.net.Meddle = func(p *world.Packet) { p.Lost = p.Lost || p.To == c.name }
	s.withClocksAhead(func() {
		s.do(t, d, func(c *session) (err error) {
			reservation, err = c.Reserve(filesBucket, s.key.Name)
			return err
		})
	})
	reserved := s.newWrite(s.key, false, false)
	s.net.Meddle = func(*world.Packet) {}
	for range 2 {
		s.restartProcesses(a, b)
		s.wait(5 * time.Second)
	}
	later := s.beginPut(d, false)
	s.awaitOK("the later put", later)
	s.attempt(d, reserved, &reservation, func(v record.Ballot, err error) { s.answerWrite(reserved, v, err) })
	s.wait(5 * time.Second)
	s.mustServe(later, d)
}

// The third owner has heard the last process say where its log ends, and would vouch for a disk that went back to there.
func TestAProcessThatHasSaidItsLastHasNoInterimOwner(t *testing.T) {
	s, a, b, c := trio(t)
	a.process.Do(time.Minute, a.leave)
	s.kill(a)
	backup := a.disk.Clone(s.Rand)
	s.net.Meddle = func(p *world.Packet) {
		pair := []*node{a, b}
		p.Lost = p.Lost || named(pair, p.From) != named(pair, p.To)
	}
	s.boot(a)
	s.wait(10 * time.Second)
	put := s.beginPut(b, false)
	s.wait(30 * time.Second)
	s.kill(b)
	s.cutPower(a)
	s.replaceDisk(a, backup.Synced(s.Rand))
	s.net.Meddle = func(*world.Packet) {}
	s.boot(a)
	s.until("the boot", a.serving)
	if put.Outcome == history.OK {
		s.readsOnly(put, c, 30*time.Second)
	}
	if self := s.config.Server(a.id); self.Proven() == self.Boot {
		t.Fatal("the last words have not proved the disk whole")
	}
}

// The disk check has a config in which A has finished the floor's window. Before it looks at the disk, the route
// completes elsewhere, and A's interim owner drops it. That process, or the next, must still find the disk whole.
// So it must if an earlier process was registered and died before it heard of that, which leaves the interim owner an older boot.
func TestADiskIsWholeAfterItsInterimOwnerHasDroppedARoute(t *testing.T) {
	for _, c := range []struct{ restarts, unheardBoot bool }{{}, {restarts: true}, {unheardBoot: true}} {
		s := newScript(t)
		s.keepInline()
		put := s.put()
		a, b, _ := s.owners()
		s.plan(api.Move{From: b.name})
		s.awaitComplete() // the check passes over a bucket's first window
		s.plan(api.Move{From: a.name})
		s.until("fixing the window", func() bool { return len(s.chain().Planned) == 0 })
		question := &wire.Request{Collect: &wire.Collect{Routes: []wire.Under{wire.NewUnder(s.chain(), s.chain().Last())}}}

		// A hears of no new config until it is in the middle of a check, and cannot register before.
		deaf, armed, others := true, false, s.net.Meddle
		var old wire.Reply
		s.net.Meddle = func(p *world.Packet) {
			others(p)
			switch {
			case !deaf:
			case p.Reply != nil && p.Request.Latest != nil && (p.To == a.name || p.From == a.name):
				old.Version = cmp.Or(old.Version, p.Reply.Version)
				p.Reply.Version = old.Version // as if this answer had been slow
			case p.Reply != nil && p.Request.Watch != nil && (p.To == a.name || p.From == a.name):
				p.Reset = old.Version != 0 && s.config.Version > old.Version
			case p.From != a.name:
			case p.Request.Register != nil:
				p.Reset = true
			case p.Request.Witness != nil && armed && s.nodeNamed(p.To) == nil:
				p.Delay, deaf = 900*ms, false
			}
		}
		s.wait(100 * ms)
		if c.unheardBoot {
			s.bootUnheard(a, others)
		}
		s.restartProcesses(a)
		s.awaitComplete()
		armed = true
		s.until("a check", func() bool { return !deaf })
		s.wait(800 * ms)
		s.net.From(s.outside).Send(a.name, question, aWhile, func(*wire.Reply, error) {})
		s.wait(50 * ms)
		if s.shows(a).Live || a.serving() {
			t.Fatal("the script needs the interim owner to drop the route")
		}
		if c.restarts {
			s.restartProcesses(a)
		}
		s.until("the boot", a.serving)
		if self := s.config.Server(a.id); self.Lost == self.Boot {
			t.Fatal("restart: a whole disk counts as lost")
		}
		s.mustRead(put)
	}
}

// bootUnheard restarts a server, and returns as it is registered, before it can hear of that. Meanwhile only meddle applies.
func (s *script) bootUnheard(n *node, meddle func(*world.Packet)) {
	last, usual := s.config.Server(n.id).Boot, s.net.Meddle
	s.net.Meddle = meddle
	s.restartProcesses(n)
	s.until("the registration", func() bool { return s.config.Server(n.id).Boot != last })
	s.net.Meddle = usual
}

func TestAServerIsReadyOnlyOnceEveryRouteServes(t *testing.T) {
	var buckets []string
	for i := range 40 {
		buckets = append(buckets, fmt.Sprint("b", i))
	}
	for dead := range 2 {
		s := scripted(t, 6, time.Hour, buckets...)
		s.Run(10 * time.Second)
		for _, n := range s.nodes {
			s.cutPower(n)
		}
		s.killMember(s.controller())()
		for _, n := range s.nodes[dead:] {
			s.boot(n)
		}
		n := s.nodes[dead]
		s.await("the boot", time.Minute, n.serving)
		booted := s.Elapsed()
		n.process.Do(time.Minute, n.awaitReady)
		if took := s.Elapsed() - booted; took > 5*time.Second {
			t.Errorf("with %d dead, it takes %v to be ready", dead, took)
		}
		for r := range s.config.Routes() {
			waits := dead > 0 && r.Windows[0].Owners.Has(s.nodes[0].id)
			if !waits && r.Settled == 1 {
				t.Fatalf("with %d dead, it is ready while route %d refuses", dead, r.ID)
			}
		}
	}
}

// A route with a stand-in never completes, so its chain keeps the windows from before its owners' boots.
func TestAnInterimOwnerServesWhatItsBootHadPulled(t *testing.T) {
	s, put, standIn, b, c := newStandInScript(t)
	s.net.Meddle = func(*world.Packet) {}
	for _, n := range []*node{b, c} {
		s.restartProcesses(n)
		s.wait(10 * time.Second)
	}
	for _, m := range s.members {
		s.killMember(m)
	}
	s.wait(2 * time.Second)
	s.restartProcesses(b, c)
	s.mustServe(put, standIn)
}
