package object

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
	compare relay[bool]
	// The same for the anchor.
	anchoredUntil atomic.Int64
	anchor        relay[bool]
}

// Recent returns a config that has all that some other servers knew at most recentFor ago, and all that the controller
// or most servers knew at most anchoredFor ago. So it needs no control plane. It waits only in a server that has been idle,
// paused or cut off.
func (s *Service) Recent() (*config.Config, error) {
	now := s.rt.Elapsed()
	switch left := time.Duration(s.recency.until.Load()) - now; {
	case left > recentFor/2:
	case left > 0:
		s.recency.compare.join(s.rt, s.compareConfigs)
	default:
		for !s.recency.compare.await(s.rt, s.compareConfigs) {
			if s.rt.Elapsed()-now >= coord.Patience {
				return nil, fmt.Errorf("%w: too few servers can confirm that this one knows the access keys", coord.ErrUnavailable)
			}
			env.Sleep(s.rt, 100*time.Millisecond)
		}
	}
	return s.Records.Config(), nil
}

// compareConfigs asks servers at random, so that a few which hear only each other are soon set right.
func (s *Service) compareConfigs() bool {
	began := s.rt.Elapsed()
	var others []config.ServerID
	for server := range s.Config().Servers() {
		if server.ID != s.peers.Self {
			others = append(others, server.ID)
			last, i := len(others)-1, s.rt.Uint64()%uint64(len(others))
			others[last], others[i] = others[i], others[last]
		}
	}
	few := min(compareWith, len(others))
	newest := s.newestConfigAmong(others[:few])
	if newest == 0 {
		newest = s.newestConfigAmong(others[few:])
	}
	if _, ok := s.Records.Feed.Await(newest, coord.ControlPatience); !ok || newest == 0 {
		return false
	}
	switch left := time.Duration(s.recency.anchoredUntil.Load()) - s.rt.Elapsed(); {
	case left > anchoredFor/2:
	case left > recentFor:
		s.recency.anchor.join(s.rt, s.anchorConfig)
	case !s.recency.anchor.await(s.rt, s.anchorConfig):
		return false
	}
	s.recency.until.Store(int64(began + recentFor))
	return true
}

// anchorConfig catches up with the controller or, if that is slow, with most of the config's Voters.
func (s *Service) anchorConfig() bool {
	began, caughtUp := s.rt.Elapsed(), env.NewMailbox[bool](s.rt)
	s.rt.Go(func() {
		_, err := s.Records.Latest()
		caughtUp.Put(err == nil)
	})
	ok, _ := caughtUp.Take(controllerLead)
	if !ok {
		ok = s.catchUpWithMost()
	}
	if !ok {
		ok, _ = caughtUp.Take(compareTimeout)
	}
	if ok {
		s.recency.anchoredUntil.Store(int64(began + anchoredFor))
	}
	return ok
}

func (s *Service) catchUpWithMost() bool {
	cfg, answers := s.Config(), env.NewMailbox[peers.Answer](s.rt)
	voters := cfg.Voters()
	for _, server := range voters {
		s.peers.Post(answers, server.ID, wire.Request{Ping: &wire.Ping{}}, compareTimeout)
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
	// Servers that have moved on to other Voters must lend no weight to the old ones: a revocation counts on that.
	cfg, ok := s.Records.Feed.Await(newest, coord.ControlPatience)
	return ok && config.Weigh(cfg.Voters(), isHeard) > 0
}

// newestConfigAmong returns 0 if none of the servers answers.
func (s *Service) newestConfigAmong(servers []config.ServerID) (newest config.Version) {
	answers := env.NewMailbox[peers.Answer](s.rt)
	for _, id := range servers {
		s.peers.Post(answers, id, wire.Request{Ping: &wire.Ping{}}, compareTimeout)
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
