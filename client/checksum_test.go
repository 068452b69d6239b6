package client

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client/shared/extension"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// The SDK does not retry here, so the second attempt is the client's own.
func TestAnUploadOverTLSIsFailedOverWithItsChecksum(t *testing.T) {
	var puts atomic.Int32
	c, err := New(Options{Endpoints: []string{"https://s1.test", "https://s2.test"}, AccessKey: "a", SecretKey: "s", NoHedges: true,
		Transport: transportFunc(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPut {
				body, _ := io.ReadAll(r.Body)
				if sum := r.Header.Get("X-Amz-Checksum-Crc32"); string(body) != "123456789" || sum != "y/Q5Jg==" {
					t.Errorf("the body %q came with the checksum %q", body, sum)
				}
				if puts.Add(1) == 1 {
					return nil, errors.New("the connection broke")
				}
			}
			return &http.Response{StatusCode: http.StatusOK, Header: http.Header{extension.ReservationHeader: {"token"}}, Body: http.NoBody}, nil
		}),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	files := s3.New(s3.Options{Retryer: aws.NopRetryer{}, RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported}, c.Configure)
	_, err = files.PutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String("files"), Key: aws.String("k"), Body: strings.NewReader("123456789")})
	if err != nil || puts.Load() != 2 {
		t.Errorf("%v after %d attempts", err, puts.Load())
	}

	presigned, err := s3.NewPresignClient(files).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String("files"), Key: aws.String("k"), Body: strings.NewReader("sample")})
	if err != nil || strings.Contains(strings.ToLower(presigned.URL), "crc32") {
		t.Errorf("a presigned upload is %+v, %v", presigned, err)
	}
}
