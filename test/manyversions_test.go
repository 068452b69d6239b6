package test

import (
	"errors"
	"flag"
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
	must(t, errors.Join(race([]user{u, u, u}, func(i int, u user) error {
		err := errors.Join(u.createBucket(buckets[i]), u.enableVersioning(buckets[i]))
		for n := 0; n <= min(i, 1)**manyVersions && err == nil; n++ {
			err = u.put(buckets[i], "key", body)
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

	calls := *manyVersions / 100
	for range 3 {
		var puts, gets [3]time.Duration
		for n := range 3 * calls {
			began := time.Now()
			must(t, u.put(buckets[n%3], "key", body))
			saved := time.Now()
			must(t, u.expect(buckets[n%3], "key", body))
			puts[n%3] += saved.Sub(began) / time.Duration(calls)
			gets[n%3] += time.Since(saved) / time.Duration(calls)
		}
		t.Logf("mean waits in %v: PUT %v, GET %v", buckets, puts, gets)
	}
}
