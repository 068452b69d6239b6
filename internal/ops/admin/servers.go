package admin

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// maxRefusals is how many servers must refuse a request before askAny gives up. One that cannot be reached
// says nothing about the request, and does not count: the controller may not know yet that it is down.
const maxRefusals = 3

// askAny returns the first answer of OK to a request that any server can serve.
func (c *Client) askAny(servers []api.Server, req wire.Request) (*wire.Reply, error) {
	return tryEach(doubtOutage(servers, maxRefusals), func(s api.Server) (*wire.Reply, error) {
		req.To = s.ID
		return wire.Call(c.rt, c.net, s.Address, new(req), attempt)
	})
}

// doubtOutage takes some servers not to be down if all are shown so, as they are just after the controller has stalled.
func doubtOutage(servers []api.Server, some int) []api.Server {
	if slices.ContainsFunc(servers, func(s api.Server) bool { return s.Health != api.Down }) {
		return servers
	}
	servers = slices.Clone(servers)
	for i := range servers {
		if some > 0 && !servers[i].Drained {
			servers[i].Health, some = api.Unknown, some-1
		}
	}
	return servers
}

// tryEach asks the servers that are not down in turn, until one says OK or the caller has abandoned its audit.
func tryEach(servers []api.Server, ask func(api.Server) (*wire.Reply, error)) (*wire.Reply, error) {
	problem, refused := errors.New("no server is up"), 0
	for _, s := range servers {
		if s.Health == api.Down || refused == maxRefusals {
			continue
		}
		reply, err := ask(s)
		if errors.Is(err, errAuditAbandoned) {
			return nil, err
		} else if err == nil {
			refused++
		}
		if err = refusal(reply, err); err == nil {
			return reply, nil
		}
		problem = fmt.Errorf("through %s: %w", s.Name, err)
	}
	return nil, problem
}

// askAll asks all the servers at once. The answer of one that did not say OK is nil.
func (c *Client) askAll(servers []api.Server, req wire.Request) []*wire.Reply {
	answers := make([]*wire.Reply, len(servers))
	done := env.NewMailbox[struct{}](c.rt)
	for i, s := range servers {
		req.To = s.ID
		c.net.Send(s.Address, new(req), attempt, func(reply *wire.Reply, err error) {
			if refusal(reply, err) == nil {
				answers[i] = reply
			}
			done.Put(struct{}{})
		})
	}
	for range servers {
		done.Take(env.Forever)
	}
	return answers
}

// confirmPatience is how long a server that answers may take to learn of a change.
const confirmPatience = 10 * time.Second

func notAsked(err error) error {
	return fmt.Errorf("the servers could not be asked whether they know: %w", err)
}

// awaitEverywhere waits until each server has a config version or cannot be reached.
func (c *Client) awaitEverywhere(v config.Version) error {
	status, err := c.Status()
	if err != nil {
		return notAsked(err)
	}
	if behind := c.awaitVersion(status.Servers, v).behind; len(behind) > 0 {
		return fmt.Errorf("%s have not heard of it after %v: they are cut off from the rest, and go on as before until they are reconnected or stopped",
			strings.Join(behind, ", "), confirmPatience)
	}
	return nil
}

// spread names the servers that have a config version, those that answer with an older one, and the rest.
type spread struct{ have, behind, unreachable []string }

// awaitVersion gives the servers that answer confirmPatience to fetch a config version.
// It asks those that the controller takes to be down too, since they may be cut off from it and still serve.
func (c *Client) awaitVersion(servers []api.Server, v config.Version) spread {
	found := spread{have: []string{}, unreachable: []string{}}
	for began := c.rt.Elapsed(); ; env.Sleep(c.rt, 10*time.Millisecond) {
		asked := servers
		servers, found.behind = nil, nil
		for i, reply := range c.askAll(asked, wire.Request{Ping: &wire.Ping{}}) {
			s := asked[i]
			switch {
			case reply == nil:
				found.unreachable = append(found.unreachable, s.Name)
			case reply.From.Config < v:
				servers, found.behind = append(servers, s), append(found.behind, s.Name)
			default:
				found.have = append(found.have, s.Name)
			}
		}
		if len(servers) == 0 || c.rt.Elapsed()-began >= confirmPatience {
			return found
		}
	}
}
