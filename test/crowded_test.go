//go:build faults

package test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
)

// With the default grace, the replaced files would fill what is left of the disks within a second.
func TestOverwritesOnCrowdedDisksAreNeverRefused(t *testing.T) {
	share(t)
	const bucket, writers, size, length = "crowded", 8, 300 << 10, 15 * time.Second
	c := startCluster(t, local.Options{Servers: 6, Adjust: onSmallDisk})
	must(t, c.user("s1").createBucket(bucket))
	var room int64
	c.eventually(func() error {
		status, err := c.operator.Status()
		if err != nil {
			return err
		}
		room = 0
		for _, s := range status.Servers {
			if len(s.Disks) == 0 {
				return fmt.Errorf("%s has not reported its disks", s.Name)
			}
			room += s.Disks[0].Room
		}
		return nil
	})
	filesEach := int(room * 7 / 10 / (3 * size * writers))

	var running sync.WaitGroup
	began, servers := time.Now(), c.serversBut()
	for w := range writers {
		u, body := c.user(servers[w%len(servers)]), content(w, size)
		running.Go(func() {
			i := 0
			for ; i < 2*filesEach || time.Since(began) < length; i++ {
				if err := u.put(bucket, fmt.Sprint(w, "-", i%filesEach), body); err != nil {
					t.Errorf("put %d of writer %d: %v", i, w, err)
					return
				}
			}
			c.logf("writer %d made %d puts to %d files", w, i, filesEach)
		})
	}
	running.Wait()
}
