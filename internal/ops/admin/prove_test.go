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

// boots is a cluster whose servers have all merged each other's logs, but reach no end from an earlier boot.
type boots map[config.ServerID]config.Version

func (b boots) Send(_ string, req *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	coverage := wire.HasBytes
	if slices.ContainsFunc(req.Cover.Logs, func(end wire.Sender) bool { return end.Boot != b[end.Server] }) {
		coverage = wire.Fenced
	}
	reply := &wire.CoverReply{Routes: slices.Repeat([]wire.Coverage{coverage}, len(req.Cover.Routes))}
	done(&wire.Reply{From: wire.Sender{Server: req.To, Boot: b[req.To]}, Cover: reply}, nil)
}

func TestAProofAwaitsNoEndOfALogThatAnotherRouteNeeded(t *testing.T) {
	unproven := func(route config.RouteID, owners config.Owners) *api.RedeployState {
		obligation := api.Obligation{Under: wire.Under{Route: route, Window: 2}, Owners: owners, Leaving: []config.ServerID{1}}
		return &api.RedeployState{Unproven: []api.Obligation{obligation}, Addresses: map[config.ServerID]string{1: "a", owners[0]: "b", owners[1]: "c", owners[2]: "d"}}
	}
	cluster := boots{1: 1, 2: 2, 3: 3, 4: 4, 5: 5}
	p := NewClient(env.Real(0), cluster, nil).newProver()
	if !p.attempt(unproven(1, config.Owners{2, 3, 4})) {
		t.Fatal("the first route is not proven")
	}
	cluster[3] = 6
	if !p.attempt(unproven(2, config.Owners{2, 4, 5})) {
		t.Error("the second route waits for a server that has no part in its claim")
	}
}
