package admin

import (
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// probePatience is how long a process may take to show that it runs.
const probePatience = 2 * time.Second

// Member is a control member, as a caller finds it.
type Member struct {
	Address    string `json:"address"`
	Up         bool   `json:"up"`
	Controller bool   `json:"controller"`
	Problem    string `json:"problem,omitempty"` // why one that is up takes no part
}

// Members asks each of the client's control members itself, so it needs no controller.
func (c *Client) Members() []Member {
	addresses := c.plane.Members()
	members := make([]Member, len(addresses))
	done := env.NewMailbox[struct{}](c.rt)
	for i, address := range addresses {
		members[i].Address = address
		c.net.Send(address, &wire.Request{Latest: &wire.Latest{}}, probePatience, func(reply *wire.Reply, err error) {
			if err == nil {
				members[i] = Member{address, true, reply.Status == wire.OK, reply.Problem}
			}
			done.Put(struct{}{})
		})
	}
	for range addresses {
		done.Take(env.Forever)
	}
	return members
}

// Answering counts the servers that answer. It needs no controller either.
func (c *Client) Answering(servers []api.Server) (n int) {
	for _, reply := range c.askAll(servers, wire.Request{Ping: &wire.Ping{}}) {
		if reply != nil {
			n++
		}
	}
	return n
}
