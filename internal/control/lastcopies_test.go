package control

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

func TestGoingBackEmptiesOnlyOneHolderOfOldBytes(t *testing.T) {
	withUpgradedCluster(t, func(c *cluster) {
		f := newFleet(c)
		empty := func(t api.Turn) error {
			f.stop(t.ID)
			time.Sleep(2 * core.Silence)
			f.set(func() { delete(f.stopped, t.ID) })
			f.boot(t.ID, false)
			return nil
		}
		f.fails(empty, "to migrate its bytes in format 1")
		f.expectRestarts(map[config.ServerID]int{2: 0, 3: 0})
		c.migrate(1, 2, 3)
		f.finish()
		f.expectRestarts(nil)
	})
}

func TestAPlainRedeployDoesNotWaitForTheMigration(t *testing.T) {
	withUpgradedCluster(t, func(c *cluster) {
		f := newFleet(c)
		f.finish()
		f.expectRestarts(nil)
	})
}

func TestNothingPassesOverTheStraysOfASalvagedServer(t *testing.T) {
	withFleet(t, 6, 1, func(f *fleet) {
		lost := f.config().Route(1).Last().Owners
		f.kill(lost[0])
		f.kill(lost[1])
		time.Sleep(2 * core.Silence)
		must(f.admin.Salvage(api.Salvage{Servers: []string{name(lost[0]), name(lost[1])}, Confirm: true}))(f.cluster)
		f.complete()
		f.editHolder(lost[0], func(h *holder) { h.hoards = true })
		f.boot(lost[0], true)
		_, err := f.admin.Wait(f.Context(), api.Complete, time.Minute, nil)
		f.refused(err, "the only copies of files")
		f.fails(f.restart, name(lost[0])+" to hand over")
		f.expectRestarts(map[config.ServerID]int{lost[0]: 0, lost[1]: 0})
		f.editHolder(lost[0], func(h *holder) { h.hoards = false })
		f.complete()
		f.finish()
		f.expectRestarts(map[config.ServerID]int{lost[1]: 0})
	})
}

func TestAProgramThatSoonDiesReachesNoSecondBatch(t *testing.T) {
	withFleet(t, 6, 8, func(f *fleet) {
		const lifetime = 8 * time.Second
		_, err := f.operator.Redeploy(f.Context(), admin.Redeploy{Timeout: time.Minute, Trial: 10 * time.Second, Restart: func(t api.Turn) error {
			err := f.restart(t)
			time.AfterFunc(lifetime, func() { f.boot(t.ID, true) })
			return err
		}})
		if err == nil || !strings.Contains(err.Error(), "s1 has started again") {
			f.Error(err)
		}
		equal(f.cluster, "servers restarted", len(f.restarts), 1)
		time.Sleep(lifetime)
		f.finish()
		f.expectRestarts(nil)
	})
}

func TestAResumedRedeployRepeatsACommandThatMayHaveFailed(t *testing.T) {
	for succeeded, restarts := range map[bool]int{true: 1, false: 2} {
		withFleet(t, 4, 8, func(f *fleet) {
			ctx, interrupt := context.WithCancel(f.Context())
			defer interrupt()
			_, err := f.redeploy(ctx, func(t api.Turn) error {
				interrupt()
				return f.restart(t)
			})
			equal(f.cluster, "interrupted", errors.Is(err, context.Canceled), true)
			time.Sleep(3 * core.Silence)
			again := admin.Redeploy{Timeout: time.Minute, Restart: f.restart, Succeeded: func(api.Turn) bool { return succeeded }}
			must(f.operator.Redeploy(f.Context(), again))(f.cluster)
			f.expectRestarts(map[config.ServerID]int{1: restarts})
		})
	}
}
