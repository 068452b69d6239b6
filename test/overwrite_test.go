package test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Files are overwritten as fast as the cluster takes them. However many bytes that is, the disks hold only the live
// ones and those of the last few seconds.
func TestDiskUseGoesFlatUnderOverwrites(t *testing.T) {
	share(t)
	const (
		bucket, writers, filesEach, size = "busy", 4, 16, 300 << 10
		copies                           = 3
		length                           = 30 * time.Second
		// A replaced file stays for grace or 2 s, and the other owners wait 3 s more. The rest is for a busy machine.
		stays = 10 * time.Second
		// fixed is each server's index, logs and reserve for a full disk.
		fixed = 64 << 20
	)
	options := forgetful()
	options.Servers = 4
	c := startCluster(t, options)
	must(t, c.user("s1").createBucket(bucket))
	servers := []string{"s1", "s2", "s3", "s4"}

	var written atomic.Int64
	var stop atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	defer stop.Store(true)
	for w := range writers {
		u, body := c.user(servers[w]), content(w, size)
		running.Go(func() {
			for i := 0; !stop.Load(); i++ {
				if err := u.put(bucket, fmt.Sprint(w, "-", i%filesEach), body); err != nil {
					t.Error(err)
					return
				}
				written.Add(size)
			}
		})
	}

	var bySecond []int64
	for began := time.Now(); time.Since(began) < length; {
		time.Sleep(time.Second)
		var used int64
		for _, name := range servers {
			used += c.diskUse(name)
		}
		bySecond = append(bySecond, written.Load())
		// Space that has been freed is reused before it is given back, so the busiest stretch so far sets the bound.
		limit := int64(len(servers))*fixed + copies*(writers*filesEach*size+busiest(bySecond, int(stays/time.Second)))
		c.logf("%d MiB written, %d MiB on the disks", written.Load()>>20, used>>20)
		if used > limit {
			t.Fatalf("after %d MiB were written the disks hold %d MiB, and need at most %d", written.Load()>>20, used>>20, limit>>20)
		}
	}
}

// busiest returns the most by which a running total grew in so many steps.
func busiest(totals []int64, steps int) (most int64) {
	for i, total := range totals {
		if i >= steps {
			total -= totals[i-steps]
		}
		most = max(most, total)
	}
	return most
}
