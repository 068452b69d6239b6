package test

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/iotest"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/record"
)

func TestLargeUploadsAndCopies(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	for bucket, test := range map[string]func(*testing.T, *cluster, string){
		"sizes": testDigestsAtEverySize, "spoiled": testSpoiledUploads, "copies": testDigestsOfCopies,
	} {
		must(t, c.user("s1").createBucket(bucket))
		t.Run(bucket, func(t *testing.T) { test(t, c, bucket) })
	}
}

func etagOf(body []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(body)) }

// Chunks are digested and staged out of step with their reading, so the sizes pass the number that an upload holds.
func testDigestsAtEverySize(t *testing.T, c *cluster, bucket string) {
	u := c.user("s2")
	for chunks := 1; chunks <= 6; chunks++ {
		for size := chunks*record.MaxBlobSize - 1; size <= chunks*record.MaxBlobSize+1; size++ {
			body, key := content(size, size), fmt.Sprint(size)
			out, err := u.sdk.PutObject(u.ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(body)})
			must(t, errors.Join(err, u.expect(bucket, key, body)))
			if *out.ETag != etagOf(body) {
				t.Errorf("%d bytes got the ETag %s, want %s", size, *out.ETag, etagOf(body))
			}
		}
	}
}

func testSpoiledUploads(t *testing.T, c *cluster, bucket string) {
	u, old, body := c.user("s2"), content(1, 100), content(2, 9<<20)
	must(t, u.put(bucket, "film", old))
	sum := base64.StdEncoding.EncodeToString(digest(md5.New(), body))
	for _, at := range []int{0, len(body) / 2, len(body) - 1} {
		body[at] ^= 1
		_, err := u.sdk.PutObject(u.ctx, &s3.PutObjectInput{Bucket: &bucket, Key: aws.String("film"), Body: bytes.NewReader(body), ContentMD5: &sum})
		wantCode(t, fmt.Sprint("a wrong byte at ", at), "BadDigest", err)
		body[at] ^= 1

		cut := c.signed("s2", http.MethodPut, bucket+"/film", io.MultiReader(bytes.NewReader(body[:at]), iotest.ErrReader(io.ErrClosedPipe)))
		cut.ContentLength = int64(len(body))
		if response, err := (&http.Transport{}).RoundTrip(cut); err == nil {
			t.Errorf("a body cut off at %d got %s, %v", at, response.Status, response.Body.Close())
		}
	}
	must(t, u.expect(bucket, "film", old))
}

// A copy takes over the digests that describe its bytes, and computes the rest.
func testDigestsOfCopies(t *testing.T, c *cluster, bucket string) {
	u, body, text := c.user("s2"), content(3, minPart+77), base64.StdEncoding.EncodeToString
	_, err := u.sdk.PutObject(u.ctx, &s3.PutObjectInput{Bucket: &bucket, Key: aws.String("whole"), Body: bytes.NewReader(body), ChecksumAlgorithm: "SHA256"})
	must(t, err)
	up, err := u.createUpload(bucket, "parts", "SHA256", "COMPOSITE")
	must(t, err)
	must(t, errors.Join(u.sendPart(up, body[:minPart]), u.sendPart(up, body[minPart:]), u.complete(up)))
	sums := [2]string{"", text(digest(sha256.New(), body))}
	for _, source := range []string{"whole", "parts"} {
		for in, want := range map[*s3.CopyObjectInput][2]string{
			{}: sums, {MetadataDirective: "REPLACE"}: sums, {ChecksumAlgorithm: "SHA256"}: sums,
			{ChecksumAlgorithm: "SHA1"}: {text(digest(sha1.New(), body)), ""},
		} {
			in.Bucket, in.Key, in.CopySource = &bucket, aws.String("copy"), aws.String(bucket+"/"+source)
			_, err := u.sdk.CopyObject(u.ctx, in)
			must(t, errors.Join(err, u.expect(bucket, "copy", body)))
			head, err := u.sdk.HeadObject(u.ctx, &s3.HeadObjectInput{Bucket: &bucket, Key: in.Key, ChecksumMode: "ENABLED"})
			must(t, err)
			if got := [2]string{aws.ToString(head.ChecksumSHA1), aws.ToString(head.ChecksumSHA256)}; got != want || *head.ETag != etagOf(body) {
				t.Errorf("%s, %q %q: got %s %q, want %s %q", source, in.MetadataDirective, in.ChecksumAlgorithm, *head.ETag, got, etagOf(body), want)
			}
		}
		up, err := u.createUpload(bucket, "copy", "", "")
		must(t, err)
		for _, span := range [][2]int{{0, len(body)}, {0, len(body) - 1}, {1, len(body)}} {
			out, err := u.sdk.UploadPartCopy(u.ctx, &s3.UploadPartCopyInput{
				Bucket: &bucket, Key: &up.key, UploadId: &up.id, PartNumber: aws.Int32(1),
				CopySource: aws.String(bucket + "/" + source), CopySourceRange: aws.String(fmt.Sprintf("bytes=%d-%d", span[0], span[1]-1)),
			})
			must(t, err)
			if got, want := *out.CopyPartResult.ETag, etagOf(body[span[0]:span[1]]); got != want {
				t.Errorf("%s, bytes %v: got %s, want %s", source, span, got, want)
			}
		}
	}
}
