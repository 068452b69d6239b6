package feed

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

func boot(t *testing.T, f *Feed, name string) *config.Config {
	delta := (&config.Delta{Boots: []config.Boot{{Name: name}}}).Encode()
	next, _, err := f.Current().Apply(delta)
	if err != nil {
		t.Error(err)
	}
	f.Publish(next, delta)
	return next
}

func TestAWatchGetsWhatExtendsItsConfig(t *testing.T) {
	f, fork := New(env.Real(0), &config.Config{}), New(env.Real(0), &config.Config{})
	first, other := boot(t, f, "a"), boot(t, fork, "z")
	boot(t, f, "b")
	last := boot(t, f, "c")
	stored, err := config.Decode(last.Encode())
	if err != nil {
		t.Fatal(err)
	}
	late := New(env.Real(0), stored)
	for name, c := range map[string]struct {
		feed     *Feed
		have     *config.Config
		status   wire.Status
		deltas   int
		snapshot bool
	}{
		"behind":              {feed: f, have: first, deltas: 2},
		"level":               {feed: f, have: last},
		"ahead":               {feed: fork, have: last},
		"behind what is kept": {feed: late, have: first, snapshot: true},
		"forked and behind":   {feed: f, have: other, status: wire.Conflict},
		"forked, no deltas":   {feed: late, have: other, status: wire.Conflict},
		"forked and level":    {feed: fork, have: first, status: wire.Conflict},
	} {
		reply := c.feed.Answer(&wire.Watch{Have: c.have.Version, Hash: c.have.Hash})
		if reply.Status != c.status || c.status == wire.OK && (len(reply.Watch.Deltas) != c.deltas || (reply.Watch.Snapshot != nil) != c.snapshot) {
			t.Errorf("%s: %v %+v", name, reply.Status, reply.Watch)
		}
	}
}

func TestAwaitEndsWithTheVersionOrTheTimeout(t *testing.T) {
	f := New(env.Real(0), &config.Config{})
	if _, ok := f.Await(1, time.Millisecond); ok {
		t.Fatal("version 1 does not exist")
	}
	go func() {
		boot(t, f, "a")
		boot(t, f, "b")
	}()
	if c, ok := f.Await(2, time.Minute); !ok || c.Version != 2 {
		t.Fatalf("got version %d", c.Version)
	}
}
