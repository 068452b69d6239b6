package server

import (
	"errors"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
)

const (
	readyPoll = 100 * time.Millisecond
	// startStalledAfter is how long a server waits for the next starting route to serve. Without that bound, one route
	// that is stuck would keep every server out of the balancer.
	startStalledAfter = 10 * time.Second
	// probeWait is how long a route that seems to be starting has to answer.
	probeWait = 2 * time.Second
	// downSampled is how many of the servers that are down are asked at once whether they are about to boot.
	downSampled = 8
)

// AwaitReady returns once the calls that this server takes will be served. It may be called once Boot has succeeded.
// Any server coordinates any call, so after a cold start that depends on the owners of every route.
func (s *Server) AwaitReady() {
	for before, fell := 0, s.Runtime.Elapsed(); ; {
		left, now := s.countStarting(), s.Runtime.Elapsed()
		if left < before {
			fell = now
		}
		if left > 0 && now-fell >= startStalledAfter {
			if !s.everyRouteRefuses() {
				s.Log.Warn("ready, although some routes or servers have yet to start", "left", left)
				return
			}
			s.Log.Warn("not ready, since no route serves yet", "left", left)
			fell = now
		}
		before = left
		if left == 0 || !s.tasks.Sleep(readyPoll) {
			return
		}
	}
}

// everyRouteRefuses reports whether all routes are starting, and one that it tries refuses. The config alone cannot tell:
// it shows no pull that has ended since the control plane stopped.
func (s *Server) everyRouteRefuses() bool {
	r, c := s.running.Load(), s.follower.newest.Current()
	down, _ := r.peers.SaidToBeDown()
	routes := slices.Collect(c.Routes())
	if len(routes) == 0 || slices.ContainsFunc(routes, func(route *config.Route) bool { return !isStarting(c, route, down) }) {
		return false
	}
	tried := routes[s.Runtime.Uint64()%uint64(len(routes))]
	return errors.Is(r.coord.ProbeBucket(c.Bucket(tried.Span.Bucket).Name, probeWait), coord.ErrUnavailable)
}

// countStarting counts the routes and the servers that do not serve, and are about to.
func (s *Server) countStarting() (n int) {
	down, judged := s.running.Load().peers.SaidToBeDown()
	if c := s.follower.newest.Current(); c.LastBucket > 0 && (!judged || s.anyIsBooting(c, down)) {
		n = 1 + len(down)
	}
	c := s.follower.newest.Current() // which has the boots that ended meanwhile
	for r := range c.Routes() {
		if isStarting(c, r, down) {
			n++
		}
	}
	return n
}

// anyIsBooting asks some servers that the controller does not hear. It hears none before its boot.
func (s *Server) anyIsBooting(c *config.Config, down []config.ServerID) bool {
	var asked []*config.Server
	for i, first := 0, int(s.Runtime.Uint64()>>33); i < min(len(down), downSampled); i++ {
		if other := c.Server(down[(first+i)%len(down)]); other != nil {
			asked = append(asked, other)
		}
	}
	isBooting := func(r *wire.Reply) bool { return r != nil && r.Problem == notBooted }
	return slices.ContainsFunc(s.askAll(asked, &wire.Request{AskTime: &wire.AskTime{}}), isBooting)
}

// isStarting reports whether a route refuses calls until its restarted owners have pulled (rule 8), and they can.
// A route that waits for a server which is down, or for an operator, is not starting.
func isStarting(c *config.Config, r *config.Route, down []config.ServerID) bool {
	last, settled := r.Last(), r.Window(r.Settled)
	up, serving := 0, 0
	for _, id := range last.Owners {
		if slices.Contains(down, id) {
			continue
		}
		up++
		if boot := c.Server(id).Boot; boot < settled.FixedAt || !r.OwnedBefore(id, boot) {
			serving++
		}
	}
	if serving >= last.Quorum() || up < last.Quorum() {
		return false
	}
	consulted := r.Consulted(last.Num)
	var sources []config.Voter
	for _, id := range config.OwnersOf(consulted) {
		if !slices.Contains(down, id) {
			sources = append(sources, config.Voter{Server: id, Since: c.Server(id).Proven()})
		}
	}
	return c.Pulls(consulted, sources)
}
