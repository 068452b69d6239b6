package server

import (
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob/holder"
	"baton.example/baton/internal/server/handover"
	"baton.example/baton/internal/sys/env"
)

const (
	// comparePoll is how often a comparison that is under way is looked at.
	comparePoll = 100 * time.Millisecond
	// lagPoll is how often the routes are walked for one that lags.
	lagPoll = 2 * time.Second
)

// rollCalls answers the controller's roll calls, and keeps up to date the rest of what a report says about catching up.
// The comparing is a task of its own, so that no heartbeat waits for it.
type rollCalls struct {
	wake env.Signal

	mu       sync.Mutex
	standing wire.Standing
	// These are from the controller's last answer.
	version config.Version
	down    []config.ServerID
}

// hear takes the controller's answer to a report.
func (c *rollCalls) hear(reply *wire.Reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.version, c.down = reply.Version, reply.Report.Down
	if call := (wire.RollCall{Term: reply.Report.Term, Number: reply.Report.RollCall}); call != c.standing.Heard {
		c.standing.Heard = call
		c.wake.Notify()
	}
}

func (c *rollCalls) current() wire.Standing {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.standing
}

// comparison is the work for one roll call.
type comparison struct {
	call   wire.RollCall
	routes *handover.Comparison
	groups *holder.Comparison
}

// startRollCalls returns once the standing is fit for this boot's first report.
func (s *Server) startRollCalls(r *running, progressed env.Signal) *rollCalls {
	c, lent := &rollCalls{wake: s.tasks.NewSignal()}, r.handover.CompareLent()
	c.standing.Copying = lent.Left()
	s.tasks.Go(func() { s.answerRollCalls(r, c, lent, progressed) })
	s.tasks.Go(func() { s.followDirDrains(r, c) })
	return c
}

// answerRollCalls ends one comparison before it begins the next, so that frequent calls starve none.
func (s *Server) answerRollCalls(r *running, c *rollCalls, lent *handover.Comparison, progressed env.Signal) {
	var work *comparison
	for !s.tasks.Stopped() {
		c.mu.Lock()
		was, version, down := c.standing, c.version, c.down
		c.mu.Unlock()
		compared := was.Compared
		// An older config may lack routes and groups that the controller counts on this server for.
		if work == nil && was.Heard.Number != 0 && was.Heard != compared && s.follower.feed.Current().Version >= version {
			work = &comparison{was.Heard, r.handover.CompareOwned(), r.holder.CompareAll()}
		}
		if work != nil && len(work.routes.Left()) == 0 && work.groups.IsOver(down) {
			compared, work = work.call, nil
		}
		copying, lags := append(lent.Left(), r.handover.FarBehind()...), r.handover.Lags()
		c.mu.Lock()
		c.standing.Compared, c.standing.Copying, c.standing.Lags = compared, copying, lags
		c.mu.Unlock()
		if compared != was.Compared || len(copying) == 0 && len(was.Copying) > 0 {
			progressed.Notify()
		}
		if len(copying) > 0 || lags || was.Heard.Number != 0 && was.Heard != compared {
			s.tasks.Sleep(comparePoll)
		} else {
			c.wake.Wait(env.UntilTick(s.Runtime, lagPoll))
		}
	}
}
