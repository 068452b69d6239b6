package access

import (
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

const (
	// rateMargin allows for servers whose monotonic clocks run at different rates.
	rateMargin = 250 * time.Millisecond
	// firstPause is before the second ping of a server that is behind. Each later one is twice as long.
	firstPause = 10 * time.Millisecond
)

// OutlastOlderConfigs waits until Recent can return no config from before a version, on any server.
// It fails if most servers do not confirm the version, since they could go on vouching for each other.
func (g *Gate) OutlastOlderConfigs(version config.Version) error {
	cfg, ok := g.records.Feed.Await(version, coord.ControlPatience)
	if !ok {
		return fmt.Errorf("%w: this server has not heard of the change", coord.ErrIndeterminate)
	}
	voters, doubted := cfg.Voters(), slices.Collect(cfg.Servers())
	// The config keeps servers that have left for ever.
	hasLeft := func(s *config.Server) bool {
		return g.peers.UnheardFor(s.ID, anchoredFor) && !slices.Contains(voters, s)
	}
	isDoubted := func(s *config.Server) bool { return slices.Contains(doubted, s) }
	giveUp, lapses := g.rt.Elapsed()+coord.ControlPatience, env.Forever
	for pause := firstPause; ; pause = min(2*pause, compareTimeout) {
		doubted = g.lacking(version, doubted, hasLeft)
		now := g.rt.Elapsed()
		switch {
		case len(doubted) == 0:
			return nil
		case len(doubted) == 1: // it has only servers with the version to compare its config with
			lapses = min(lapses, now+recentFor+rateMargin)
		case config.Weigh(voters, isDoubted) <= 0: // their next anchor has the version
			lapses = min(lapses, now+anchoredFor+rateMargin)
		case now >= giveUp:
			return fmt.Errorf("%w: most servers have not confirmed the change", coord.ErrIndeterminate)
		}
		if left := lapses - now; left <= pause+compareTimeout {
			env.Sleep(g.rt, max(left, 0))
			return nil
		}
		env.Sleep(g.rt, pause)
	}
}

// lacking returns those of some servers that do not show a version in answer to a ping, which tells them of it.
// One that has left need not answer.
func (g *Gate) lacking(version config.Version, servers []*config.Server, hasLeft func(*config.Server) bool) []*config.Server {
	answers, shown := env.NewMailbox[peers.Answer](g.rt), map[config.ServerID]config.Version{}
	for _, s := range servers {
		g.peers.Post(answers, s.ID, wire.Request{Ping: &wire.Ping{}}, compareTimeout)
	}
	for range servers {
		a, ok := answers.Take(compareTimeout)
		if !ok {
			break
		}
		if a.Problem() == nil {
			shown[a.From] = a.Reply.From.Config
		}
	}
	return slices.DeleteFunc(servers, func(s *config.Server) bool {
		has, answered := shown[s.ID]
		return has >= version || !answered && hasLeft(s)
	})
}
