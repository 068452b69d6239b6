package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// hung outlasts a handover, and is less than the minute after which a disk counts as failed.
const hung = 50 * time.Second

func TestAServerWithAHungDiskCoordinatesByTheNewConfig(t *testing.T) {
	s := newScript(t)
	s.put()
	s.plan(api.Move{Replace: 3})
	n := s.outsider()
	s.slowDown(n, hung)
	s.awaitSettled()

	began := s.Elapsed()
	put, get := s.beginPut(n, false), s.newCall(s.key, history.Get)
	s.awaitOK("a put", put)
	s.runGet(n, get, func(bool) {})
	s.awaitOK("a get", get)
	if took := s.Elapsed() - began; took > 200*ms {
		t.Errorf("the requests waited %v for their coordinator's disk", took)
	}
}

// What a server has said as an owner, or has reported, must still hold after a restart.
func TestAServerAnswersAndReportsOnlyByAConfigThatItHasSaved(t *testing.T) {
	s := newScript(t)
	s.doWithoutStandIns(t) // or the server would fall silent, and never own the window
	s.put()
	n := s.plan(api.Move{Replace: 3})[0]
	s.wait(time.Second)
	saved := s.config.Version
	s.slowDown(n, hung)

	var refusals int
	var newest config.Version
	s.onAnswer = func(p *world.Packet) {
		for _, from := range []wire.Sender{p.Request.From, p.Reply.From} {
			if from.Server == n.id {
				newest = max(newest, from.Config)
			}
		}
		if c := p.Request.Commit; c != nil && c.Under.Config > saved && p.Reply.From.Server == n.id && p.Reply.Status == wire.NotReady {
			refusals++
		}
	}
	s.awaitSettled()
	s.awaitOK("a put through the server", s.beginPut(n, false))
	s.put()
	s.wait(time.Second)
	if newest != saved {
		t.Errorf("the server has saved config %d, and its messages name %d", saved, newest)
	}
	if refusals == 0 {
		t.Error("the server did not refuse a commit under a window that it has not saved")
	}
}
