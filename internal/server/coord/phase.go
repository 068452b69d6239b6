package coord

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/turns"
)

const (
	// firstTimeout doubles with each call to a server in one phase, so a slow server is heard in the end.
	firstTimeout = time.Second
	// riderTimeout is the least for a rider's row, whose answer waits for the next head, and is given only once.
	riderTimeout = 4 * time.Second
	// reconsider is how often a phase that is held up asks its failed servers again, or gives way to a newer config.
	reconsider = 50 * time.Millisecond
	// outvoteWait is how long a commit that one owner has refused waits for the other two to take it, beyond two usual commits.
	outvoteWait = 250 * time.Millisecond
)

// verdict is what a phase makes of an answer of status OK.
type verdict uint8

const (
	needMore  verdict = iota // it counts, but is not yet enough
	useless                  // ask this server again later
	wouldLike                // enough to go on, though the rest are worth a short wait
	enough
)

// phase sends one kind of request to several servers until their answers are enough.
// Calls that are still out when it ends run on: the third copy of a write is never cancelled.
type phase struct {
	op      *op
	request func(rank int) wire.Request
	box     *env.Mailbox[peers.Answer]
	calls   []call
	// needs are the windows of which the phase must hear a quorum.
	needs []config.Window
	// abort, when set, ends a phase that is held up, so that the request queries again.
	abort func() bool
	// linger is the least time that it waits for answers that it would like.
	linger time.Duration
}

type call struct {
	server  config.ServerID
	tries   int
	waiting bool
	heard   bool
	status  wire.Status // of its last answer
}

// start asks the first eager servers.
func (o *op) start(servers []config.ServerID, eager int, request func(rank int) wire.Request) *phase {
	p := &phase{op: o, request: request, box: env.NewMailbox[peers.Answer](o.Runtime), calls: make([]call, len(servers))}
	for i, id := range servers {
		p.calls[i].server = id
		if i < eager {
			p.ask(i)
		}
	}
	return p
}

// broadcast starts a phase that sends one request to all the window's owners.
func (o *op) broadcast(req wire.Request) *phase {
	p := o.start(o.window.Owners[:], len(o.window.Owners), func(int) wire.Request { return req })
	p.needs = o.chain.Windows[o.window.Num-o.chain.Floor():][:1]
	return p
}

// tell sends a request that may be lost, and waits for no answer.
func (o *op) tell(servers []config.ServerID, req wire.Request) {
	o.start(servers, len(servers), func(int) wire.Request { return req })
}

func (p *phase) ask(i int) {
	c, req := &p.calls[i], p.request(i)
	timeout := firstTimeout << min(c.tries, 4)
	if req.Commit != nil && !req.Commit.InvitedBy.IsZero() {
		timeout = max(timeout, riderTimeout)
	}
	assert.That(!c.waiting, "server %d is asked again before it has answered, and might count twice", c.server)
	c.tries++
	c.waiting = true
	p.op.Peers.Post(p.box, c.server, req, timeout)
}

// askIdle asks those that have not been heard, are not being waited for, and have been asked at most tries times.
func (p *phase) askIdle(tries int) {
	for i, c := range p.calls {
		if !c.waiting && !c.heard && c.tries <= tries {
			p.ask(i)
		}
	}
}

func (p *phase) count(match func(call) bool) (n int) {
	for _, c := range p.calls {
		if match(c) {
			n++
		}
	}
	return n
}

func (p *phase) waiting() int { return p.count(func(c call) bool { return c.waiting }) }

func (p *phase) answered(s wire.Status) int {
	return p.count(func(c call) bool { return c.status == s })
}

func (p *phase) callTo(id config.ServerID) *call {
	i := 0
	for p.calls[i].server != id {
		i++
	}
	return &p.calls[i]
}

