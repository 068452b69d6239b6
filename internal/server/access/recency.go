package access

import (
	"fmt"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

const (
	// recentFor is how long after comparing configs with other servers this one goes by its own. It bounds how long
	// a server that was paused or cut off honors a key that they know to be revoked.
	recentFor = 2 * time.Second
	// compareWith is how many servers are asked first, and compareGrace how long a second answer is waited for.
	compareWith    = 3
	compareGrace   = 20 * time.Millisecond
	compareTimeout = time.Second
	// anchoredFor is how long after hearing from the controller, or from most servers, this one honors keys at all.
	// It bounds how long servers that are cut off together confirm each other's old config.
	anchoredFor = api.KeysTrustedFor
	// controllerLead is how long the controller has before every server is asked.
	controllerLead = 250 * time.Millisecond
)

// recency is when this server last made sure that its config was not behind other servers'.
type recency struct {
	until   atomic.Int64 // a Runtime.Elapsed
	compare env.Relay[bool]
	// The same for the anchor.
	anchoredUntil atomic.Int64
	anchor        env.Relay[bool]
}

// Recent returns a config that has all that some other servers knew at most recentFor ago, and all that the controller
// or most servers knew at most anchoredFor ago. So it needs no control plane. It waits only in a server that has been idle,
// paused or cut off.
func (g *Gate) Recent() (*config.Config, error) {
	now := g.rt.Elapsed()
	switch left := time.Duration(g.recency.until.Load()) - now; {
	case left > recentFor/2:
	case left > 0:
		g.recency.compare.Start(g.rt, g.compareConfigs)
	default:
		for !g.recency.compare.Await(g.rt, g.compareConfigs) {
			if g.rt.Elapsed()-now >= coord.Patience {
				return nil, fmt.Errorf("%w: too few servers can confirm that this one knows the access keys", coord.ErrUnavailable)
			}
			env.Sleep(g.rt, 100*time.Millisecond)
		}
	}
	return g.records.Config(), nil
}

// OutlastRecency waits until other servers have to compare their configs again before they go by them.
func (g *Gate) OutlastRecency() { env.Sleep(g.rt, recentFor) }

// compareConfigs asks servers at random, so that a few which hear only each other are soon set right.
func (g *Gate) compareConfigs() bool {
	began := g.rt.Elapsed()
	var others []config.ServerID
	for server := range g.records.Config().Servers() {
		if server.ID != g.peers.Self {
			others = append(others, server.ID)
			last, i := len(others)-1, g.rt.Uint64()%uint64(len(others))
			others[last], others[i] = others[i], others[last]
		}
	}
	few := min(compareWith, len(others))
	newest := g.newestConfigAmong(others[:few])
	if newest == 0 {
		newest = g.newestConfigAmong(others[few:])
	}
	if _, ok := g.records.Feed.Await(newest, coord.ControlPatience); !ok || newest == 0 {
		return false
	}
	switch left := time.Duration(g.recency.anchoredUntil.Load()) - g.rt.Elapsed(); {
	case left > anchoredFor/2:
	case left > recentFor:
		g.recency.anchor.Start(g.rt, g.anchorConfig)
	case !g.recency.anchor.Await(g.rt, g.anchorConfig):
		return false
	}
	g.recency.until.Store(int64(began + recentFor))
	return true
}

// anchorConfig catches up with the controller or, if that is slow, with most of the config's Voters.
func (g *Gate) anchorConfig() bool {
	began, caughtUp := g.rt.Elapsed(), env.NewMailbox[bool](g.rt)
	g.rt.Go(func() {
		_, err := g.records.Latest()
		caughtUp.Put(err == nil)
	})
	ok, _ := caughtUp.Take(controllerLead)
	if !ok {
		ok = g.catchUpWithMost()
	}
	if !ok {
		ok, _ = caughtUp.Take(compareTimeout)
	}
	if ok {
		g.recency.anchoredUntil.Store(int64(began + anchoredFor))
	}
	return ok
}

func (g *Gate) catchUpWithMost() bool {
	cfg, answers := g.records.Config(), env.NewMailbox[peers.Answer](g.rt)
	voters := cfg.Voters()
	for _, server := range voters {
		g.peers.Post(answers, server.ID, wire.Request{Ping: &wire.Ping{}}, compareTimeout)
	}
	newest, heard := cfg.Version, map[config.ServerID]bool{}
	isHeard := func(server *config.Server) bool { return heard[server.ID] }
	for left := len(voters); config.Weigh(voters, isHeard) <= 0; left-- {
		if left == 0 {
			return false
		}
		a, ok := answers.Take(compareTimeout)
		if !ok {
			return false
		}
		if a.Problem() == nil {
			newest, heard[a.From] = max(newest, a.Reply.From.Config), true
		}
	}
	// Servers that have moved on to other Voters must lend no weight to the old ones.
	cfg, ok := g.records.Feed.Await(newest, coord.ControlPatience)
	return ok && config.Weigh(cfg.Voters(), isHeard) > 0
}

// newestConfigAmong returns 0 if none of the servers answers.
func (g *Gate) newestConfigAmong(servers []config.ServerID) (newest config.Version) {
	answers := env.NewMailbox[peers.Answer](g.rt)
	for _, id := range servers {
		g.peers.Post(answers, id, wire.Request{Ping: &wire.Ping{}}, compareTimeout)
	}
	for wait, left := compareTimeout, len(servers); left > 0; left-- {
		a, ok := answers.Take(wait)
		if !ok {
			break
		}
		if a.Problem() != nil {
			continue
		}
		if newest != 0 {
			return max(newest, a.Reply.From.Config)
		}
		newest, wait = a.Reply.From.Config, compareGrace
	}
	return newest
}
