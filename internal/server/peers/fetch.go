package peers

import (
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// FetchTimeout is how long one server has to supply some bytes.
const FetchTimeout = 2 * time.Second

// ErrNoHolder means that no server handed the bytes over. That does not prove that none has them.
var ErrNoHolder = errors.New("no server supplied the bytes")

// ErrAbsent is the ErrNoHolder of a read in which every server said that it lacks the bytes. Even that proves nothing.
var ErrAbsent = fmt.Errorf("%w: none has them", ErrNoHolder)

// Fetch sends a request for bytes, and learns from its answer how long such requests take.
func (p *Peers) Fetch(to config.ServerID, request wire.Request, done func(Answer)) {
	began := p.Runtime.Elapsed()
	p.Send(to, request, FetchTimeout, func(reply *wire.Reply, err error) {
		if err == nil && reply.Status == wire.OK {
			p.fetches.Observe(p.Runtime.Elapsed() - began)
		}
		done(Answer{to, reply, err})
	})
}

// FetchHedge is how long a server gets to supply some bytes before another is asked too.
func (p *Peers) FetchHedge() time.Duration { return p.fetches.After() }
