package test

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

func (c *cluster) awaitUsage(bucket string, files, size int64) {
	c.t.Helper()
	c.eventually(func() error {
		if u := ask[[]api.Usage](c, "usage", bucket)[0]; u.Files != files || u.Bytes != size || u.Certainty != "counted" {
			return fmt.Errorf("the usage is %+v, not %d files and %d bytes", u, files, size)
		}
		return nil
	})
}

func TestQuota(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 4})
	ctx, bucket := t.Context(), aws.String("ink")
	a, b := c.user("s1"), c.user("s2")
	must(t, a.createBucket("ink"))
	ask[api.Quota](c, "quota", "ink", "--bytes", "100KB")
	if q := ask[api.Quota](c, "quota", "ink", "--files", "3"); q.MaxBytes != 100_000 || q.MaxFiles != 3 {
		t.Errorf("the quota is %+v", q)
	}
	const over = "QuotaExceeded"
	must(t, a.put("ink", "a", make([]byte, 60_000)))
	wantCode(t, "one byte too many", over, b.put("ink", "b", make([]byte, 40_001)))
	_, err := b.sdk.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: aws.String("b"), CopySource: aws.String("ink/a")})
	wantCode(t, "a copy", over, err)
	must(t, b.expect("ink", "b", nil))
	must(t, b.put("ink", "a", make([]byte, 70_000))) // only the difference counts

	upload, err := a.sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: aws.String("b")})
	must(t, err)
	part := func(size int) (*s3.UploadPartOutput, error) {
		return b.sdk.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: bytes.NewReader(make([]byte, size)),
		})
	}
	_, err = part(30_001)
	wantCode(t, "a part", over, err)
	sent, err := part(30_000)
	must(t, err)
	wantCode(t, "a file, with the room taken by a part", over, a.put("ink", "c", []byte{0}))
	wantCode(t, "an empty file, with no byte left", over, a.put("ink", "c", nil))
	must(t, a.put("ink", "a", make([]byte, 69_999)))
	must(t, a.put("ink", "c", nil))
	wantCode(t, "a fourth file", over, b.put("ink", "d", nil))
	_, err = a.sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: aws.String("d")})
	wantCode(t, "an upload of a fourth file", over, err)
	must(t, a.put("ink", "a", make([]byte, 70_000)))
	_, err = a.sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: sent.ETag}}},
	})
	must(t, err)
	c.awaitUsage("ink", 3, 100_000)

	// This upload never sends its body, so it ends only if the server refuses it.
	large := c.signed("s3", http.MethodPut, "ink/a", strings.NewReader("unread"))
	large.ContentLength = 1 << 30
	large.Header.Set("Expect", "100-continue")
	if status, text := send(large); !strings.Contains(text, over) {
		t.Errorf("a large file: %d %s", status, text)
	}

	// Far over its quota, a bucket can still shrink.
	ask[api.Quota](c, "quota", "ink", "--bytes", "1", "--files", "1")
	must(t, a.put("ink", "a", make([]byte, 10)))
	must(t, b.delete("ink", "b"))
	c.awaitUsage("ink", 2, 10)
	if _, text := send(c.signed("s4", http.MethodGet, "ink?baton-usage", nil)); !strings.Contains(text, `"max_files":1,"bytes":10,"files":2`) {
		t.Errorf("over S3 the usage is %s", text)
	}

	// Each of these has room when it begins, and those on s1 end together.
	ask[api.Quota](c, "quota", "ink", "--bytes", "5MiB", "--files", "none")
	last := c.stalledPut("s2", "ink/last", 2<<20)
	var together []func() string
	for i := range 8 {
		together = append(together, c.stalledPut("s1", fmt.Sprint("ink/", i), 2<<20))
	}
	var group sync.WaitGroup
	for _, finish := range together {
		group.Go(func() { finish() })
	}
	group.Wait()
	if !strings.Contains(last(), over) {
		t.Error("a slow upload was stored although the room had gone")
	}
	c.awaitUsage("ink", 4, 10+4<<20)
}

// A split bucket is counted through servers that each hold a different part of it.
func TestQuotaOfASplitBucketUnderLoad(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 6})
	must(t, c.user("s1").createBucket("ink"))
	for range 2 {
		_, err := c.operator.Split(api.Split{Bucket: "ink"})
		must(t, err)
		c.awaitComplete()
	}
	const quota, size, writers = 2_000_000, 1000, 12
	ask[api.Quota](c, "quota", "ink", "--bytes", fmt.Sprint(quota))
	var stored atomic.Int64
	var group sync.WaitGroup
	for w := range writers {
		u := c.user(c.Servers[w%len(c.Servers)].Name)
		group.Go(func() {
			for i := range 2 * quota / size {
				if err := u.put("ink", fmt.Sprint(w, "-", i), make([]byte, size)); err != nil {
					wantCode(t, "the write that ends a writer", "QuotaExceeded", err)
					return
				}
				stored.Add(1)
			}
		})
	}
	group.Wait()
	total := stored.Load() * size
	c.awaitUsage("ink", stored.Load(), total)
	t.Logf("%d bytes were stored under a quota of %d", total, quota)
	if total < quota || total > quota*101/100 {
		t.Errorf("%d bytes were stored under a quota of %d", total, quota)
	}
}
