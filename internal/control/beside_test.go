package control

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// These tests are of a redeploy beside other work and other faults.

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
