package coord

import (
	"fmt"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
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
func (c *Coordinator) Recent() (*config.Config, error) {
	now := c.Runtime.Elapsed()
	switch left := time.Duration(c.recency.until.Load()) - now; {
	case left > recentFor/2:
	case left > 0:
		c.recency.compare.join(c.Runtime, c.compareConfigs)
	default:
		for !c.recency.compare.await(c.Runtime, c.compareConfigs) {
			if c.Runtime.Elapsed()-now >= patience {
				return nil, fmt.Errorf("%w: no other server can confirm that this one knows the access keys", ErrUnavailable)
			}
			env.Sleep(c.Runtime, 100*time.Millisecond)
		}
	}
	return c.Feed.Current(), nil
}

// compareConfigs asks servers at random, so that a few which hear only each other are soon set right.
func (c *Coordinator) compareConfigs() bool {
	began := c.Runtime.Elapsed()
	var others []config.ServerID
	for s := range c.Feed.Current().Servers() {
		if s.ID != c.Peers.Self {
			others = append(others, s.ID)
			last, i := len(others)-1, c.Runtime.Uint64()%uint64(len(others))
			others[last], others[i] = others[i], others[last]
		}
	}
	few := min(compareWith, len(others))
	newest := c.newestConfigAmong(others[:few])
	if newest == 0 {
		newest = c.newestConfigAmong(others[few:])
	}
	if _, ok := c.Feed.Await(newest, controlPatience); !ok || newest == 0 {
		return false
	}
	c.recency.until.Store(int64(began + recentFor))
	return true
}

// newestConfigAmong returns 0 if none of the servers answers.
func (c *Coordinator) newestConfigAmong(servers []config.ServerID) (newest config.Version) {
	answers := env.NewMailbox[peers.Answer](c.Runtime)
	for _, id := range servers {
		c.Peers.Post(answers, id, wire.Request{Ping: &wire.Ping{}}, compareTimeout)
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
