package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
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

// With versioning, a delete carries the body of the small file that it hides.
func TestAnOwnerWhoseReserveIsSpentCatchesUpOnADeleteWithABody(t *testing.T) {
	for _, mode := range []record.Versioning{record.Enabled, record.Suspended} {
		s := scripted(t, 3, time.Hour, "b")
		full, sound := s.nodes[0], s.nodes[1]
		setMode := func(mode record.Versioning) {
			s.do(t, sound, func(c *session) error { return c.SetVersioning(access.Caller{}, "b", mode) })
		}
		setMode(record.Enabled)
		s.do(t, sound, putOf("b", "k", smallSize))
		setMode(mode)
		isLive := func() bool { return s.recordOf(full.store, record.Key{Bucket: 1, Name: "k"}).Live }
		s.awaitOrFail(t, "the third copy", isLive)
		s.fill(full, s.tuning.Reserve/4)
		s.kill(full)
		s.do(t, sound, putOf("b", "k", -1))
		s.boot(full)
		s.awaitOrFail(t, "the delete", func() bool { return full.serving() && !isLive() })
	}
}
