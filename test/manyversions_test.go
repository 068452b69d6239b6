package test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/internal/ops/local"
)

var manyVersions = flag.Int("many-versions", 300, "how many versions TestAKeyWithManyVersions gives a key")

// It also logs what the versions cost.
func TestAKeyWithManyVersions(t *testing.T) {
	share(t)
	u, body := startCluster(t, local.Options{Servers: 3}).user("s1"), content(1, 100)
	u.sdk = s3.New(u.sdk.Options(), func(o *s3.Options) { o.Retryer = retry.NewStandard() })
	buckets := []string{"one", "many", "removed"}
	const series = 3
	calls := *manyVersions / 100
	// Each call in the first bucket gets a key of its own, which has one version.
	key := func(bucket, call int) string {
		if bucket == 0 {
			return fmt.Sprint(call)
		}
		return "key"
	}
	saves := []int{series * calls, *manyVersions, *manyVersions + 1}
	must(t, errors.Join(race([]user{u, u, u}, func(i int, u user) error {
		err := errors.Join(u.createBucket(buckets[i]), u.enableVersioning(buckets[i]))
		for n := 0; n < saves[i] && err == nil; n++ {
			err = u.put(buckets[i], key(i, n), body)
		}
		return err
	})...))
	ids, err := u.versions("removed")
	must(t, err)
	began := time.Now()
	for page := range slices.Chunk(ids[1:], 1000) {
		var doomed types.Delete
		for _, id := range page {
			doomed.Objects = append(doomed.Objects, types.ObjectIdentifier{Key: new("key"), VersionId: &id})
		}
		_, err := u.sdk.DeleteObjects(u.ctx, &s3.DeleteObjectsInput{Bucket: new("removed"), Delete: &doomed})
		must(t, err)
	}
	t.Logf("removed %d versions in %v", len(ids)-1, time.Since(began))
	if left, err := u.versions("removed"); !slices.Equal(left, ids[:1]) {
		t.Fatalf("%d versions are left, with the error %v", len(left), err)
	}

	for s := range series {
		var puts, gets [3][]time.Duration
		for n := range 3 * calls {
			i := (n + n/3) % 3 // the buckets take turns to go first
			name, began := key(i, s*calls+n/3), time.Now()
			must(t, u.expect(buckets[i], name, body))
			read := time.Now()
			must(t, u.put(buckets[i], name, body))
			gets[i], puts[i] = append(gets[i], read.Sub(began)), append(puts[i], time.Since(read))
		}
		for i, bucket := range buckets {
			slices.Sort(puts[i])
			slices.Sort(gets[i])
			t.Logf("median waits in %s: PUT %v, GET %v", bucket, puts[i][calls/2], gets[i][calls/2])
		}
	}
}
