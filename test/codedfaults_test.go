package test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
)

// These are trials of TestOneFaultAtABoundary, while blobs are coded as soon as they are a second old.
// A group of 3+3 has two thirds of the servers, so every victim is a holder too.
func TestOneFaultWhileCoding(t *testing.T) {
	t.Parallel()
	trials := []trial{
		{killed, newOwner, at}, {emptyDisk, oldOwner, at},
		{paused, oldOwner, at}, {cutOff, coordinator, at}, {deafened, newOwner, before}, {muted, oldOwner, after},
		{oldDisk, oldOwner, at}, {killed, controller, before},
	}
	if !fullMatrix {
		trials = trials[:2]
	}
	for _, tr := range trials {
		t.Run(fmt.Sprintf("%s_%s_%s", tr.fault, tr.role, tr.moment.name), func(t *testing.T) {
			share(t)
			whileCoding(t, "code-after=1s", func(start func(*testing.T, local.Options) *cluster) { tr.run(t, start) })
		})
	}
}

// whileCoding runs a test on a cluster with one more setting. Afterwards every piece must be sound, and some of the load's files coded.
func whileCoding(t *testing.T, codeAfter string, run func(start func(*testing.T, local.Options) *cluster)) {
	var c *cluster
	run(func(t *testing.T, o local.Options) *cluster {
		o.Settings = append(o.Settings, "code=auto", "code-above=16KiB", codeAfter)
		c = startCluster(t, o)
		return c
	})
	if found := c.audit("--read"); found.Checked == 0 || found.Unreachable+len(found.Lost) > 0 {
		t.Errorf("the audit found %+v", found)
	}
	if !c.hasACodedFile() {
		t.Error("no file was coded")
	}
}

func (c *cluster) hasACodedFile() bool {
	u := c.user("s1")
	buckets, err := u.sdk.ListBuckets(u.ctx, &s3.ListBucketsInput{})
	must(c.t, err)
	coded := func(b admin.BlobLocation) bool { return len(b.Copies) == 0 && hasEveryShard(b) }
	for _, bucket := range buckets.Buckets {
		page, err := u.sdk.ListObjectsV2(u.ctx, &s3.ListObjectsV2Input{Bucket: bucket.Name})
		must(c.t, err)
		for _, file := range page.Contents {
			if slices.ContainsFunc(c.locate(*bucket.Name, *file.Key).Blobs, coded) {
				return true
			}
		}
	}
	return false
}

func hasEveryShard(b admin.BlobLocation) bool {
	var k, m int
	_, err := fmt.Sscanf(b.Code, "%d+%d", &k, &m)
	numbers := map[int]bool{}
	for _, s := range b.Shards {
		numbers[s.Number] = true
	}
	return err == nil && len(numbers) == k+m
}
