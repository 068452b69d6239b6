package control

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// shows checks the boundaries, each as its scheduled, pre-copying, settling, settled and complete windows.
func (c *cluster) shows(want ...string) {
	c.Helper()
	o, err := c.admin.Overview()
	if err != nil {
		c.Fatal(err)
	}
	var got []string
	for _, b := range o.Boundaries {
		got = append(got, strings.TrimSpace(fmt.Sprintln(b.Plan, b.Cause, b.Scheduled, b.Copying, b.Settling, b.Settled, b.Complete)))
	}
	equal(c, "the boundaries", strings.Join(got, "; "), strings.Join(want, "; "))
}

func TestTheTimelineFollowsAMoveAndItsHandBack(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(10)
		c.shows()
		moved := c.move(api.Move{Routes: 4, In: 10 * time.Second})
		c.shows("p1 move 0 4 0 0 0")
		time.Sleep(9 * time.Second)
		c.shows("p1 move 0 4 0 0 0")
		time.Sleep(2 * time.Second)
		c.shows("p1 move 0 0 4 0 0")
		c.complete()
		c.shows("p1 move 0 0 0 0 4")
		c.cancel(moved)
		c.shows("p1 move 0 0 0 0 4", "p1 hand-back 4 0 0 0 0")
		c.complete()
		c.shows("p1 move 0 0 0 0 4", "p1 hand-back 0 0 0 0 4")
	})
}

func TestTheTimelineNamesLoansDrainsAndRestarts(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		c.work(true)
		c.move(api.Move{Routes: 1, In: 5 * time.Second, For: time.Minute})
		c.shows("p1 loan 1 0 0 0 0", "p1 hand-back 1 0 0 0 0")
		time.Sleep(10 * time.Second)
		c.shows("p1 loan 0 0 0 1 0", "p1 hand-back 1 0 0 0 0")
		c.complete()
		c.work(false)
		owner := c.route().Last().Owners[0]
		c.boot(owner, true)
		if _, err := c.admin.Drain(api.Drain{Server: name(owner), Order: api.Order{In: time.Minute}}); err != nil {
			c.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		c.shows("p1 loan 0 0 0 0 1", "p1 hand-back 0 0 0 0 1", "restart 0 0 1 0 0", "p2 drain 0 1 0 0 0")
	})
}

func TestOnlyOrdersThatChangeTheConfigAreRecorded(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		c.admin = c.admin.As("ana@desk")
		c.move(api.Move{Bucket: "b0", DryRun: true})
		if _, err := c.admin.Move(api.Move{Bucket: "absent"}); err == nil {
			c.Fatal("a missing bucket was moved")
		}
		c.failAppends(lostWrite, lostReply)
		moved := c.move(api.Move{Bucket: "b0", Replace: 2, In: time.Hour})
		c.failOver()
		c.admin = c.admin.As("bo@desk")
		c.cancel(moved)
		c.cancel(moved)

		changes, err := c.admin.Changes(10)
		var got []string
		for _, change := range changes {
			got = append(got, change.By+": "+change.Order+": "+change.Plan)
		}
		equal(c, "the error", err, nil)
		equal(c, "the record", strings.Join(got, "; "), "ana@desk: move --bucket b0 --replace 2 --in 1h0m0s: p1; bo@desk: cancel p1: p1")
		restored, err := config.Decode(c.config().Encode())
		equal(c, "the error", err, nil)
		equal(c, "the version in a snapshot", restored.Changes[1].Version, c.config().Version)
	})
}
