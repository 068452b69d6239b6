package server

import (
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

func TestAServerThatMissedARiseOfTheFormatIsRefused(t *testing.T) {
	boots := []config.Boot{{Name: "current", Formats: format.Spoken()}, {Name: "older", Formats: format.Range{Newest: format.Newest - 1}}}
	cfg, _, err := new(config.Config).Apply((&config.Delta{Format: format.Newest, Boots: boots}).Encode())
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		who     string
		sender  config.ServerID
		boot    config.Version
		refused bool
	}{
		{"an operator", 0, 0, false},
		{"a current server", 1, 1, false},
		{"an older server", 2, 1, true},
		{"its next boot, which this config does not show yet", 2, 2, false},
	} {
		if err := checkFormat(peersWith(cfg), wire.Sender{Server: c.sender, Boot: c.boot}); (err != nil) != c.refused {
			t.Errorf("%s: got %v", c.who, err)
		}
	}
}

func peersWith(cfg *config.Config) *peers.Peers {
	rt := env.Real(0)
	return peers.New(peers.Options{Runtime: rt, Self: 3, Newest: feed.New(rt, cfg)})
}

// This server's config is behind, and a coordinator that is ahead commits a record while the older server's query waits.
func TestAnOlderServerIsShownNoRecordThatCameBeforeItsFormat(t *testing.T) {
	const before = format.Newest - 1
	boots := []config.Boot{{Name: "current", Formats: format.Spoken()}, {Name: "older", Formats: format.Range{Newest: before}}}
	cfg, _, err := new(config.Config).Apply((&config.Delta{Format: before, Boots: boots}).Encode())
	if err != nil {
		t.Fatal(err)
	}
	p, older := peersWith(cfg), wire.Sender{Server: 2, Boot: 1}
	if reply := unlessOlder(p, older, func() *wire.Reply { return &wire.Reply{} }); reply.Status != wire.OK {
		t.Errorf("before the format has risen, it is refused: %s", reply.Problem)
	}
	reply := unlessOlder(p, older, func() *wire.Reply {
		p.Observe(wire.Sender{Server: 1, Boot: 1, Format: format.Newest})
		return &wire.Reply{}
	})
	if reply.Status == wire.OK {
		t.Error("it is answered")
	}
}
