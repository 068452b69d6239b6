package routing

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/gateway"
)

func TestADatedUploadsTailIsNoPartOfItsFile(t *testing.T) {
	large := strings.Repeat("0123456789a", hugeUpload/8)
	chunks := fmt.Sprintf("%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n", len(large), large, crc32Of(large))
	for name, request := range map[string]func(c *cluster, url string) *http.Request{
		"a PUT": func(c *cluster, url string) *http.Request {
			return c.signed(http.MethodPut, url+"/k", strings.NewReader(large))
		},
		"chunks": func(c *cluster, url string) *http.Request {
			return c.signed(http.MethodPut, url+"/k", io.MultiReader(strings.NewReader(chunks)),
				"X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER", "X-Amz-Trailer: x-amz-checksum-crc32",
				"X-Amz-Decoded-Content-Length: "+strconv.Itoa(len(large)))
		},
		"a form": func(c *cluster, url string) *http.Request { return c.form(url, large) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startWithoutHedges(t)
			_, url := c.stock(gateway.MaxKept)
			r := request(c, url+"/"+bucket)
			c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
				if r.URL.Query().Has(extension.ReserveParam) {
					w.WriteHeader(http.StatusNotImplemented)
					return
				}
				if isWrite(r) && r.Header[extension.TailHeader] == nil {
					t.Error("the upload has no tail")
				}
				front.ServeHTTP(w, r)
			})
			if status, body := send(r); status != http.StatusOK && status != http.StatusSeeOther {
				t.Errorf("got %d %s", status, body)
			}
			c.holds("k", large)
		})
	}
}

// A gateway whose reservation is refused dates the write.
func TestAnUploadIsWholeThoughAGatewayAddsATailToItsOwn(t *testing.T) {
	large := strings.Repeat("0123456789a", hugeUpload/8)
	for _, confirmed := range []bool{true, false} {
		t.Run(fmt.Sprint("confirmed ", confirmed), func(t *testing.T) {
			c := startWithoutHedges(t)
			_, url := c.stock(gateway.MaxKept)
			options := c.options
			options.Endpoints = []string{url}
			behind, err := client.New(options)
			c.must(err)
			defer behind.Close()
			c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
				if !confirmed && r.Header[extension.SignedAsHeader] != nil {
					w.WriteHeader(http.StatusNotImplemented)
					return
				}
				if confirmed && isWrite(r) && r.Header[extension.TimeHeader] != nil {
					t.Error("the client's reservation was not confirmed")
				}
				front.ServeHTTP(w, r)
			})
			in := &s3.PutObjectInput{Bucket: new(bucket), Key: new("k"), Body: strings.NewReader(large)}
			_, err = s3.New(s3.Options{}, behind.Configure).PutObject(t.Context(), in)
			c.must(err)
			c.holds("k", large)
		})
	}
}