// wait hands each good answer to take, each server's at most once unless take found it useless.
func (p *phase) wait(take func(config.ServerID, *wire.Reply) verdict) error {
	o := p.op
	if p.inVain() {
		return errOwnersDown // at once, or such calls would queue for their turns faster than they end
	}
	problem, satisfied, began := wire.ErrTimeout, false, o.Runtime.Elapsed()
	o.Peers.Pacer.CountRequest()
	hedge := o.Peers.QueryHedge() + o.extraHedge
	wake := began + hedge
	for hedged := false; ; {
		a, ok := p.box.Take(wake - o.Runtime.Elapsed())
		if !ok {
			switch {
			case satisfied:
				return nil
			case p.answered(wire.BelowPromise) > 0 && (p.waiting() == 0 || o.Runtime.Elapsed()-began >= outvoteWait+2*o.commits.Time()):
				return errBelowPromise // the other two could have made up a quorum, but not promptly
			case hedged && p.answered(wire.BelowMark) > 0:
				return errBelowMark
			case o.expired():
				return fmt.Errorf("%w: %w", ErrUnavailable, problem)
			case hedged && (o.outdated() && !p.awaitsTurn() || p.abort != nil && p.abort()):
				return errAgain
			case hedged && o.leavesLine != nil && o.leavesLine():
				return ErrAbandoned
			case hedged && p.inVain():
				return errOwnersDown
			case hedged && !o.sent && p.outOfReach(o.Runtime.Elapsed()-began):
				return errCutOff
			}
			p.askIdle(1 << 30)
			hedged, wake = true, o.Runtime.Elapsed()+reconsider
			continue
		}
		c := p.callTo(a.From)
		c.waiting, c.status = false, wire.Failed
		if a.Err == nil {
			c.status = a.Reply.Status
		} else if errors.Is(a.Err, turns.ErrRefused) {
			c.status = wire.Overloaded
		}
		v := useless
		if err := a.Problem(); err == nil {
			v = take(a.From, a.Reply)
		} else {
			problem = err
		}
		if a.Err == nil {
			if err := o.refused(a.Reply); err != nil {
				return err
			}
		}
		c.heard = v != useless
		if v != needMore && v != enough {
			p.askIdle(0)
		}
		if v == wouldLike && !satisfied {
			satisfied, wake = true, o.Runtime.Elapsed()+max(hedge, p.linger)
		}
		switch {
		case v == enough, satisfied && p.waiting() == 0:
			return nil
		case !o.sent && c.status == wire.Overloaded && !satisfied && slices.ContainsFunc(p.needs, p.isRefusedIn):
			return errOverloaded // asking again would only add to the load
		case p.answered(wire.Full) >= config.Quorum:
			return ErrFull
		case p.answered(wire.Crowded) >= config.Quorum:
			return ErrKeyBusy
		case p.answered(wire.BelowPromise) >= config.Quorum:
			return errBelowPromise
		case p.answered(wire.BelowMark) >= config.Quorum:
			return errBelowMark
		}
	}
}

var (
	errOwnersDown = fmt.Errorf("%w: too many of the route's owners are down", ErrUnavailable)
	errCutOff     = fmt.Errorf("%w: this server reaches too few of the route's owners", ErrUnavailable)
	errOverloaded = fmt.Errorf("%w: the route's owners are overloaded: %w", ErrUnavailable, turns.ErrRefused)
)

// isRefusedIn reports whether the queues of so many of a window's owners have refused that the rest are no quorum.
func (p *phase) isRefusedIn(w config.Window) bool {
	return p.count(func(c call) bool { return c.status == wire.Overloaded && w.Owners.Has(c.server) }) > len(w.Owners)-w.Quorum()
}

func (p *phase) outOfReach(held time.Duration) bool {
	return slices.ContainsFunc(p.needs, func(w config.Window) bool {
		return p.op.Peers.OutOfReach(w.Owners[:], w.Quorum(), held)
	})
}

func (p *phase) inVain() bool { return slices.ContainsFunc(p.needs, p.op.lacksQuorum) }

// lacksQuorum reports whether so many of a window's owners are known to be down that waiting would be in vain.
func (o *op) lacksQuorum(w config.Window) bool {
	left := 0
	for _, id := range w.Owners {
		if w.Counts(id, 0) && !o.Peers.Gone(id) {
			left++
		}
	}
	return left < w.Quorum()
}

// outdated reports whether a new pass would ask other servers.
func (o *op) outdated() bool {
	now := o.Feed.Current().Route(o.chain.ID)
	return !o.isOpenIn(now) || now.Settled != o.chain.Settled
}

func (o *op) isOpenIn(r *config.Route) bool {
	return r != nil && r.Current(o.Peers.Now(), o.window.Num).Num == o.window.Num
}

// awaitsTurn reports whether a bid lacks only answers from the open window. A new pass would lose its place in line.
func (p *phase) awaitsTurn() bool {
	o := p.op
	unheard := func(w config.Window) bool {
		heard := p.count(func(c call) bool { return c.heard && w.Owners.Has(c.server) })
		return w.Num != o.window.Num && heard < w.Quorum()
	}
	return o.asksAll && o.isOpenIn(o.Feed.Current().Route(o.chain.ID)) && !slices.ContainsFunc(p.needs, unheard)
}

// refused returns the error with which a refusal ends the pass, or nil if other servers may still make up a quorum.
func (o *op) refused(r *wire.Reply) error {
	if r.Status != wire.Redirect && r.Status != wire.BelowMark && r.Status != wire.NoRoute {
		return nil
	}
	if w := o.chain.Window(r.Fence); w != nil {
		o.Peers.Opened(w)
	} else if _, ok := o.Feed.Await(r.From.Config, configWait); !ok {
		return nil
	}
	if r.Status == wire.BelowMark {
		if o.pinned {
			return nil // it cannot start again, and the other owners' marks may still be low
		}
		return errBelowMark
	}
	o.opened = max(o.opened, r.Fence)
	return errAgain
}

// quorum waits for two good answers.
func (p *phase) quorum(good func(config.ServerID, *wire.Reply) bool) error {
	n := 0
	return p.wait(func(id config.ServerID, r *wire.Reply) verdict {
		if !good(id, r) {
			return useless
		}
		n++
		if n < config.Quorum {
			return needMore
		}
		return enough
	})
}
