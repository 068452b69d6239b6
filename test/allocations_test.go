package test

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/ops/local"
)

// The bounds are for three servers together, and a quarter to a half above what a call takes. With -v the test prints that.
// One payload that misses the pool, on any server, takes a call of 300 KB far past its bound.
func TestTheAllocationsOfEachCall(t *testing.T) {
	share(t)
	const bucket, rounds, calls = "counted", 6, 100
	// Reports, pings and probes allocate up to so much in a millisecond. It is taken off, or slow calls would seem costly.
	byTheClock := allocations{15, 2_000}
	c := startCluster(t, local.Options{Servers: 3})
	u, small, large := c.user("s1"), content(1, 4<<10), content(2, 300_000)
	must(t, u.createBucket(bucket))
	createSmall := func(key string) error {
		_, err := u.sdk.PutObject(u.ctx, &s3.PutObjectInput{
			Bucket: aws.String(bucket), Key: &key, Body: bytes.NewReader(small), IfNoneMatch: aws.String("*"),
		})
		return err
	}
	for _, step := range []struct {
		name string
		most allocations
		call func(key string) error
	}{
		{"conditional PUT of 4 KiB", allocations{700, 120_000}, createSmall},
		{"PUT of 4 KiB", allocations{460, 90_000}, func(key string) error { return u.put(bucket, key, small) }},
		{"GET of 4 KiB", allocations{155, 33_000}, func(key string) error { return u.expect(bucket, key, small) }},
		{"DELETE", allocations{415, 51_000}, func(key string) error { return u.delete(bucket, key) }},
		{"PUT of 300 KB", allocations{1050, 140_000}, func(key string) error { return u.put(bucket, key, large) }},
		{"GET of 300 KB", allocations{205, 25_000}, func(key string) error { return u.expect(bucket, key, large) }},
	} {
		// Work in the background only adds, so the least of several rounds is the calls' own.
		least, quickest := allocations{math.MaxInt, math.MaxInt}, math.MaxInt
		for round := range rounds {
			earlier, before, began := c.allocations(), c.allocations(), time.Now()
			for i := range calls {
				must(t, step.call(fmt.Sprint(round, "/", i)))
			}
			after, took := c.allocations(), int(time.Since(began).Milliseconds())
			// Reading the metrics allocates too.
			least.objects = min(least.objects, after.objects-2*before.objects+earlier.objects)
			least.bytes = min(least.bytes, after.bytes-2*before.bytes+earlier.bytes)
			quickest = min(quickest, took)
		}
		least = allocations{(least.objects - quickest*byTheClock.objects) / calls, (least.bytes - quickest*byTheClock.bytes) / calls}
		t.Logf("a %s allocates %+v", step.name, least)
		if least.objects > step.most.objects || least.bytes > step.most.bytes {
			t.Errorf("that is more than %+v", step.most)
		}
	}
}

type allocations struct{ objects, bytes int }

// allocations returns what all the servers have allocated since they started.
func (c *cluster) allocations() (sum allocations) {
	for _, p := range c.Servers {
		_, page := fetch(p.Monitor + "/metrics")
		counter := func(name string) int {
			match := regexp.MustCompile(`(?m)^` + name + ` (\S+)`).FindStringSubmatch(page)
			if match == nil {
				c.t.Fatalf("%s shows no %s", p.Name, name)
			}
			value, err := strconv.ParseFloat(match[1], 64)
			must(c.t, err)
			return int(value)
		}
		sum.objects += counter("go_memstats_mallocs_total")
		sum.bytes += counter("go_memstats_alloc_bytes_total")
	}
	return sum
}
