package control

import (
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// erasing has a floor lifetime of a minute, whatever renew-every says.
func erasing() Options {
	return Options{Settings: config.Settings{RenewEvery: time.Hour, ReplaceAfter: time.Hour, EraseWithin: 8 * time.Minute}}
}

// expectFloorsToRise watches the route for a while.
func (c *cluster) expectFloorsToRise(span time.Duration) {
	c.Helper()
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Second) {
		if age := must(c.admin.Status())(c).FloorAge; age > time.Minute+2*core.FixAhead {
			c.Fatalf("the floor is %v old: %+v", age, c.route())
		}
	}
}

func TestFloorsRiseDuringALongLoan(t *testing.T) {
	withCluster(t, 6, erasing(), func(c *cluster) {
		c.create(1)
		c.work(true)
		lenders := c.route().Last().Owners
		c.move(api.Move{Routes: 1, Replace: 2, In: 5 * time.Second, For: 10 * time.Minute})
		c.expectFloorsToRise(30 * time.Second)
		equal(c, "still a loan while the floor is young", c.route().Last().Loan, true)
		c.expectFloorsToRise(9 * time.Minute)
		equal(c, "owners that are borrowers", replaced(lenders, c.route().Last().Owners), 2)
		c.expectFloorsToRise(2 * time.Minute)
		equal(c, "owners after the hand-back", c.route().Last().Owners, lenders)
	})
}

func TestFloorsRiseWhileAMoveIsOverdue(t *testing.T) {
	withCluster(t, 6, erasing(), func(c *cluster) {
		c.create(1)
		c.work(true)
		c.move(api.Move{Routes: 1, Replace: 3, In: 30 * time.Second})
		heirs := c.route().Planned[0].Owners
		c.kill(heirs[:2]...)
		c.expectFloorsToRise(5 * time.Minute)
		equal(c, "planned windows", len(c.route().Planned), 1)
	})
}

func TestErasingIsLateOnAReplacedServerUntilItIsDrained(t *testing.T) {
	o := erasing()
	o.Settings.ReplaceAfter, o.Settings.ReplaceRoutes = time.Minute, 256
	withCluster(t, 4, o, func(c *cluster) {
		c.create(1)
		c.work(true)
		gone := c.route().Last().Owners[0]
		name := c.config().Server(gone).Name
		c.kill(gone)
		time.Sleep(3 * time.Minute)
		equal(c, "its routes", c.naming(gone), 0)
		equal(c, "late before half of erase-within", must(c.admin.Status())(c).Erasing.Late(), false)
		time.Sleep(2 * time.Minute)
		equal(c, "late servers", strings.Join(must(c.admin.Status())(c).Erasing.Servers, " "), name)
		c.follow(must(c.admin.Drain(api.Drain{Server: name}))(c))
		equal(c, "late after a drain", must(c.admin.Status())(c).Erasing.Late(), false)
	})
}
