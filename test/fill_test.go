package test

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/check/fill"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

func TestAFilledFleetServesAuditsAndMovesItsFiles(t *testing.T) {
	order := fill.Order{Workload: bench.OldFleet(100, time.Second), Files: 400, Originals: 20}
	order.Workload.Buckets = 4
	o := placeCluster(t, local.Options{Servers: 6, Settings: []string{"code-after=100ms", "grace=100ms"}})
	start := func() *cluster {
		running, err := local.Start(t.Context(), o)
		must(t, err)
		t.Cleanup(running.Stop)
		return connect(t, running)
	}
	c := start()
	recipe, err := fill.Prepare(t.Context(), storm.Target(c.Running, bench.Plain), c.operator, order, nil)
	must(t, err)
	saved := filepath.Join(t.TempDir(), "recipe")
	must(t, recipe.Save(saved))
	c.Stop()
	for _, p := range c.Servers {
		recipe, err := fill.Load(saved)
		must(t, err)
		server := fill.Server{Name: p.Name, Dir: p.Dir, SecretFile: c.SecretFile}
		count, err := recipe.Fill(server, 2, slog.Default())
		must(t, err)
		if _, err := recipe.Fill(server, 2, slog.Default()); err == nil && count > 0 {
			t.Errorf("%s was filled twice", p.Name)
		}
	}

	c = start()
	order.Workload.Filled = &recipe.Filled
	b, err := bench.New(storm.Target(c.Running, bench.Plain), order.Workload)
	must(t, err)
	defer b.Close()
	c.awaitComplete()
	c.move(api.Move{Routes: len(recipe.Buckets) + 1, Replace: 3, In: time.Second})
	c.awaitComplete()
	if found := c.audit("--read"); found.Checked != len(recipe.Buckets)*order.Files+order.Originals || found.Short > 0 || found.Err() != nil {
		t.Errorf("the audit found %+v", found)
	}
	for i := range recipe.Buckets {
		c.expectFilled(recipe, i)
	}
	must(t, b.Prepare(t.Context(), nil))
	load := b.Start(t.Context(), bench.Pace{Workers: 4})
	c.eventually(func() error {
		if b.Written() < 200*order.Workload.Size {
			return fmt.Errorf("the load has written only %d bytes", b.Written())
		}
		return nil
	})
	result := load.Stop()
	must(t, result.Err())
	if result.ByKind["cold get"].Count == 0 {
		t.Error("the load read no filled file")
	}
	_, err = b.Verify(t.Context(), history.PromisedRefusal, nil)
	must(t, err)

	for i := range recipe.Originals {
		recipe.Originals[i].Value++
	}
	order.Workload.Puts, order.Workload.ColdGets = 0, 1
	misled, err := bench.New(storm.Target(c.Running, bench.Plain), order.Workload)
	must(t, err)
	defer misled.Close()
	if result := misled.Run(t.Context(), bench.Pace{Workers: 1}, 200*time.Millisecond); result.Rate > 0 {
		t.Error("the load took other bytes for those of a filled file")
	}
}

// expectFilled holds a bucket's listing and usage against the recipe.
func (c *cluster) expectFilled(recipe *fill.Recipe, bucket int) {
	page, err := c.user("s1").sdk.ListObjectsV2(c.t.Context(), &s3.ListObjectsV2Input{Bucket: &recipe.Buckets[bucket]})
	must(c.t, err)
	if len(page.Contents) != recipe.Files {
		c.t.Fatalf("bucket %d lists %d files", bucket, len(page.Contents))
	}
	var bytes int64
	for i, file := range page.Contents {
		name, n := recipe.File(bucket, i)
		original := recipe.Originals[n]
		if *file.Key != name || *file.Size != original.Size || *file.ETag != `"`+original.ETag+`"` {
			c.t.Fatalf("%s is listed as %s, with %d bytes and the ETag %s", name, *file.Key, *file.Size, *file.ETag)
		}
		bytes += original.Size
	}
	c.eventually(func() error {
		usage, err := c.operator.Usage(recipe.Buckets[bucket])
		if err == nil && (usage[0].Files != int64(recipe.Files) || usage[0].Bytes != bytes) {
			err = fmt.Errorf("the usage is %+v, for %d bytes", usage, bytes)
		}
		return err
	})
}
