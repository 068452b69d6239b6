package peers

import (
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// SendEach sends each server its request. The caller need not wait.
//
// wait returns the replies that come in time, whatever their status. It does not wait for the servers that skip picks, if it is set.
func (p *Peers) SendEach(requests map[config.ServerID]wire.Request, timeout time.Duration) (wait func(skip func(config.ServerID) bool) map[config.ServerID]*wire.Reply) {
	box, awaited := env.NewMailbox[Answer](p.Runtime), slices.Sorted(maps.Keys(requests))
	for _, id := range awaited {
		p.Post(box, id, requests[id], timeout)
	}
	deadline := p.Runtime.Elapsed() + timeout // a call to this server has no timeout of its own
	return func(skip func(config.ServerID) bool) map[config.ServerID]*wire.Reply {
		if skip != nil {
			awaited = slices.DeleteFunc(awaited, skip)
		}
		replies := map[config.ServerID]*wire.Reply{}
		for len(awaited) > 0 {
			a, ok := box.Take(max(deadline-p.Runtime.Elapsed(), 0))
			if !ok {
				break
			}
			awaited = slices.DeleteFunc(awaited, func(id config.ServerID) bool { return id == a.From })
			replies[a.From] = a.Reply
		}
		return replies
	}
}
