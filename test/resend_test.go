package test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/internal/ops/local"
)

// losingFirstAnswer returns an SDK that retries, behind a proxy. That passes the first request to s1, waits for its
// success, runs meanwhile and breaks the connection. Later requests go to s2.
func (c *cluster) losingFirstAnswer(t *testing.T, meanwhile func()) *s3.Client {
	var requests atomic.Int32
	transport := &http.Transport{DisableKeepAlives: true}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		first, server := requests.Add(1) == 1, "s2"
		if first {
			server = "s1"
		}
		r = r.Clone(r.Context())
		r.RequestURI, r.URL.Scheme, r.URL.Host = "", "http", c.Process(server).Endpoint[len("http://"):]
		response, err := transport.RoundTrip(r)
		if err != nil {
			t.Error(err)
			return
		}
		defer func() { _ = response.Body.Close() }()
		if first {
			if response.StatusCode >= 300 {
				t.Errorf("the first attempt got %s", response.Status)
			}
			_, _ = io.Copy(io.Discard, response.Body)
			meanwhile()
			panic(http.ErrAbortHandler)
		}
		maps.Copy(w.Header(), response.Header)
		w.WriteHeader(response.StatusCode)
		_, _ = io.Copy(w, response.Body)
	}))
	t.Cleanup(proxy.Close)
	return s3.New(c.user("s1").sdk.Options(), func(o *s3.Options) {
		o.BaseEndpoint, o.Retryer = &proxy.URL, retry.AddWithMaxBackoffDelay(retry.NewStandard(), time.Millisecond)
	})
}

func TestAConditionalWriteThatLandedSucceedsWhenItIsSentAgain(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u, bucket, absent := c.user("s3"), new("locks"), new("*")
	must(t, u.createBucket(*bucket))
	small, large := content(1, 10), content(2, 3<<20)
	must(t, u.put(*bucket, "source", large))
	etagOf := func(key string) *string {
		out, err := u.sdk.HeadObject(u.ctx, &s3.HeadObjectInput{Bucket: bucket, Key: &key})
		must(t, err)
		return out.ETag
	}
	create := func(body []byte) func(*s3.Client, *string) error {
		return func(sdk *s3.Client, key *string) error {
			_, err := sdk.PutObject(u.ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(body), IfNoneMatch: absent})
			return err
		}
	}
	for name, test := range map[string]struct {
		before, after []byte
		write         func(*s3.Client, *string) error
	}{
		"create":       {nil, small, create(small)},
		"create large": {nil, large, create(large)},
		"replace": {small, large, func(sdk *s3.Client, key *string) error {
			_, err := sdk.PutObject(u.ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(large), IfMatch: etagOf(*key)})
			return err
		}},
		"delete": {small, nil, func(sdk *s3.Client, key *string) error {
			_, err := sdk.DeleteObject(u.ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key, IfMatch: etagOf(*key)})
			return err
		}},
		"delete in a batch": {small, nil, func(sdk *s3.Client, key *string) error {
			batch := &types.Delete{Objects: []types.ObjectIdentifier{{Key: key, ETag: etagOf(*key)}}}
			out, err := sdk.DeleteObjects(u.ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: batch})
			if err == nil && len(out.Errors) > 0 {
				return errors.New(*out.Errors[0].Code)
			}
			return err
		}},
		"copy": {nil, large, func(sdk *s3.Client, key *string) error {
			_, err := sdk.CopyObject(u.ctx, &s3.CopyObjectInput{Bucket: bucket, Key: key, CopySource: new("locks/source"), IfNoneMatch: absent})
			return err
		}},
		"complete": {nil, small, func(sdk *s3.Client, key *string) error {
			upload, err := u.sdk.CreateMultipartUpload(u.ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
			must(t, err)
			one := new(int32(1))
			part, err := u.sdk.UploadPart(u.ctx, &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: one, Body: bytes.NewReader(small)})
			must(t, err)
			parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: one, ETag: part.ETag}}}
			_, err = sdk.CompleteMultipartUpload(u.ctx, &s3.CompleteMultipartUploadInput{
				Bucket: bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: parts, IfNoneMatch: absent,
			})
			return err
		}},
	} {
		if test.before != nil {
			must(t, u.put(*bucket, name, test.before))
		}
		if err := test.write(c.losingFirstAnswer(t, func() {}), &name); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		must(t, u.expect(*bucket, name, test.after))
	}

	if err := create(small)(u.sdk, new("create")); errorCode(err) != "PreconditionFailed" {
		t.Errorf("another call with the same bytes: %v", err)
	}
	overtaken := c.losingFirstAnswer(t, func() {
		_, err := u.sdk.PutObject(u.ctx, &s3.PutObjectInput{Bucket: bucket, Key: new("overtaken"), Body: bytes.NewReader(large), IfMatch: new("*")})
		if err != nil {
			t.Error(err)
		}
	})
	must(t, create(small)(overtaken, new("overtaken")))
	must(t, u.expect(*bucket, "overtaken", large))
}

// Workers that were forked after their SDK had seeded its generator give their calls the same name.
func TestWorkersThatShareACallsNameGetOneLock(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	must(t, c.user("s1").createBucket("locks"))
	lock := func(server, key, attempt string) int {
		r := c.signed(server, http.MethodPut, "locks/"+key, bytes.NewReader([]byte("mine")))
		r.Header.Set("If-None-Match", "*")
		r.Header.Set("Amz-Sdk-Invocation-Id", "shared")
		r.Header.Set("Amz-Sdk-Request", attempt)
		r.Header.Set("User-Agent", "Botocore/1")
		response, err := http.DefaultClient.Do(r)
		if err != nil {
			t.Error(err)
			return 0
		}
		_ = response.Body.Close()
		return response.StatusCode
	}
	for round := range 20 {
		key := fmt.Sprint("lock-", round)
		var winners atomic.Int32
		var workers sync.WaitGroup
		for i := range 6 {
			workers.Go(func() {
				switch status := lock(fmt.Sprint("s", 1+i%3), key, []string{"attempt=1", "ttl=20270105T100000Z; attempt=1; max=3"}[i%2]); status {
				case http.StatusOK:
					winners.Add(1)
				case http.StatusPreconditionFailed:
				default:
					t.Errorf("%s: status %d", key, status)
				}
			})
		}
		workers.Wait()
		if winners.Load() != 1 {
			t.Fatalf("%d workers got %s", winners.Load(), key)
		}
		if status := lock("s1", key, "attempt=10; max=11"); status != http.StatusOK {
			t.Fatalf("the winner's retry got status %d", status)
		}
	}
}
