package control

import (
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

const groupGrace = time.Minute

// withClosedGroups runs a test on the groups of s1, which are empty. A drain that is far off has closed them.
func withClosedGroups(t *testing.T, test func(*cluster, *api.Moved)) {
	settings := config.DefaultSettings()
	settings.Grace = groupGrace
	withCluster(t, 6, Options{Settings: settings}, func(c *cluster) {
		c.create(1)
		c.work(true)
		quiesce()
		test(c, must(c.admin.Drain(api.Drain{Server: "s1", Order: api.Order{In: 10 * groupGrace}}))(c))
	})
}

func (c *cluster) setStored(id record.GroupID, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stored[id] = bytes
}

func TestClosedGroupsThatStayEmptyAreDeleted(t *testing.T) {
	withClosedGroups(t, func(c *cluster, drain *api.Moved) {
		held := c.groups(func(g *config.Group) bool { return g.HasHolder(1) })
		c.setStored(held[len(held)-1].ID, gib)
		time.Sleep(groupGrace / 2)
		equal(c, "its groups before grace", c.memberships(1), len(held))
		open := c.groupCounts().Open
		time.Sleep(groupGrace)
		equal(c, "its groups after grace", c.memberships(1), 1)
		equal(c, "open groups", c.groupCounts().Open, open)

		c.failOver()
		time.Sleep(9 * groupGrace)
		c.follow(drain)
		equal(c, "bytes that the drain copied, with the first three copies", c.takeCopied(), 4*gib)
		c.cancel(drain)
		c.complete()
	})
}

// sealWithALateBlob returns a group that got a blob from a stale writer just before its holders heard that it was sealed.
func (c *cluster) sealWithALateBlob() *config.Group {
	c.stall(true, c.serverIDs()...)
	time.Sleep(2 * groupGrace)
	sealed := c.groups(func(g *config.Group) bool { return g.Sealed })
	equal(c, "groups that wait for their sealed epoch", len(sealed), c.memberships(1))
	c.setStored(sealed[0].ID, mib)
	c.stall(false, c.serverIDs()...)
	quiesce()
	equal(c, "groups kept for a late blob", c.memberships(1), 1)
	return c.config().Group(sealed[0].ID)
}

func TestASealedGroupStaysUntilItsLateBlobIsDead(t *testing.T) {
	withClosedGroups(t, func(c *cluster, _ *api.Moved) {
		c.setStored(c.sealWithALateBlob().ID, 0)
		quiesce()
		equal(c, "groups once the blob is dead", c.memberships(1), 0)
	})
}

func TestAReportFromBeforeTheSealDeletesNoGroup(t *testing.T) {
	withClosedGroups(t, func(c *cluster, _ *api.Moved) {
		g := c.sealWithALateBlob()
		c.silence(true, g.Holders...)
		c.failOver()
		for range 20 {
			time.Sleep(reportEvery)
			for _, id := range g.Holders {
				late := &wire.Report{Term: 1, Clock: config.TimeOf(time.Now()), Groups: []wire.GroupProgress{{Group: g.ID, Finished: g.Epoch - 1}}}
				c.call(&wire.Request{From: wire.Sender{Server: id, Boot: c.config().Server(id).Boot}, Report: late})
			}
		}
		equal(c, "groups kept for a late blob", c.memberships(1), 1)
	})
}

// strand has s2 report a live piece that a group cannot take.
func (c *cluster) strand(id record.GroupID, code config.Code) {
	for range 2 * core.MaintainEvery / reportEvery {
		report := &wire.Report{Clock: config.TimeOf(time.Now()), Files: wire.FileReport{Stranded: []wire.GroupCode{{Group: id, Code: code}}}}
		c.call(&wire.Request{From: wire.Sender{Server: 2, Boot: c.config().Server(2).Boot}, Report: report})
		time.Sleep(reportEvery)
	}
	quiesce()
}

func TestADeletedGroupIsRevivedForALivePiece(t *testing.T) {
	withClosedGroups(t, func(c *cluster, drain *api.Moved) {
		held, code := c.groups(func(g *config.Group) bool { return g.HasHolder(1) }), config.NewCode(3, 3)
		time.Sleep(2 * groupGrace)
		c.cancel(drain)
		quiesce()
		copies, shards := held[0].ID, held[1].ID
		equal(c, "both are deleted", c.config().GroupDeleted(copies) && c.config().GroupDeleted(shards), true)
		c.strand(copies, config.Code{})
		c.strand(shards, code)
		time.Sleep(3 * groupGrace)
		equal(c, "either is deleted", c.config().GroupDeleted(copies) || c.config().GroupDeleted(shards), false)
		equal(c, "the code of the group with a shard", c.config().Group(shards).Code, code)
		c.strand(copies, code)
		equal(c, "the code of the other, once a shard has turned up", c.config().Group(copies).Code, code)
	})
}

func TestASealedGroupIsUnsealedForALivePiece(t *testing.T) {
	withClosedGroups(t, func(c *cluster, _ *api.Moved) {
		id := c.sealWithALateBlob().ID
		c.strand(id, config.Code{})
		equal(c, "it is sealed", c.config().Group(id).Sealed, false)
	})
}
