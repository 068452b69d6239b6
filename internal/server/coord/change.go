package coord

import (
	"fmt"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// changePause is about how long a change waits before it is put to the controller again.
const changePause = 200 * time.Millisecond

// ChangeBucket has the controller act on a bucket, and returns its answer. Every change is harmless to repeat, and a repeat gets
// the first one's answer. So one whose answer is lost is sent again, for long enough that a new controller can take over.
// A gate, if there is one, is asked before each sending.
func (c *Coordinator) ChangeBucket(b wire.BucketChange, gate func() error) (*wire.Reply, error) {
	if b.Action.HasToken() && b.Token == 0 {
		b.Token = config.Token(c.Runtime.Uint64())
	}
	reply, unsure, err := c.awaitAnswer(&wire.Request{Bucket: &b}, gate)
	switch {
	case err != nil && unsure && b.Action != wire.CloseBucket: // a closing changes nothing that a client sees
		return nil, fmt.Errorf("%w: %w", ErrIndeterminate, err)
	case err != nil:
		return nil, err
	}
	// The answer holds even if this server hears of the change late, as any other may. Only a closing is of no use without it.
	if _, ok := c.CatchUp(reply.Version, ControlPatience); !ok && b.Action == wire.CloseBucket {
		return nil, fmt.Errorf("%w: config %d has not arrived", ErrUnavailable, reply.Version)
	}
	return reply, nil
}

// awaitAnswer returns an error if no controller has decided. Then unsure says whether some attempt may have taken effect.
func (c *Coordinator) awaitAnswer(req *wire.Request, gate func() error) (reply *wire.Reply, unsure bool, err error) {
	began, attempt := c.Runtime.Elapsed(), controlAttempt
	for ; ; env.Sleep(c.Runtime, env.Jitter(c.Runtime, changePause)) {
		if gate != nil {
			if err := gate(); err != nil {
				return nil, unsure, err
			}
		}
		var doubt bool
		reply, doubt, err = c.Control.Order(req, attempt, ControlPatience)
		unsure = unsure || doubt
		patience := Patience
		switch {
		case err != nil:
			// The controller may be slow and not gone, and each attempt that times out adds to its queue.
			attempt, err = ControlPatience, fmt.Errorf("%w: %w", ErrUnavailable, err)
		case reply.Status == wire.NotReady && reply.Problem == wire.ControllerBusy:
			patience, err = 0, ErrBusy
		case reply.Status == wire.Conflict && reply.Problem == wire.CallPassed:
			return nil, unsure, ErrLate
		case reply.Status == wire.NotReady, reply.Status == wire.Failed:
			// A new controller may not have heard from the servers yet.
			patience, err = ControlPatience, controllerRefusal(reply)
		default:
			return reply, false, nil
		}
		if unsure {
			patience = Patience
		}
		if c.Runtime.Elapsed()-began >= patience {
			return nil, unsure, err
		}
	}
}

func controllerRefusal(reply *wire.Reply) error {
	return fmt.Errorf("%w: the controller: %v %s", ErrUnavailable, reply.Status, reply.Problem)
}
