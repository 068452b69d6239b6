package control

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
)

func TestEveryMarginCountsTheRecords(t *testing.T) {
	withCodedGroups(t, 12, config.AutoCode, func(c *cluster) {
		owners := c.route().Last().Owners
		for down, want := range []int{2, 1, -1} {
			c.kill(owners[:down]...)
			s := c.storage()
			equal(c, "the margin", s.FailuresTolerated, want)
			equal(c, "that of coded files", *s.CodedFailuresTolerated, want)
			equal(c, "that of their blobs alone", *s.Blobs.Coded, 4-down)
		}
	})
}

func TestStoredBytesCountSmallFiles(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.create(1)
		c.measure(10*mib, 0)
		equal(c, "the files' bytes", c.storage().FileBytes, 10*mib)
		equal(c, "what they take", c.storage().StoredBytes, 30*mib)
	})
}

func TestABucketWhoseOwnersAreDownIsNotBusy(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		c.measure(0, 100)
		equal(c, "busy buckets", len(must(c.admin.Overview())(c).Busiest), 1)
		owners := c.route().Last().Owners
		c.kill(owners[:]...)
		equal(c, "busy buckets then", len(must(c.admin.Overview())(c).Busiest), 0)
	})
}

func TestANewControllerClaimsNoAgeThatItDoesNotKnow(t *testing.T) {
	opts := coding(config.AutoCode)
	opts.Settings.CodeAfter = time.Hour
	withCluster(t, 6, opts, func(c *cluster) {
		c.create(1)
		c.work(true)
		c.store(gib)
		c.failOver()
		time.Sleep(2 * reportEvery)
		for range 20 {
			s := must(c.admin.Status())(c)
			if s.Storage.Overdue > time.Minute || s.Storage.NarrowGroups > 0 && s.CodingHoldUp(time.Minute) == nil {
				c.Fatalf("the storage is %+v", s.Storage)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}
