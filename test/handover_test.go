package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// The main job: 9 servers with 2 s of skew, 5,000 buckets, 22% writes, and uploads that trickle for 10 s. Every route
// replaces all three owners at one instant; a server is killed at that instant and restarted later; a second move is
// ordered before the first is complete.
func TestStorm(t *testing.T) { runStorm(t, 0.25) }

// runStorm runs the main job at a share of the capacity that it measures first.
func runStorm(t *testing.T, load float64) {
	c := startCluster(t, local.Options{Servers: 9, Skew: 2 * time.Second})
	o := storm.Default()
	o.Client, o.Share, o.Say = bench.Both, load, func(line string) { t.Log(line) }
	o.Workload.Size, o.Workload.Tail = 12<<10, 1.2 // a fifth of the files are too large to be kept in their records
	figures, err := storm.Run(t.Context(), c.Running, o)
	if figures != nil {
		t.Log(figures)
	}
	must(t, err)
	if figures.Moved != 5000 || figures.IncompleteAtSecondMove == 0 || figures.Load.ByKind["trickled"].Count == 0 || figures.History.Versioned == 0 {
		t.Fatalf("the storm was not as stated: %+v", figures)
	}
	if refusal := figures.History.LongestRefusal; refusal.Length > singleFaultLimit {
		t.Fatalf("%+v", refusal)
	}
}

// These files are all inside their records. The old owners still hold other files' blobs, until they are drained.
func TestOldOwnersCanBeDestroyedOnceTheWindowIsComplete(t *testing.T) {
	destroyOldOwners(t, []int{0, 1, 4096, 16 << 10}, func(c *cluster, bucket string, _ []string) {
		c.move(api.Move{Bucket: bucket, Replace: 3, In: 2 * time.Second})
		c.awaitComplete()
	})
}

func TestDrainedServersCanBeDestroyed(t *testing.T) {
	destroyOldOwners(t, []int{0, 1, 4096, 16<<10 + 1, 300_000, 2<<20 + 1}, func(c *cluster, _ string, old []string) {
		for _, name := range old {
			c.prints("drain "+name+" --in 1s", "may be destroyed")
		}
	})
}

// destroyOldOwners fills a bucket, has its owners relieved, and destroys all three at once.
func destroyOldOwners(t *testing.T, sizes []int, relieve func(c *cluster, bucket string, old []string)) {
	share(t)
	const bucket, lookBack = "archive", 500 * time.Millisecond
	c := startCluster(t, local.Options{Servers: 6, Skew: 2 * time.Second, Settings: []string{"look-back=" + lookBack.String()}})
	writer := c.user("s1")
	must(t, writer.createBucket(bucket))
	files := map[string][]byte{}
	for i := range 120 {
		key := fmt.Sprint("file-", i)
		files[key] = content(i, sizes[i%len(sizes)])
		must(t, writer.put(bucket, key, files[key]))
		if i%7 == 0 {
			files[key] = nil
			must(t, writer.delete(bucket, key))
		}
	}
	time.Sleep(10*lookBack + storm.Skew)

	old := c.owners(bucket)
	relieve(c, bucket, old)
	heirs := c.owners(bucket)
	if slices.ContainsFunc(heirs, func(s string) bool { return slices.Contains(old, s) }) {
		t.Fatalf("the bucket moved from %v to %v", old, heirs)
	}
	c.kill(old...)
	for _, name := range old {
		c.wipe(name)
	}
	for _, name := range heirs {
		reader := c.user(name)
		for key, want := range files {
			must(t, reader.expect(bucket, key, want))
		}
	}
	for key := range files {
		if files[key] == nil {
			continue // its tombstone may have been forgotten, since the floor has risen
		}
		at, err := c.operator.Locate(bucket, key)
		must(t, err)
		if len(at.Record) != 3 || at.Copies != 3 {
			t.Fatalf("want three copies: %+v", at)
		}
	}
}
