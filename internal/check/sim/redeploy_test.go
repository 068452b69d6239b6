package sim

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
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

// An owner proves that it has the bytes, and loses its disk before the controller is given the proof.
func TestAProofEndsWithItsOwnersBoot(t *testing.T) {
	s := newScript(t)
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

	noRepair := s.block(fetches())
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

// One owner has a lone record that the other's pull missed. Repair spreads it, and then its bytes are needed twice.
func TestAProofCoversALoneRecord(t *testing.T) {
	s := newScript(t)
	_, b, c := s.owners()
	s.block(stages().to(b))
	noBytes := s.block(fetches())
	unread := s.block(scans().to(c))
	lone := s.putLone(c, false)
	s.bootWriter()

	r := &redeployer{sim: s.sim, began: s.config.Version, holdFrom: 1}
	r.start()
	s.wait(aWhile)
	unread()
	s.until("spreading the record", func() bool { return s.valueOf(s.shows(b)) == lone.Value })
	s.wait(aWhile)

	noBytes()
	r.holdFrom = 0
	r.finish()
	s.failOnBreach()
}
