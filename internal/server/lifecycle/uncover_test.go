package lifecycle

import (
	"testing"

	"baton.example/baton/internal/proto/config"
)

func TestOnlyAChangeOfHomeBeginsASearch(t *testing.T) {
	home, other := config.Owners{1, 2, 3}, config.Owners{4, 2, 3}
	lent := &config.Route{Settled: 2, Windows: []config.Window{{Num: 1, Owners: home}, {Num: 2, Owners: other, Loan: true}},
		Planned: []config.Planned{config.HandBackTo(home, false)}}
	moved := &config.Route{Settled: 2, Windows: []config.Window{{Num: 2, Owners: other}}}
	if homePlace(lent, 2) != 1 || homePlace(moved, 2) != 1 {
		t.Error("an owner that stays has changed its place")
	}
	if homePlace(lent, 4) != -1 || homePlace(moved, 4) != 0 {
		t.Error("a stand-in must get its place when it takes over, and no sooner")
	}
}
