package control

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/redeploy"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// These tests are of a redeploy beside other work and other faults.

// bounce is restart for a cluster with wide groups, in which the batch may have a slot of every group.
func (f *fleet) bounce(turn api.Turn) error {
	f.set(func() { f.restarts[turn.ID]++ })
	f.kill(turn.ID)
	f.startAgain(turn.ID)
	return nil
}

func TestNoBatchStopsThatOneMoreFaultWouldLeaveShortOfShards(t *testing.T) {
	withCodedGroups(t, 6, config.AutoCode, func(c *cluster) {
		c.follow(must(c.admin.Drain(api.Drain{Server: "s5"}))(c))
		c.follow(must(c.admin.Drain(api.Drain{Server: "s6"}))(c))
		c.kill(5, 6)
		f := newFleet(c)
		restart := func(turn api.Turn) error {
			for _, g := range c.groups(func(g *config.Group) bool { return c.coded[g.ID] > 0 }) {
				for _, fault := range g.Holders {
					if (g.SlotsOf(turn.ID) | g.SlotsOf(fault)).Count() > g.Code.M {
						c.Errorf("%s is stopped, and group %d would not survive a fault of s%d", turn.Name, g.ID, fault)
					}
				}
			}
			return f.bounce(turn)
		}
		f.fails(restart, "more servers to join")

		// The batch that waits must not hold up the moves that it waits for.
		c.boot(7, true)
		c.boot(8, true)
		time.Sleep(redeploy.DriverGone)
		_, err := f.redeploy(f.Context(), restart)
		equal(c, "the error once servers have joined", err, nil)
	})
}

// The server that joins never ends a move of the rebalance, so that lasts for ever.
func TestARedeployPassesAMoveThatItsBatchDoesNotNeed(t *testing.T) {
	withFleet(t, 12, 8, func(f *fleet) {
		f.store(100 * mib)
		f.editHolder(13, func(h *holder) { h.slow = true })
		f.boot(13, true)
		time.Sleep(5 * time.Second)
		must(f.admin.Rebalance(api.Rebalance{}))(f.cluster)
		quiesce()
		isMoving := func(id config.ServerID) bool {
			return id != 13 && len(f.groups(func(g *config.Group) bool { return g.HasHolder(13) && g.HasHolder(id) && f.stored[g.ID] > 0 })) > 0
		}
		f.fails(func(turn api.Turn) error {
			if isMoving(turn.ID) {
				f.Errorf("%s is stopped while s13 lacks the blobs that they share", turn.Name)
			}
			return f.restart(turn)
		}, "s13 lacks")
		left := slices.DeleteFunc(f.serverIDs(), func(id config.ServerID) bool { return f.restarts[id] > 0 })
		if len(left) > 6 || core.CountFunc(left, isMoving) != len(left) {
			f.Errorf("%v have not restarted", left)
		}
	})
}

func TestNoPlannedMoveBeginsInTheGroupsOfABatch(t *testing.T) {
	withFleet(t, 6, 8, func(f *fleet) {
		f.store(100 * mib)
		_, err := f.redeploy(f.Context(), func(turn api.Turn) (err error) {
			if turn.ID == 1 {
				_, err = f.admin.Drain(api.Drain{Server: "s2"})
				quiesce()
				if len(f.groups(func(g *config.Group) bool { return g.HasHolder(1) && g.HasHolder(2) && f.stored[g.ID] > 0 })) == 0 {
					f.Error("the drain has moved every group that s2 shares with the batch")
				}
			}
			return errors.Join(err, f.restart(turn))
		})
		equal(f.cluster, "the redeploy's error", err, nil)
		f.complete()
		equal(f.cluster, "groups of s2", f.memberships(2), 0)
	})
}

// Nobody ends a repair, since the dead server's successors fetch nothing.
func TestARedeployGoesOnBesideTheRepairOfADeadServer(t *testing.T) {
	withCodedGroups(t, 12, config.AutoCode, func(c *cluster) {
		f := newFleet(c)
		for id := config.ServerID(1); id <= 12; id++ {
			c.editHolder(id, func(h *holder) { h.slow = true })
		}
		c.kill(12)
		time.Sleep(2 * time.Minute)
		equal(c, "it is still needed", c.memberships(12) > 0, true)
		_, err := f.redeploy(f.Context(), func(turn api.Turn) error {
			for _, g := range c.groups(func(g *config.Group) bool { return c.stored[g.ID] > 0 }) {
				if !g.CanSpare([]config.ServerID{turn.ID, 12}, g.SlotsOf) {
					c.Errorf("%s is stopped, which group %d cannot spare", turn.Name, g.ID)
				}
			}
			return f.bounce(turn)
		})
		if len(f.restarts) == 0 || err != nil && !strings.Contains(err.Error(), "pieces of group") {
			c.Fatalf("%d servers have restarted, and the error is %v", len(f.restarts), err)
		}
	})
}

// It would otherwise keep its old program and secret, which hold up an upgrade and a rotation.
func TestARedeployRestartsADrainedServerThatRuns(t *testing.T) {
	withFleet(t, 6, 8, func(f *fleet) {
		f.follow(must(f.admin.Drain(api.Drain{Server: "s5"}))(f.cluster))
		f.follow(must(f.admin.Drain(api.Drain{Server: "s6"}))(f.cluster))
		f.kill(6)
		equal(f.cluster, "not restarted", strings.Join(f.finish().Left, " "), "s6")
		f.expectRestarts(map[config.ServerID]int{6: 0})
	})
}

func TestARedeployResumedElsewhereRepeatsNoCommandThatMayStillRun(t *testing.T) {
	withFleet(t, 4, 8, func(f *fleet) {
		run := func(ctx context.Context, machine string, restart func(api.Turn) error) error {
			_, err := f.operator.Redeploy(ctx, admin.Redeploy{Machine: machine, Restart: restart, Timeout: 5 * time.Minute})
			return err
		}
		ctx, interrupt := context.WithCancel(f.Context())
		late := make(chan struct{})
		err := run(ctx, "here", func(turn api.Turn) error {
			defer close(late)
			interrupt()
			time.Sleep(2 * time.Minute)
			return f.restart(turn)
		})
		equal(f.cluster, "the first redeploy's error", errors.Is(err, context.Canceled), true)
		equal(f.cluster, "the second one's", run(f.Context(), "there", f.restart), nil)
		<-late
		f.expectRestarts(nil)
	})
}
