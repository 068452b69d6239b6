//go:build faults

package test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

var soakFor = flag.Duration("soak", 2*time.Minute, "how long TestSoak runs before its last redeploy")

const replaceAfter = 15 * time.Second

// An operator's day, under checked load with routes moving all the time: a redeploy to another build, a server added,
// one drained and destroyed, one lost for good, a long stretch in which nothing may grow, and a redeploy back.
func TestSoak(t *testing.T) {
	shareEarly(t)
	soak(t, startCluster, 1)
}

func TestSoakWhileCoding(t *testing.T) {
	shareEarly(t)
	whileCoding(t, "code-after=5s", func(start func(*testing.T, local.Options) *cluster) { soak(t, start, 1) })
}

// soak adds that many servers before it takes two away.
func soak(t *testing.T, start func(*testing.T, local.Options) *cluster, additions int) {
	next := variant(t, "-ldflags", "-X main.version=next")
	c := start(t, local.Options{Servers: 12, Skew: storm.Skew,
		Settings: []string{"renew-every=10s", "grace=10s", "replace-after=" + replaceAfter.String()}})
	first := c.status().Servers[0].Build
	w := bench.DefaultWorkload()
	w.Buckets, w.Keys, w.Preload, w.Zipf, w.Size, w.Tail = 100, 20, 20, 0.6, 100_000, 1
	w.NewKeys = 0.001 // so the live data stays all but level
	l := c.startWorkload(w)
	began := time.Now()
	at := func(share float64) { time.Sleep(time.Until(began.Add(time.Duration(share * float64(*soakFor))))) }
	stopMoving := c.keepMoving(l.bench.Buckets())
	defer stopMoving()

	c.redeploy(next, "next")
	at(0.1)
	var added string
	for range additions {
		var err error
		added, err = c.AddServer(t.Context())
		must(t, err)
		c.awaitHealth(added, api.Up)
	}
	c.follow(c.operator.Rebalance(api.Rebalance{Order: api.Order{In: 2 * time.Second}}))
	at(0.2)
	const drained, lost = "s2", "s7"
	c.follow(c.operator.Drain(api.Drain{Order: api.Order{In: 2 * time.Second}, Server: drained}))
	c.kill(drained)
	c.wipe(drained)
	at(0.3)
	c.loseForGood(lost)
	at(0.4)
	c.expectLevel(max(*soakFor-time.Since(began), 40*time.Second),
		map[string][]string{"servers": c.serversBut(drained, lost), "control members": c.controls()})
	c.redeploy(binary, first)

	stopMoving()
	c.awaitComplete()
	l.serverFails = true
	l.verifyUnharmed()
	c.expectThreeCopies(l.bench.Buckets())
	if i := slices.IndexFunc(c.status().Servers, func(s api.Server) bool { return s.Name == added && s.Routes > 0 }); i < 0 {
		t.Errorf("the added server %s owns nothing", added)
	}
}

func (c *cluster) follow(plan *api.Moved, err error) {
	c.t.Helper()
	must(c.t, err)
	_, err = c.operator.Follow(c.t.Context(), plan.Plan, patience, nil)
	must(c.t, err)
	c.logf("the %s of %d routes and %d MB is complete after %v", plan.Kind, plan.Routes, plan.Bytes/1e6, time.Since(plan.Start).Round(time.Millisecond))
}

func (c *cluster) redeploy(program, build string) {
	c.t.Helper()
	var mu sync.Mutex
	done, err := c.operator.Redeploy(c.t.Context(), admin.Redeploy{Timeout: patience, Batch: 2, Restart: func(turn api.Turn) error {
		mu.Lock()
		defer mu.Unlock()
		c.Process(turn.Name).Command[0] = program
		endpoint := c.Process(turn.Name).Endpoint
		c.redeploying.Store(endpoint, struct{}{})
		if err := errors.Join(c.Kill(turn.Name), c.Restart(turn.Name)); err != nil {
			return err
		}
		go func() {
			_ = c.AwaitReady(c.t.Context(), turn.Name) // the redeploy fails if it does not come back
			c.redeploying.Delete(endpoint)
		}()
		return nil
	}})
	must(c.t, err)
	c.logf("redeployed %d servers to build %q in %.0f s", len(done.Restarted), build, done.Seconds)
	for _, s := range c.status().Servers {
		if s.Health == api.Up && s.Build != build {
			c.t.Errorf("%s runs build %q", s.Name, s.Build)
		}
	}
}

func (c *cluster) loseForGood(name string) {
	c.t.Helper()
	held := c.diskUse(name)
	c.kill(name)
	died := time.Now()
	c.wipe(name)
	c.awaitHealth(name, api.Down)
	if c.status().Routes.Short == 0 {
		c.t.Errorf("%s is gone, and no route is said to be short of a copy", name)
	}
	c.eventually(func() error {
		if s := c.status(); s.Routes.Short+s.Groups.Short > 0 {
			return fmt.Errorf("%d routes and %d groups are short of a copy", s.Routes.Short, s.Groups.Short)
		}
		return nil
	})
	c.logf("three copies again %v after %s was lost with %d MB on its disk; replace-after is %v",
		time.Since(died).Round(time.Millisecond), name, held/1e6, replaceAfter)
}

func (c *cluster) expectThreeCopies(buckets []string) {
	c.t.Helper()
	u, files := c.user("s1"), 0
	for _, bucket := range buckets {
		for pages := s3.NewListObjectsV2Paginator(u.sdk, &s3.ListObjectsV2Input{Bucket: &bucket}); pages.HasMorePages(); {
			page, err := pages.NextPage(u.ctx)
			must(c.t, err)
			for _, file := range page.Contents {
				files++
				at, err := c.operator.Locate(bucket, *file.Key)
				must(c.t, err)
				short := func(b admin.BlobLocation) bool { return len(b.Copies) < 3 && !hasEveryShard(b) }
				if len(at.Record) < 3 || len(at.Blobs) == 0 || slices.ContainsFunc(at.Blobs, short) {
					c.t.Fatalf("neither three copies nor every shard: %+v", at)
				}
			}
		}
	}
	c.logf("%d files have three copies, or every shard", files)
	if files < len(buckets) {
		c.t.Error("too few files were listed")
	}
}
