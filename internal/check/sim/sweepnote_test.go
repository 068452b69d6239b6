package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
)

// The sweep's test can be had only between a floor's rise and the next window. While a route keeps moving, that is a short
// part of each renewal period, which a note that is tried once a period can miss for longer than erase-within.
func TestANoteFindsTheShortTimesInWhichItCanBeTested(t *testing.T) {
	const within, open = 24 * time.Second, time.Second
	s := newScriptWith(t, config.Settings{RenewEvery: time.Hour, Grace: time.Second, ReplaceAfter: time.Hour, UploadExpiry: time.Hour, EraseWithin: within})
	s.block(func(p *world.Packet) bool {
		return sweeps()(p) && time.Duration(config.TimeOf(s.outside.Now())-s.chain().Windows[0].Start) < s.config.Settings.RenewalPeriod()-open
	})
	for range 10 {
		clear(s.engaged)
		failed := s.putUndelivered()
		s.wait(within)
		s.mustBeGone(&failed.Record)
		for _, n := range s.nodes {
			if n.store.EraseIsLate() {
				t.Fatalf("%s says that erasing is late", n.name)
			}
		}
	}
}

// The slow pass comes round at a steady rate, and so may find a floor too young every time.
func TestTheSlowSweepLeavesANoteIfItsTestIsRefused(t *testing.T) {
	takesMinutes(t)
	s, sweep := newSweepScript(t)
	s.put()
	a, _, _ := s.owners()
	old := s.shows(a)
	s.closeEra()
	sweep()
	s.put()
	asked := map[string]bool{}
	lift := s.block(func(p *world.Packet) bool {
		if sweeps()(p) {
			asked[p.From] = true
		}
		return sweeps()(p)
	})
	if !s.RunUntil(2*s.config.Settings.RenewalPeriod(), func() bool { return len(asked) == config.Copies }) {
		t.Fatalf("only %v have come round to the blob", asked)
	}
	s.wait(sweepTime)
	s.mustKeep(old)
	lift()
	s.wait(2 * sweepTime)
	s.mustBeGone(old)
}
