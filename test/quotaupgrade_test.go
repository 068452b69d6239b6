//go:build faults

package test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// fillQuota writes new files through every server at once until each is refused, and returns how many were stored.
func (c *cluster) fillQuota(bucket string, size int) int64 {
	var stored atomic.Int64
	var group sync.WaitGroup
	for _, server := range c.serversBut() {
		u := c.user(server)
		group.Go(func() {
			for i := range 1000 {
				if err := u.put(bucket, fmt.Sprint(server, "-", i), make([]byte, size)); err != nil {
					wantCode(c.t, "the last write to "+bucket+" through "+server, "QuotaExceeded", err)
					return
				}
				stored.Add(1)
			}
		})
	}
	group.Wait()
	return stored.Load()
}

// The quota is too small for an allowance, so each write of either program has to hear of the other's.
func TestQuotasHoldWhileTwoReleasesServe(t *testing.T) {
	share(t)
	const files, size = 60, 1000
	old := buildRelease(t, release4)
	c := startCluster(t, local.Options{Servers: 6, Adjust: func(p *local.Process) { p.Command[0] = old }})
	for stage, servers := range [][]string{{"s1"}, {"s2", "s3"}, {"s4", "s5"}} {
		c.switchTo(binary, servers...)
		for i := range 4 {
			bucket := fmt.Sprint("team-", stage, "-", i)
			must(t, c.user("s1").createBucket(bucket))
			askWith[any](c, old, "quota", bucket, "--bytes", fmt.Sprint(files*size))
			if i == 0 {
				_, err := c.operator.Split(api.Split{Bucket: bucket})
				must(t, err)
				c.awaitComplete()
			}
			same(t, "the files in "+bucket, c.fillQuota(bucket, size), files)
			c.awaitUsage(bucket, files, files*size)
		}
	}
}
