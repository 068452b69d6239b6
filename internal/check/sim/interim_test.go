package sim

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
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
