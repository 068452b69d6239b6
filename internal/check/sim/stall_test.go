package sim

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
)

// raiseMarks has the owners refuse what began below the floor, as the sweep does at once if there is no grace.
func (s *script) raiseMarks() {
	s.t.Helper()
	s.wait(100 * ms) // for every server to hear of the floor
	for _, id := range s.chain().Last().Owners {
		n := s.node(id)
		sweep := &wire.Inspect{Sweep: true, Routes: []wire.Under{wire.NewUnder(s.chain(), &s.chain().Windows[0])}}
		s.do(s.t, n, func(co *session) error {
			_, err := co.Records.Peers.Call(id, wire.Request{Inspect: sweep}, time.Second)
			return err
		})
	}
}

// The write runs under the very window that becomes the floor, so nothing that is forgotten under that floor concerns it.
func TestAWriteOutlastsTheRiseOfTheFloorToItsOwnWindow(t *testing.T) {
	for _, conditional := range []bool{false, true} {
		t.Run(fmt.Sprint("conditional=", conditional), func(t *testing.T) {
			s := newScriptWithGrace(t, 0)
			s.put()
			s.plan(api.Move{Replace: 3})
			settle := s.openUnsettled()
			n := s.outsider()
			send := s.block(commits().from(n))
			c := s.beginPut(n, conditional)
			s.wait(100 * ms)
			settle()
			s.awaitComplete()
			s.raiseMarks()
			send()
			s.awaitOK("the write", c)
			s.mustRead(c)
		})
	}
}

// The record reaches every owner, and their answers are lost until the floor has passed its window.
func TestAWriteBelowTheMarkSucceedsIfItHasTakenEffect(t *testing.T) {
	for _, conditional := range []bool{false, true} {
		t.Run(fmt.Sprint("conditional=", conditional), func(t *testing.T) {
			s := newScriptWithGrace(t, 0)
			s.put()
			s.plan(api.Move{Replace: 3})
			s.wait(3 * aWhile)
			n := s.outsider()
			s.onAnswer = func(p *world.Packet) { p.Reset = p.Reset || p.Request.Commit != nil }
			c := s.beginPut(n, conditional)
			s.wait(100 * ms)
			n.process.Pause()
			s.awaitComplete()
			s.raiseMarks()
			s.onAnswer = nil
			n.process.Resume()
			s.awaitOK("the write", c)
		})
	}
}

// The write's bytes are slow, as when a redeploy stops a holder. Meanwhile a reader ends its round, and the file is deleted.
// It has sent no record, so it can still learn that its condition no longer holds.
func TestAConditionalWriteThatWaitedForItsBytesLearnsItsOutcome(t *testing.T) {
	s := newScript(t)
	s.put()
	n := s.outsider()
	stage := s.block(stages().from(n))
	c := s.beginPut(n, true)
	s.wait(100 * ms)
	s.read()
	deletion := s.newWrite(s.key, true, false)
	s.write(s.outsider(), deletion, func(bool) {})
	s.awaitOK("the delete", deletion)
	stage()
	s.until("the write", func() bool { return c.Outcome == history.ConditionFailed })
}
