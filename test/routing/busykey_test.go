package routing

import (
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/client/shared/extension"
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
