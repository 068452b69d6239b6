package admin

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// lone is a network in which one server answers.
type lone struct {
	answers config.ServerID
	asked   []config.ServerID
}

func (l *lone) Send(_ string, req *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	l.asked = append(l.asked, req.To)
	if req.To == l.answers {
		done(&wire.Reply{Activity: &wire.ActivityReply{}}, nil)
	} else {
		done(nil, wire.ErrTimeout)
	}
}

func TestServersThatAreShownDownAreAskedOnlyIfAllAre(t *testing.T) {
	for _, c := range []struct {
		up, answers config.ServerID
		any, all    []config.ServerID
	}{
		{0, 3, []config.ServerID{2, 3}, []config.ServerID{2, 3, 4, 5}},
		{0, 0, []config.ServerID{2, 3, 4}, []config.ServerID{2, 3, 4, 5}},
		{4, 4, []config.ServerID{4}, []config.ServerID{4}},
	} {
		var servers []api.Server
		for id := config.ServerID(1); id <= 5; id++ {
			servers = append(servers, api.Server{ID: id, Health: api.Down, Drained: id == 1})
			if id == c.up {
				servers[id-1].Health = api.Up
			}
		}
		network := &lone{answers: c.answers}
		client := NewClient(env.Real(0), network, nil)
		check := func(err error, want []config.ServerID) {
			if (err == nil) != (c.answers != 0) || !slices.Equal(network.asked, want) {
				t.Errorf("%+v: it asks %v, and ends with %v", c, network.asked, err)
			}
			network.asked = nil
		}
		_, err := client.askAny(servers, wire.Request{})
		check(err, c.any)
		_, err = client.askActivity(servers, wire.Activity{})
		check(err, c.all)
	}
}
