package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/wire"
)

// The members here are the former ones, who were declared lost and are still running.
func TestAServerTakesNoConfigFromRemovedMembers(t *testing.T) {
	s := scripted(t, 3, time.Hour, "b")
	s.Run(aWhile)
	before := s.config.Version
	list := feed.List{Controls: config.Controls{Members: s.memberNames()}.Then([]string{"x", "y", "z"}), Epoch: 2, After: before}
	note := func(n *node, sent feed.Receipt) (held feed.Receipt, v config.Version) {
		s.outside.Do(time.Minute, func() {
			reply, err := wire.Call(s.outside, s.net.From(s.outside), n.name, &wire.Request{Watch: &wire.Watch{Have: 1 << 40}, Attachment: sent.Encode()}, time.Second)
			if err == nil {
				v = reply.Version
				held, err = feed.DecodeReceipt(reply.Attachment)
			}
			if err != nil {
				t.Error(err)
			}
		})
		return held, v
	}
	for _, n := range s.nodes {
		note(n, feed.Receipt{List: list})
	}
	s.cutPower(s.nodes[0])
	s.boot(s.nodes[0])
	s.outside.Do(time.Minute, func() { _, _ = s.operator().CreateKey(api.CreateKey{Name: "k", Admin: true}) })
	s.Run(aWhile)
	if s.config.Version == before {
		t.Fatal("the members have written nothing")
	}
	for _, n := range s.nodes {
		if held, v := note(n, feed.Receipt{}); held.List.Epoch != list.Epoch || v != before {
			t.Errorf("%s has version %d after %d, and has noted %+v", n.name, v, before, held)
		}
	}
}
