package control

import (
	"errors"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// checkSpared fails the test unless the groups can bear one more fault without a server. The caller holds f.lock.
func (f *fleet) checkSpared(id config.ServerID) {
	excused := f.config().Excused()
	if !slices.Contains(excused, id) {
		f.Errorf("s%d is stopped, and writers may count on it", id)
	}
	if shared := f.groups(func(g *config.Group) bool { return core.CountFunc(excused, g.HasHolder) > 1 }); len(shared) > 0 {
		f.Errorf("two of %v hold %+v", excused, shared[0])
	}
	if len(f.groups(func(g *config.Group) bool { return !g.Closed && !slices.ContainsFunc(excused, g.HasHolder) })) == 0 {
		f.Errorf("every open group has one of %v", excused)
	}
}

func TestARedeployCopiesNoBlobHoweverLongAServerIsAway(t *testing.T) {
	for _, servers := range []int{4, 6} {
		withFleet(t, servers, 8, func(f *fleet) {
			f.store(100 * mib)
			before := f.config().LastGroup
			_, err := f.redeploy(f.Context(), func(t api.Turn) error {
				f.stop(t.ID)
				time.Sleep(20 * time.Second)
				f.set(func() { f.checkSpared(t.ID) })
				f.startAgain(t.ID)
				return nil
			})
			equal(f.cluster, "the redeploy's error", err, nil)
			quiesce()
			equal(f.cluster, "bytes copied", f.takeCopied(), 0)
			equal(f.cluster, "incomplete groups", f.incomplete(), 0)
			equal(f.cluster, "excused servers", len(f.config().Excused()), 0)
			equal(f.cluster, "open groups in two zones", len(f.groups(func(g *config.Group) bool { return !g.Closed && !spansZones(g) })), 0)
			if added := int(f.config().LastGroup - before); added > 2 {
				f.Errorf("%d groups were added", added)
			}
		})
	}
}

// With four servers, s2 is alone in its zone, and so holds every ordinary group.
func TestTheStandInGroupOutlastsOneMoreFault(t *testing.T) {
	withFleet(t, 4, 8, func(f *fleet) {
		f.store(100 * mib)
		_, err := f.redeploy(f.Context(), func(t api.Turn) error {
			f.stop(t.ID)
			if t.ID == 2 {
				f.kill(3)
				quiesce()
				f.set(func() { f.checkSpared(t.ID) })
				f.boot(3, true)
			}
			f.startAgain(t.ID)
			return nil
		})
		equal(f.cluster, "the redeploy's error", err, nil)
	})
}

func TestNoServerStopsUntilTheOtherHoldersHaveFinished(t *testing.T) {
	withFleet(t, 4, 8, func(f *fleet) {
		f.store(100 * mib)
		f.stall(true, 3)
		f.fails(f.restart, "s3 has yet to compare group")
		equal(f.cluster, "restarts", len(f.restarts), 0)
		f.stall(false, 3)
		f.finish()
		f.expectRestarts(nil)
	})
}

func TestTheNextBatchWaitsForTheLastOnesPieces(t *testing.T) {
	withFleet(t, 6, 8, func(f *fleet) {
		f.store(100 * mib)
		f.fails(func(t api.Turn) error {
			f.stall(true, t.ID)
			return f.restart(t)
		}, "waiting for s1 to fetch the pieces that it missed")
		equal(f.cluster, "restarts", len(f.restarts), 1)
	})
}

func TestAnAbandonedRedeployExcusesNobody(t *testing.T) {
	withFleet(t, 4, 8, func(f *fleet) {
		f.fails(func(api.Turn) error { return errors.New("no such package") }, "no such package")
		equal(f.cluster, "excused servers", len(f.config().Excused()), 1)
		time.Sleep(max(core.AbandonedAfter, f.config().Settings.ReplaceAfter) + time.Second)
		equal(f.cluster, "excused servers", len(f.config().Excused()), 0)
		f.finish()
	})
}
