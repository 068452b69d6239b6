package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
)

// The full owner has the files' records without their bodies. Of the two that have the bodies, one dies and the other
// replaces them in the new window, before the new owner has pulled.
func TestAPullDoesNotWaitForTheBodyOfAReplacedFile(t *testing.T) {
	s := scripted(t, 4, time.Hour, "b")
	owners, others := s.ownersOfB()
	full, dead, sound, heir := owners[0], owners[1], owners[2], others[0]
	s.fillUp(full)
	s.putSmallFiles(t, sound)
	s.Run(5 * time.Second)
	s.net.Meddle = func(p *world.Packet) { p.Reset = p.Request.Scan != nil && p.From == heir.name }
	s.outside.Do(time.Minute, func() {
		if _, err := s.operator().Move(api.Move{From: full.name, To: heir.name, In: time.Second}); err != nil {
			t.Error(err)
		}
	})
	s.kill(dead)
	s.Run(5 * time.Second)
	s.putSmallFiles(t, sound)
	s.net.Meddle = nil
	s.awaitOrFail(t, "settling", func() bool { r := s.config.Route(1); return r.Settled == r.Last().Num && r.Last().Owners.Has(heir.id) })
	s.expectSmallFiles(t, heir)
}
