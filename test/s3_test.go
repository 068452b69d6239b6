package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/sys/certs"
)

// user is the AWS SDK on one server, with no retries.
type user struct {
	sdk *s3.Client
	ctx context.Context
}

func (c *cluster) user(server string) user {
	trust, err := certs.Trust(c.CAFile)
	must(c.t, err)
	transport := &http.Transport{TLSClientConfig: trust}
	c.t.Cleanup(transport.CloseIdleConnections)
	return user{ctx: c.t.Context(), sdk: s3.New(s3.Options{
		BaseEndpoint: &c.Process(server).Endpoint, UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(c.AccessKey, c.SecretKey, ""),
		HTTPClient:  &http.Client{Transport: transport, Timeout: patience},
	})}
}

func (u user) createBucket(bucket string) error {
	_, err := u.sdk.CreateBucket(u.ctx, &s3.CreateBucketInput{Bucket: &bucket})
	return err
}

func (u user) deleteBucket(bucket string) error {
	_, err := u.sdk.DeleteBucket(u.ctx, &s3.DeleteBucketInput{Bucket: &bucket})
	return err
}

func (u user) put(bucket, key string, body []byte) error {
	_, err := u.sdk.PutObject(u.ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(body)})
	return err
}

func (u user) versionOfPut(bucket, key string) (string, error) {
	out, err := u.sdk.PutObject(u.ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key})
	if err != nil {
		return "", err
	}
	return middleware.GetRawResponse(out.ResultMetadata).(*smithyhttp.Response).Header.Get("X-Baton-Version"), nil
}

func (u user) delete(bucket, key string) error {
	_, err := u.sdk.DeleteObject(u.ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})
	return err
}

// expect reads a file and compares it with want, which is nil for "no such key".
func (u user) expect(bucket, key string, want []byte) error {
	out, err := u.sdk.GetObject(u.ctx, &s3.GetObjectInput{Bucket: &bucket, Key: &key})
	if want == nil && errorCode(err) == "NoSuchKey" {
		return nil
	}
	if err != nil {
		return fmt.Errorf("%s/%s: %w", bucket, key, err)
	}
	got, err := io.ReadAll(out.Body)
	if want == nil || !bytes.Equal(got, want) {
		err = errors.Join(err, fmt.Errorf("%s/%s holds %d bytes %.20q, want %d bytes %.20q", bucket, key, len(got), got, len(want), want))
	}
	return errors.Join(err, out.Body.Close())
}

// signed returns a request for tests that need more control over the wire than the SDK gives.
func (c *cluster) signed(server, method, path string, body io.Reader) *http.Request {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.Process(server).Endpoint+"/"+path, body)
	must(c.t, err)
	must(c.t, sigv4.NewKeyring(sigv4.Credentials{AccessKey: c.AccessKey, SecretKey: c.SecretKey}).Sign(request, time.Now()))
	return request
}

func errorCode(err error) string {
	if e, ok := errors.AsType[smithy.APIError](err); ok {
		return e.ErrorCode()
	}
	return ""
}

// content returns incompressible bytes that depend only on the arguments.
func content(seed, size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(body)
	return body
}
