package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/config"
)

// A server's holder and its sweep both test a stray copy, and the proof can be had only at some times.
// Here those are the times at which the holder is still waiting to hear from the group.
func TestAServerDropsItsStrayCopyOfABlobThatItHasProvenDead(t *testing.T) {
	s := newScriptWith(t, config.Settings{RenewEvery: 20 * time.Second, Grace: time.Second, ReplaceAfter: time.Hour, UploadExpiry: time.Hour})
	lift := s.block(inspections())
	failed := s.putUndelivered()
	s.closeEra()
	stray, group := s.holdersOf(&failed.Record)[0], failed.Record.Blobs[0].ID.Group()
	var provableUntil time.Duration
	s.block(func(p *world.Packet) bool {
		if p.From == stray.name && p.Request.Show != nil {
			p.Lost, provableUntil = true, s.Elapsed()+1500*ms // the holder waits for 2 s
		}
		return sweeps()(p) && (p.From != stray.name || s.Elapsed() >= provableUntil)
	})
	orderDrain(t, s.sim, stray.name, 0)
	s.until("leaving the group", func() bool { return !s.config.Group(group).HasMember(stray.id) })
	// A server that is being drained hands its notes to others.
	s.commandAndRun(t, aWhile, func(c *admin.Client) error { return c.Undrain(stray.name) })
	if !s.hasPiece(stray, failed.Record.Blobs[0].ID) {
		t.Fatal("the script needs the server to keep its copy as it leaves")
	}
	lift()
	s.RunUntil(10*time.Minute, func() bool { return len(s.holdersOf(&failed.Record)) == 0 })
	s.mustBeGone(&failed.Record)
}
