package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
)

// Each copy of the config takes the server's link for 4 s, even if nobody waits for it any more.
func TestABlankServerBootsThoughTheConfigIsSlowToArrive(t *testing.T) {
	s := scripted(t, 4, time.Hour, "b")
	n, busyUntil := s.nodes[3], time.Duration(0)
	s.net.Meddle = func(p *world.Packet) {
		if w := p.Request.Watch; w != nil && w.Have == 0 && p.Reply != nil {
			busyUntil = max(busyUntil, s.Elapsed()) + 4*time.Second
			p.Delay += busyUntil - s.Elapsed()
		}
	}
	s.kill(n)
	s.replaceDisk(n, nil)
	s.boot(n)
	if !s.RunUntil(2*time.Minute, n.serving) {
		t.Error("it has not booted")
	}
}
