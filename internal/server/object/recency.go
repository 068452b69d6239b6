package object

import (
	"fmt"
	"sync/atomic"
	"time"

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
)

// recency is when this server last made sure that its config was not behind other servers'.
type recency struct {
	until   atomic.Int64 // a Runtime.Elapsed
	compare relay[bool]
}

// Recent returns a config that has all that some other servers knew at most recentFor ago. It needs no control plane,
// and it waits only in a server that has been idle, paused or cut off. One that reaches no other has no quorum anyway.
func (s *Service) Recent() (*config.Config, error) {
	now := s.rt.Elapsed()
	switch left := time.Duration(s.recency.until.Load()) - now; {
	case left > recentFor/2:
	case left > 0:
		s.recency.compare.join(s.rt, s.compareConfigs)
	default:
		for !s.recency.compare.await(s.rt, s.compareConfigs) {
			if s.rt.Elapsed()-now >= coord.Patience {
				return nil, fmt.Errorf("%w: no other server can confirm that this one knows the access keys", coord.ErrUnavailable)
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
	s.recency.until.Store(int64(began + recentFor))
	return true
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
