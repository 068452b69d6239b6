package wire

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"baton.example/baton/internal/sys/env"
)

//msgp:ignore ControlPlane

// ConfigFrozen begins the Problem of a request that is refused because too few servers answer.
const ConfigFrozen = "the config cannot change"

// FrozenUntil follows ConfigFrozen.
const FrozenUntil = " until half of the servers answer, " +
	"or the others are declared lost with `baton control recover --lost`"

// ControlPlane sends requests to whichever control member is the controller. Once a call has got no answer, it
// asks the members to pass its requests on, until the controller itself answers again. So any one member is enough to reach.
type ControlPlane struct {
	rt      env.Runtime
	net     Network
	members []string
	next    atomic.Uint32 // counts the members tried in vain
	// hint is where a member has said that the controller is. It may be a member that has been added since.
	hint atomic.Pointer[string]
	// indirect is set while requests are to be passed on, and probing while the controller is being tried meanwhile.
	indirect, probing atomic.Bool
}

// NewControlPlane takes the members' addresses, of which there is at least one.
func NewControlPlane(rt env.Runtime, net Network, members []string) *ControlPlane {
	return &ControlPlane{rt: rt, net: net, members: members}
}

// Members returns the addresses that it was given.
func (c *ControlPlane) Members() []string { return c.members }

// Call asks the members in turn, giving each the attempt timeout, until the controller answers or patience runs out.
// The request may take effect more than once.
func (c *ControlPlane) Call(req *Request, attempt, patience time.Duration) (*Reply, error) {
	reply, _, err := c.Order(req, attempt, patience)
	return reply, err
}

// Order is Call, and also reports whether an attempt may have taken effect without saying so.
func (c *ControlPlane) Order(req *Request, attempt, patience time.Duration) (_ *Reply, doubt bool, _ error) {
	began := c.rt.Elapsed()
	for tried := 1; ; tried++ {
		turn, hint := c.next.Load(), c.hint.Load()
		address := c.members[int(turn)%len(c.members)]
		if hint != nil {
			address = *hint
		}
		reply, err := c.ask(address, req, attempt)
		if err == nil && reply.Status != NotLeader {
			return reply, doubt, nil
		}
		doubt = doubt || err == nil && reply.Problem == WriteInDoubt || err != nil && !errors.Is(err, syscall.ECONNREFUSED)
		// Only a listed member's hint is followed, so stale hints cannot keep a caller from the list.
		if hint != nil {
			c.hint.CompareAndSwap(hint, nil)
		} else {
			c.next.CompareAndSwap(turn, turn+1)
			if err == nil && reply.Controller != "" {
				c.hint.Store(&reply.Controller)
			}
		}
		if c.rt.Elapsed()-began >= patience {
			if err == nil {
				return nil, doubt, fmt.Errorf("no controller: %s: %s", address, cmp.Or(reply.Problem, reply.Status.String()))
			}
			return nil, doubt, fmt.Errorf("no controller: %s: %w", address, err)
		}
		if tried%len(c.members) == 0 {
			env.Sleep(c.rt, 50*time.Millisecond)
		}
	}
}

// ask makes one attempt at one member.
func (c *ControlPlane) ask(address string, req *Request, attempt time.Duration) (*Reply, error) {
	if c.indirect.Load() {
		req = new(*req)
		req.PassOnFor = attempt
	}
	reply, err := Call(c.rt, c.net, address, req, attempt)
	switch {
	case err != nil:
		c.indirect.Store(true)
	case reply.Status == NotLeader:
	case reply.Controller == "":
		c.indirect.Store(false)
	default:
		c.probe(reply.Controller, attempt)
	}
	return reply, err
}

// probe ends the passing on if the controller answers. No request waits for it.
func (c *ControlPlane) probe(controller string, timeout time.Duration) {
	if c.probing.Swap(true) {
		return
	}
	c.net.Send(controller, &Request{Latest: &Latest{}}, timeout, func(_ *Reply, err error) {
		if err == nil {
			c.indirect.Store(false)
		}
		c.probing.Store(false)
	})
}

// PassOn is a member's answer to a request that only the controller can serve. controller is empty if it is not known.
// A request is passed on once at most, so members that take each other for the controller make no loop.
func PassOn(rt env.Runtime, net Network, controller string, req *Request, problem string) *Reply {
	if req.PassOnFor == 0 || controller == "" || problem == WriteInDoubt {
		return &Reply{Status: NotLeader, Problem: problem, Controller: controller}
	}
	passed := *req
	passed.PassOnFor = 0
	reply, err := Call(rt, net, controller, &passed, req.PassOnFor)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return &Reply{Status: NotLeader, Problem: problem}
	case err != nil:
		return &Reply{Status: NotLeader, Problem: WriteInDoubt}
	}
	answer := *reply
	answer.Controller = controller
	return &answer
}
