package reclaim

import (
	"maps"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

const callTimeout = 2 * time.Second

// caller sends one message each to many servers. It does not wait for a server whose last call went unanswered,
// so that one which is down slows nothing.
type caller struct {
	peers *peers.Peers

	mu     sync.Mutex
	silent map[config.ServerID]bool
}

func (c *caller) isSilent(id config.ServerID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.silent[id]
}

// send calls done with the reply if its status is OK, and otherwise with nil.
func (c *caller) send(id config.ServerID, req wire.Request, done func(*wire.Reply)) {
	c.peers.Send(id, req, callTimeout, func(reply *wire.Reply, err error) {
		c.mu.Lock()
		c.silent[id] = err != nil
		c.mu.Unlock()
		if err != nil || reply.Status != wire.OK {
			reply = nil
		}
		done(reply)
	})
}

// tell sends a request whose answer does not matter.
func (c *caller) tell(id config.ServerID, req wire.Request) { c.send(id, req, func(*wire.Reply) {}) }

// gather returns the replies of status OK that came in time.
func (c *caller) gather(requests map[config.ServerID]wire.Request) map[config.ServerID]*wire.Reply {
	rt := c.peers.Runtime
	box, awaited := env.NewMailbox[peers.Answer](rt), map[config.ServerID]bool{}
	for _, id := range inOrder(requests) {
		if !c.isSilent(id) {
			awaited[id] = true
		}
		c.send(id, requests[id], func(reply *wire.Reply) { box.Put(peers.Answer{From: id, Reply: reply}) })
	}
	replies := map[config.ServerID]*wire.Reply{}
	// A call to this server has no timeout of its own.
	for deadline := rt.Elapsed() + callTimeout; len(awaited) > 0; {
		a, ok := box.Take(max(deadline-rt.Elapsed(), 0))
		if !ok {
			break
		}
		delete(awaited, a.From)
		if a.Reply != nil {
			replies[a.From] = a.Reply
		}
	}
	return replies
}

// inOrder returns a map's servers in order, which keeps a simulation repeatable.
func inOrder[V any](m map[config.ServerID]V) []config.ServerID { return slices.Sorted(maps.Keys(m)) }
