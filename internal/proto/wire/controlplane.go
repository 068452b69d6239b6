package wire

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"baton.example/baton/internal/sys/env"
)

//msgp:ignore ControlPlane

// ControlPlane sends requests to whichever control member is the controller.
type ControlPlane struct {
	rt      env.Runtime
	net     Network
	members []string
	next    atomic.Uint32 // counts the members tried in vain
	// hint is where a member has said that the controller is. It may be a member that has been added since.
	hint atomic.Pointer[string]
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
		reply, err := Call(c.rt, c.net, address, req, attempt)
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
				return nil, doubt, fmt.Errorf("no controller: %s: %v %s", address, reply.Status, reply.Problem)
			}
			return nil, doubt, fmt.Errorf("no controller: %s: %w", address, err)
		}
		if tried%len(c.members) == 0 {
			env.Sleep(c.rt, 50*time.Millisecond)
		}
	}
}
