package config

import "testing"

func TestSinceWhenAFloorsOwnersHaveEveryHint(t *testing.T) {
	const held, formerFloor, now = 5, 12, 30
	for _, c := range []struct {
		what       string
		owners     Owners
		first      Server
		writtenOff [3]bool
		want       Version
	}{
		{what: "a renewal", owners: Owners{3, 2, 1}, want: held},
		{what: "a restart", owners: Owners{1, 2, 3}, first: Server{Boot: 15, Lost: 9}, want: held},
		{what: "a move", owners: Owners{1, 2, 4}, want: formerFloor},
		{what: "a lost disk", owners: Owners{1, 2, 3}, first: Server{Lost: 15}, want: formerFloor},
		{what: "a disk in doubt", owners: Owners{1, 2, 3}, first: Server{Doubted: 15}, want: formerFloor},
		{what: "a salvage", owners: Owners{1, 2, 3}, writtenOff: [3]bool{true, true}, want: now},
	} {
		cfg := &Config{Version: now}
		cfg.servers = []*Server{&c.first, {}, {}, {}}
		r := &Route{HeldFrom: held, FloorAt: formerFloor, Windows: []Window{
			{Num: 2, Owners: Owners{1, 2, 3}, FixedAt: 10, WrittenOff: c.writtenOff},
			{Num: 3, Owners: c.owners, FixedAt: 20},
		}}
		if got := cfg.heldFrom(r); got != c.want {
			t.Errorf("after %s, HeldFrom is %d, want %d", c.what, got, c.want)
		}
	}
}
