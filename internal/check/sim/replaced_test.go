package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
)

// Nobody can tell the old process of its successor until that has registered. Its disk is then lost like any other.
func TestAWriteThatCountsAMachineBeingReplacedSurvivesIt(t *testing.T) {
	s := &script{sim: scriptedWith(t, 3, config.Settings{RenewEvery: time.Hour, Grace: time.Second, ReplaceAfter: time.Hour}, filesBucket), t: t}
	s.files, s.writes, s.pBlob = 1, maxRequests, 1
	s.addKeys()
	s.key = s.keys[0]
	s.watchInvariants()
	s.wait(time.Second)
	n, second, third := s.nodes[0], s.nodes[1], s.nodes[2]
	s.net.Meddle = func(p *world.Packet) {
		p.Lost = p.Lost || p.Request.Register != nil || p.To == third.name || p.From == third.name
	}
	old := s.replaceMachine(n)
	s.wait(100 * ms)
	old.process.Resume()
	c := s.beginPut(old, false)
	s.awaitOK("the old process's put", c)
	old.process.Kill()

	s.net.Meddle = func(*world.Packet) {}
	s.until("healing", func() bool { return n.serving() && !s.hasLost(n) })
	s.kill(second)
	get := s.newCall(s.key, history.Get)
	s.runGet(third, get, func(bool) {})
	s.awaitOK("a get", get)
	if get.Value != c.Value {
		t.Errorf("value: with both servers gone that had stored value %v, a read finds %v", c.Value, get.Value)
	}
}
