// Package direct is a gateway's side of a download whose blobs it reads from their holders (rules G2, G3 and G6).
// docs/internals/gateway.md has the reasons. It touches the machine only through a Runtime and a Call, so the simulator runs it.
package direct

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/stripe"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob/reader"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/latency"
)

const (
	leastHedge = 10 * time.Millisecond
	// leastLead is how much quicker than a preferred holder another must be, to be asked first.
	leastLead = 2 * time.Millisecond
	// A gateway that cannot reach the holders repeats one download in repeatCost, after the first mostRepeats.
	repeatCost, mostRepeats = 50, 5
)

// Holders is what a gateway has learned of the servers that it reads from. It is safe for concurrent use.
type Holders struct {
	reader reader.Reader
	hedge  latency.Hedge
	trust  Trust

	mu    sync.Mutex
	known map[string]*holder // by endpoint
	// overtaken is when the latest call that has been answered was sent.
	overtaken time.Duration
}

type holder struct {
	latency.Calls
	failed bool // its last call went unanswered
}

// New returns Holders that know nobody yet.
func New(rt env.Runtime) *Holders {
	return &Holders{
		reader: reader.Reader{Runtime: rt}, hedge: latency.Hedge{Least: leastHedge},
		trust: Trust{Cost: repeatCost, Failures: mostRepeats}, known: map[string]*holder{},
	}
}

// TakesPasses is asked once for each download.
func (h *Holders) TakesPasses() bool { return h.trust.Allows() }

// at needs the lock.
func (h *Holders) at(endpoint string) *holder {
	if h.known[endpoint] == nil {
		h.known[endpoint] = new(holder)
	}
	return h.known[endpoint]
}

// source is the reader.Source of one pass.
type source struct {
	*Holders
	call    Call
	pass    *wire.Pass
	members []config.ServerID // in the order of the pass's endpoints
}

func (s *source) endpointOf(member config.ServerID) string {
	return s.pass.Endpoints[slices.Index(s.members, member)]
}

func (s *source) Rank(members, preferred []config.ServerID) {
	now, lead := s.reader.Runtime.Elapsed(), max(leastLead, s.hedge.Noise())
	s.mu.Lock()
	defer s.mu.Unlock()
	cost := func(member config.ServerID) time.Duration {
		k := s.at(s.endpointOf(member))
		switch {
		case k.failed && (k.Waiting > 0 || now-k.Heard < latency.HalfLife):
			return time.Minute
		case slices.Contains(preferred, member):
			return k.Wait(now) - lead
		}
		return k.Wait(now)
	}
	slices.SortStableFunc(members, func(a, b config.ServerID) int { return cmp.Compare(cost(a), cost(b)) })
}

func (s *source) Fetch(member config.ServerID, get *wire.GetCopy, done func(reader.Answer)) {
	endpoint, began := s.endpointOf(member), s.reader.Runtime.Elapsed()
	s.mu.Lock()
	k := s.at(endpoint)
	k.Begin(began)
	mayDial := !k.failed
	s.mu.Unlock()
	s.call.Ask(endpoint, &wire.HolderCall{Seal: s.pass.Seal, Get: get}, mayDial, func(reply *wire.Reply, err error) {
		s.answered(k, began, reply)
		done(reader.Answer{From: member, Reply: reply, Err: err})
	})
}

// answered takes a nil reply for none.
func (h *Holders) answered(k *holder, began time.Duration, reply *wire.Reply) {
	now, useful := h.reader.Runtime.Elapsed(), reply != nil && reply.Status == wire.OK
	h.mu.Lock()
	defer h.mu.Unlock()
	k.End(began, now, useful)
	k.failed = reply == nil
	if useful {
		h.hedge.Observe(now - began)
		h.overtaken = max(h.overtaken, began)
	} else if reply != nil {
		k.Refused()
	}
}

func (s *source) Grace() time.Duration { return s.call.Grace() }
func (s *source) Hedge() time.Duration { return s.hedge.After() }

// MayHedge doubts a holder that has answered nothing for a whole hedge, while a later call to another has been answered.
// Anything less may be the gateway's own delay.
func (s *source) MayHedge(late config.ServerID, sent time.Duration, bytes int) bool {
	now := s.reader.Runtime.Elapsed()
	s.mu.Lock()
	doubted := s.at(s.endpointOf(late)).SilentFor(now) >= s.Hedge() && s.overtaken > sent
	s.mu.Unlock()
	return now-sent >= s.call.Grace() && s.call.Hedge(int64(bytes), doubted)
}

func (*source) PrefersWhole([]config.ServerID) bool { return true }
func (*source) Keep(buffer.List)                    {}

// Replace leaves that to a server, since a gateway may store nothing.
func (s *source) Replace(slot int, _ stripe.Shard, among record.PieceKinds) {
	report := &wire.HolderCall{Seal: s.pass.Seal, Suspects: among}
	s.call.Ask(s.endpointOf(s.pass.Group.Holders[slot]), report, true, func(reply *wire.Reply, _ error) { reply.Release() })
}
