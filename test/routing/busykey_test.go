package routing

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/gateway"
)

// The key's saves would end every reservation, and the first server dies under the call.
func TestACompleteOfABusyKeyIsDatedAndOutlastsItsServer(t *testing.T) {
	for _, door := range []string{"the Go client", "a gateway"} {
		t.Run(door, func(t *testing.T) {
			c := startWithoutHedges(t)
			sdk := c.sdk
			if door == "a gateway" {
				sdk, _ = c.stock(gateway.MaxKept)
			}
			var sent atomic.Int32
			c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
				switch query := r.URL.Query(); {
				case query.Has(extension.ReserveParam) && r.Header[extension.MayRepeatHeader] != nil:
					w.Header().Set(extension.RepeatableHeader, "name")
					w.Header().Set(extension.TimeHeader, strconv.FormatInt(c.now().UnixNano(), 10))
				case query.Has(extension.ReserveParam) || !query.Has("uploadId"):
					front.ServeHTTP(w, r)
				case r.Header[extension.TimeHeader] == nil || r.Header[extension.ReservationHeader] != nil:
					w.WriteHeader(extension.StatusExpired)
				case sent.Add(1) == 1:
					panic(http.ErrAbortHandler)
				default:
					_, _ = io.WriteString(w, "<CompleteMultipartUploadResult/>")
				}
			})
			_, err := sdk.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
				Bucket: new(bucket), Key: new("k"), UploadId: new("id"),
				MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: new("e")}}},
			}, func(o *s3.Options) { o.Retryer = aws.NopRetryer{} })
			c.must(err)
		})
	}
}

func TestAServerReservesAComplete(t *testing.T) {
	for _, door := range []string{"the Go client", "a gateway"} {
		t.Run(door, func(t *testing.T) {
			c := startWithoutHedges(t)
			sdk := c.sdk
			if door == "a gateway" {
				sdk, _ = c.stock(gateway.MaxKept)
			}
			var reserved atomic.Bool
			c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
				if query := r.URL.Query(); query.Has("uploadId") && !query.Has(extension.ReserveParam) {
					reserved.Store(r.Header[extension.ReservationHeader] != nil)
					_, _ = io.WriteString(w, "<CompleteMultipartUploadResult/>")
					return
				}
				front.ServeHTTP(w, r)
			})
			_, err := sdk.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
				Bucket: new(bucket), Key: new("film"), UploadId: new("id"),
				MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: new("e")}}},
			})
			c.must(err)
			if !reserved.Load() {
				t.Error("the Complete has come without a reservation, so it stays with one server")
			}
		})
	}
}

func TestASaveThatWaitsInLineIsNotHedged(t *testing.T) {
	for key, attempts := range map[string]int{s3test.BusyKey: 1, "quiet": 2} {
		t.Run(key, func(t *testing.T) {
			inFakeTime(t, func(c *cluster) {
				c.injectFirst(1, http.MethodPut, func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
					time.Sleep(3 * quietSpan)
					front.ServeHTTP(w, r)
				})
				c.must(c.put(key, strings.NewReader("x")))
				if puts := c.arrived(http.MethodPut); len(puts) != attempts {
					c.Errorf("the attempts at %q are %+v", key, puts)
				}
			})
		})
	}
}

// Every server would ask the same owners. The bucket's other keys must not be throttled for it.
func TestACrowdedKeyRefusesASaveOnceAndBeforeItsBody(t *testing.T) {
	for _, door := range []string{"the Go client", "a gateway"} {
		t.Run(door, func(t *testing.T) {
			c := startWithoutHedges(t)
			sdk := c.sdk
			if door == "a gateway" {
				sdk, _ = c.stock(gateway.MaxKept)
			}
			const saves = 20
			c.inject(nil) // this forgets the arrivals so far
			for range saves {
				_, err := sdk.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new(s3test.CrowdedKey), Body: strings.NewReader("x")},
					func(o *s3.Options) { o.Retryer = aws.NopRetryer{} })
				if err == nil || !strings.Contains(err.Error(), "SlowDown: Too many writes of this key") {
					t.Fatalf("a save ends with %v", err)
				}
			}
			if posts, puts := len(c.arrived(http.MethodPost)), len(c.arrived(http.MethodPut)); posts != saves || puts != 0 {
				t.Errorf("%d saves have made %d requests for a reservation, and %d attempts", saves, posts, puts)
			}
		})
	}
}
