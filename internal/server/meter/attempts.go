package meter

import (
	"strings"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

const (
	// remembered is how many of its last calls a server can match further attempts with, at least.
	remembered = 1 << 15
	// A call may have so many further attempts for nothing. Any client can claim that a request is one, so only
	// a gateway is believed more than once.
	freeAttempts, freeVouchedAttempts = 1, 4
	forwardTimeout                    = 5 * time.Second
)

// call is the most that any attempt of one call has come to.
type call struct {
	served   record.Totals
	charged  config.Limit
	further  uint8
	hasFirst bool
}

// attempts has the recent calls, in two generations.
type attempts struct{ young, old map[uint64]call }

// match returns what an attempt adds to its call, and what it has been charged that another had paid already.
func (t *attempts) match(a wire.Attempt) (adds record.Totals, twice config.Limit) {
	if a.Call == 0 {
		return a.Served, twice
	}
	c, found := t.young[a.Call]
	if !found {
		c, found = t.old[a.Call]
	}
	// Two first attempts with one name are two calls that were signed alike, unless a gateway has named them.
	same := a.Vouched && c.further < freeVouchedAttempts || (a.Follows || !c.hasFirst) && c.further < freeAttempts
	if found && same {
		c.further++
	} else {
		c = call{}
	}
	adds = c.served.Max(a.Served).Minus(c.served)
	twice = config.Limit{Calls: min(c.charged.Calls, a.Charged.Calls), Bytes: min(c.charged.Bytes, a.Charged.Bytes)}
	c.served, c.hasFirst = c.served.Plus(adds), c.hasFirst || !a.Follows
	c.charged = config.Limit{Calls: max(c.charged.Calls, a.Charged.Calls), Bytes: max(c.charged.Bytes, a.Charged.Bytes)}
	if t.young == nil || len(t.young) >= remembered {
		t.young, t.old = map[uint64]call{}, t.young
	}
	t.young[a.Call] = c
	return adds, twice
}

// Count meters a request that has been served. It does not block. follows is its extension.FollowsHeader.
func (s *Service) Count(a wire.Attempt, follows string) {
	if first := s.serverAt(follows); first == 0 || first == s.peers.Self {
		s.count(a)
	} else {
		s.forward(first, a)
	}
}

func (s *Service) forward(first config.ServerID, a wire.Attempt) {
	s.peers.Send(first, wire.Request{Meter: &wire.Meter{Count: new(a)}}, forwardTimeout, func(reply *wire.Reply, err error) {
		// A server that is only paused still counts the call. But a client could name a dead one in every request.
		if err != nil && !a.Vouched || err == nil && reply.Status != wire.OK {
			s.count(a)
		}
	})
}

func (s *Service) serverAt(host string) config.ServerID {
	if host == "" {
		return 0
	}
	for server := range s.Records.Config().Servers() {
		if _, its, _ := strings.Cut(server.Endpoint, "://"); its == host {
			return server.ID
		}
	}
	return 0
}

func (s *Service) count(a wire.Attempt) {
	s.mu.Lock()
	adds, twice := s.attempts.match(a)
	s.own[a.Bucket], s.grown[a.Bucket] = s.own[a.Bucket].Plus(adds), true
	s.start()
	s.mu.Unlock()
	if twice != (config.Limit{}) {
		s.Refund(a.Bucket, twice)
	}
}
