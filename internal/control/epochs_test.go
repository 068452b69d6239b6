package control

import (
	"testing"
	"time"

	"baton.example/baton/internal/control/groups"
	"baton.example/baton/internal/proto/config"
)

func TestAnEpochCompletesOnlyWhenEveryHolderHasFinished(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		quiesce()
		c.stall(true, 2)
		c.boot(1, true)
		quiesce()
		equal(c, "groups that wait for the last holder", c.incomplete(), c.memberships(1))
		c.failOver()
		c.failAppends(lostWrite)
		c.stall(false, 2)
		quiesce()
		equal(c, "incomplete groups", c.incomplete(), 0)
	})
}

func TestFinishingAnEarlierEpochCompletesNothing(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		quiesce()
		c.stall(true, 3)
		c.boot(1, true)
		quiesce()
		// s1 and s2 have finished that epoch, and will not finish the next.
		c.stall(true, 1, 2)
		c.boot(3, true)
		c.stall(false, 3)
		quiesce()
		equal(c, "groups that wait for the latest epoch", c.incomplete(), c.memberships(1))
	})
}

func TestALostDiskRenewsItsGroupsAlone(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		quiesce()
		before := c.config()
		c.editHolder(2, func(h *holder) {
			p := h.groups[5]
			p.Lost = before.Group(5).Epoch
			h.groups[5] = p
		})
		quiesce()
		renewed := c.groups(func(g *config.Group) bool { return g.Epoch != before.Group(g.ID).Epoch })
		if len(renewed) != 1 || renewed[0].ID != 5 || !renewed[0].IsComplete() {
			c.Errorf("renewed %+v", renewed)
		}
		equal(c, "changes, of which one renews and one completes", c.config().Version-before.Version, 2)
	})
}

func withEras(t *testing.T, renewEvery time.Duration, test func(*cluster)) {
	settings := config.DefaultSettings()
	settings.Grace, settings.RenewEvery = time.Minute, renewEvery
	withCluster(t, 3, Options{Settings: settings}, func(c *cluster) {
		c.create(1)
		c.work(true)
		test(c)
	})
}

func TestErasCloseAfterGraceAndOnlyWithAFix(t *testing.T) {
	withEras(t, 10*time.Second, func(c *cluster) {
		time.Sleep(time.Minute)
		era := c.config().Era()
		time.Sleep(time.Minute + groups.EraMargin - time.Second)
		equal(c, "an era is closed within grace of its end", c.config().OpenEra > era, false)
		time.Sleep(40 * time.Second)
		equal(c, "a window knows that it is closed", c.route().Last().OpenEra > era, true)
	})
	withEras(t, time.Hour, func(c *cluster) {
		quiesce()
		c.staysIdleFor(10 * time.Minute)
	})
}

// staysIdleFor allows no change of the config but the calendar's steps.
func (c *cluster) staysIdleFor(span time.Duration) {
	before := c.config()
	time.Sleep(span)
	steps := (c.config().Calendar.Counted - before.Calendar.Counted) / before.Settings.CalendarTick()
	equal(c, "the version of an idle cluster", c.config().Version, before.Version+config.Version(steps))
}
