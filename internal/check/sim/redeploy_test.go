package sim

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// bootWriter follows putLone, since a redeploy waits for any holder that is down.
func (s *script) bootWriter() {
	for _, n := range s.nodes {
		if !n.serving() {
			s.boot(n)
			s.until("the boot", n.serving)
		}
	}
}

// A write failed with its record on the lender alone, and the loan's pulls missed it. The proof needs two owners to
// read the lender's log to its end, and no floor can rise during a loan to drop the record.
func TestALoneRecordOnTheLenderHoldsUpNoRedeploy(t *testing.T) {
	s := newScript(t)
	s.keepInline()
	lender, _, _ := s.owners()
	s.put()
	unread := s.block(scans().to(lender))
	s.putLone(lender, false)
	s.bootWriter()

	r := &redeployer{sim: s.sim, began: s.config.Version}
	r.start()
	s.until("lending the route", func() bool { return s.chain().Window(s.chain().Settled).Loan })
	if s.chain().Last().Owners.Has(lender.id) {
		t.Fatalf("the script needs %s to lend first", lender.name)
	}
	s.wait(100 * ms) // for every server to hear of it
	unread()
	r.finish()
	s.failOnBreach()
}

// An owner proves that it has the records, and loses its disk before the controller is given the proof.
func TestAProofEndsWithItsOwnersBoot(t *testing.T) {
	s := newScript(t)
	s.keepInline()
	lender, b, _ := s.owners()
	s.put()

	proven := false
	lateProof := s.block(func(p *world.Packet) bool { return proven && p.Request.Admin != nil })
	s.onAnswer = func(p *world.Packet) {
		if cover := p.Reply.Cover; cover != nil && p.From == b.name && slices.Contains(cover.Routes, wire.HasBytes) {
			proven = true
		}
	}
	r := &redeployer{sim: s.sim, began: s.config.Version}
	r.start()
	s.until("the proof", func() bool { return proven })
	s.wait(100 * ms) // for its answer to arrive

	noRepair := s.block(scans())
	s.kill(b)
	s.loseDisk(b)
	s.boot(b)
	s.until("the boot", b.serving)
	s.wait(2 * time.Second)
	lateProof()
	s.wait(aWhile)
	if r.stops > 0 {
		t.Fatalf("%v: %s was stopped while only one other server had the file", Stopped, lender.name)
	}

	noRepair()
	r.finish()
	s.failOnBreach()
}

// One owner has a lone record that the other's pull missed. A read could return it, so the other must have it too.
func TestAProofCoversALoneRecord(t *testing.T) {
	s := newScript(t)
	s.keepInline()
	lender, _, c := s.owners()
	unread := s.block(scans().to(c))
	s.putLone(c, false)
	s.bootWriter()

	r := &redeployer{sim: s.sim, began: s.config.Version}
	r.start()
	s.until("lending the route", func() bool { return s.chain().Window(s.chain().Settled).Loan })
	s.wait(aWhile)
	if s.clearedToStop(lender) || s.config.Server(lender.id).Boot > r.began {
		t.Fatalf("%v: %s was stopped while only %s had the record", Stopped, lender.name, c.name)
	}

	unread()
	r.finish()
	s.failOnBreach()
}

func pieceFetches() requests {
	return func(p *world.Packet) bool { return fetchesPieces(p.Request) }
}

// putOnTwo leaves the key's blob on a server and only one other. No piece can be fetched until repair is called.
func (s *script) putOnTwo(first *node) (repair func()) {
	repair = s.block(pieceFetches())
	found := false
	lift := s.block(func(p *world.Packet) bool {
		if p.Request.PutCopy == nil {
			return false
		}
		g := s.config.Group(p.Request.PutCopy.Blob.Group())
		third := slices.IndexFunc(g.Holders, func(id config.ServerID) bool { return id != first.id })
		lost := g.HasHolder(first.id) && p.Request.To == g.Holders[third]
		found = found || lost
		return lost
	})
	for !found {
		s.awaitOK("a put", s.beginPut(first, false))
		s.wait(ms)
	}
	lift()
	return repair
}

// The checks take a server that is cleared to stop for gone, and then destroy each other server in turn.
func TestARedeployWaitsForABlobsThirdCopy(t *testing.T) {
	s := newScript(t)
	repair := s.putOnTwo(s.node(1))

	r := &redeployer{sim: s.sim, began: s.config.Version}
	r.start()
	s.wait(2 * aWhile)
	if r.stops > 0 {
		t.Fatal("the redeploy has gone ahead")
	}
	repair()
	r.finish()
	s.failOnBreach()
}
