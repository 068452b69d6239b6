package test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/internal/ops/local"
)

// interlude is an empty body that does something when it is read.
type interlude func()

func (do interlude) Read([]byte) (int, error) {
	do()
	return 0, io.EOF
}

// Such a body is sent only once, and its server cannot tell by itself whether the client or the network has held it back.
func TestAStreamOfTheGoClientCountsAboveWhatCameWhileItWasSent(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3, TLS: true})
	u, _ := c.routedUser()
	const bucket = "designs"
	must(t, u.createBucket(bucket))
	content := bytes.Repeat([]byte("streamed"), 300_000)
	stream := func(rival func() error) io.Reader {
		return io.MultiReader(bytes.NewReader(content[:1000]), interlude(func() {
			if err := rival(); err != nil {
				t.Error(err)
			}
			time.Sleep(300 * time.Millisecond)
		}), bytes.NewReader(content[1000:]))
	}
	size := new(int64(len(content)))

	for key, options := range map[string][]func(*s3.Options){
		"in chunks": nil,
		"unsigned": {s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware), func(o *s3.Options) {
			o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		}},
	} {
		must(t, u.put(bucket, key, []byte("first")))
		body := stream(func() error { return u.swap(bucket, key, []byte("rival")) })
		_, err := u.sdk.PutObject(u.ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: body, ContentLength: size}, options...)
		must(t, err)
		must(t, u.expect(bucket, key, content))
	}

	created, err := u.sdk.CreateMultipartUpload(u.ctx, &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("parts")})
	must(t, err)
	send := func(body io.Reader, size *int64) (*s3.UploadPartOutput, error) {
		return u.sdk.UploadPart(u.ctx, &s3.UploadPartInput{Bucket: new(bucket), Key: created.Key, UploadId: created.UploadId, PartNumber: new(int32(1)), Body: body, ContentLength: size})
	}
	slow, err := send(stream(func() error {
		_, err := send(bytes.NewReader([]byte("quick")), nil)
		return err
	}), size)
	must(t, err)
	_, err = u.sdk.CompleteMultipartUpload(u.ctx, &s3.CompleteMultipartUploadInput{
		Bucket: new(bucket), Key: created.Key, UploadId: created.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: slow.ETag}}},
	})
	must(t, err)
	must(t, u.expect(bucket, "parts", content))
}
