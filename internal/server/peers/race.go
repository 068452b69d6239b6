package peers

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// FetchTimeout is how long one server has to supply some bytes.
const FetchTimeout = 2 * time.Second

// ErrNoHolder means that no server handed the bytes over. That does not prove that none has them.
var ErrNoHolder = errors.New("no server supplied the bytes")

// ErrAbsent is the ErrNoHolder of a race in which every server said that it lacks the bytes. Even that proves nothing.
var ErrAbsent = fmt.Errorf("%w: none has them", ErrNoHolder)

// Race is a request for bytes that any of several servers may have.
type Race struct {
	peers   *Peers
	request wire.Request
	box     *env.Mailbox[Answer]
	unasked []config.ServerID
	waiting int
}

// Race asks the quickest of the servers. Those in likely are asked before others that are about as quick.
func (p *Peers) Race(request wire.Request, servers []config.ServerID, likely config.Owners) *Race {
	r := &Race{peers: p, request: request, box: env.NewMailbox[Answer](p.Runtime), unasked: slices.Clone(servers)}
	p.RankFor(ReadingBytes, r.unasked, likely[:])
	r.askNext()
	return r
}

func (r *Race) askNext() {
	if len(r.unasked) == 0 {
		return
	}
	to := r.unasked[0]
	r.unasked = r.unasked[1:]
	r.waiting++
	r.peers.Fetch(to, r.request, r.box.Put)
}

// Fetch sends a request for bytes, and learns from its answer how long such requests take.
func (p *Peers) Fetch(to config.ServerID, request wire.Request, done func(Answer)) {
	began := p.Runtime.Elapsed()
	p.Send(to, request, FetchTimeout, func(reply *wire.Reply, err error) {
		if err == nil && reply.Status == wire.OK {
			p.fetches.observe(p.Runtime.Elapsed() - began)
		}
		done(Answer{to, reply, err})
	})
}

// FetchHedge is how long a server gets to supply some bytes before another is asked too.
func (p *Peers) FetchHedge() time.Duration { return p.fetches.after() }

// Wait returns once take has accepted an answer. It asks one more server whenever one fails or is slow.
func (r *Race) Wait(take func(*wire.Reply) error) error {
	problem, mayHave := wire.ErrTimeout, r.waiting+len(r.unasked)
	for r.waiting > 0 {
		patience := r.peers.fetches.after()
		if len(r.unasked) == 0 {
			patience = FetchTimeout
		}
		a, answered := r.box.Take(patience)
		if answered {
			r.waiting--
			if problem = a.Problem(); problem == nil {
				problem = take(a.Reply)
			}
			if problem == nil {
				return nil
			}
			if a.Err == nil && a.Reply.Status == wire.Absent {
				mayHave--
			}
		} else if len(r.unasked) == 0 {
			break
		}
		r.askNext()
	}
	if mayHave == 0 {
		return ErrAbsent
	}
	return fmt.Errorf("%w: %w", ErrNoHolder, problem)
}
