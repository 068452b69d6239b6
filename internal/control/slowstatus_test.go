package control

import (
	"testing"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
)

// slowAnswers is the way to a controller that takes some time for each status.
type slowAnswers struct {
	*cluster
	takes time.Duration
}

func (n slowAnswers) Send(address string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	n.cluster.Send(address, req, timeout, func(reply *wire.Reply, err error) {
		if reply.Status == wire.OK && req.Admin != nil && req.Admin.Command == api.CommandStatus {
			time.Sleep(min(n.takes, timeout))
			if n.takes > timeout {
				reply, err = nil, wire.ErrTimeout
			}
		}
		done(reply, err)
	})
}

// A status walks every route, which can take seconds on a controller that is short of CPU. Fake time charges nothing for
// work, so the network adds those seconds.
func TestAStatusThatTakesTheControllerFourSecondsArrives(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		for _, takes := range []time.Duration{2 * time.Second, 4 * time.Second, 10 * time.Second} {
			client := admin.NewClient(c.rt, slowAnswers{c, takes}, []string{"0", "1"})
			_, err := client.Status()
			equal(c, "the error of a status", err, nil)
			_, err = client.Wait(t.Context(), api.Settled, time.Second, func(*api.Status) { takes = 0 })
			if takes != 0 {
				c.Errorf("a wait has seen no status: %v", err)
			}
		}
	})
}

// pausedFirst is the way to the members while the first answers nothing.
type pausedFirst struct{ *cluster }

func (n pausedFirst) Send(address string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	if address == "0" {
		time.AfterFunc(timeout, func() { done(nil, wire.ErrTimeout) })
		return
	}
	n.cluster.Send(address, req, timeout, done)
}

func TestAPausedControllerHoldsUpAStatusForOneAttempt(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.failOver()
		began := time.Now()
		_, err := admin.NewClient(c.rt, pausedFirst{c}, []string{"0", "1"}).Status()
		equal(c, "the error", err, nil)
		equal(c, "the wait", time.Since(began), 3*time.Second)
	})
}
