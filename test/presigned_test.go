//go:build browser

package test

import (
	"crypto/md5"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/chromedp/chromedp"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// appPage is an app's page. Its function sends pattern(size), and returns what a script can learn of the answer.
const appPage = `<!doctype html><script>
async function call(method, url, headers, size) {
  const body = size ? new Blob(["abcdefghijklmnopqrstuvw".repeat(size / 23 + 1)]).slice(0, size) : undefined;
  try {
    const r = await fetch(url, {method, headers, body});
    return {Status: r.status, ETag: r.headers.get("ETag"), Body: await r.text()};
  } catch (e) {
    return {Body: String(e)};
  }
}
</script>`

func pattern(size int) []byte {
	body := make([]byte, size)
	for i := range body {
		body[i] = byte('a' + i%23)
	}
	return body
}

// seen has no Status if the browser kept the answer from the page.
type seen struct {
	Status     int
	ETag, Body string
}

// follow has the page use a presigned URL, with the headers that were signed and any more.
func (b tab) follow(link *v4.PresignedHTTPRequest, size int, more ...string) seen {
	b.t.Helper()
	headers := map[string]string{}
	for name := range link.SignedHeader {
		headers[name] = link.SignedHeader.Get(name)
	}
	for i := 0; i < len(more); i += 2 {
		headers[more[i]] = more[i+1]
	}
	arguments, _ := json.Marshal([]any{link.Method, link.URL, headers, size}) // these always marshal
	return evaluate[seen](b, "call(..."+string(arguments)+")")
}

func servePage(t *testing.T) (origin string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, appPage) }))
	t.Cleanup(server.Close)
	return server.URL
}

func TestABrowserUsesPresignedURLs(t *testing.T) {
	t.Parallel()
	t.Run("direct", func(t *testing.T) {
		share(t)
		c := startCluster(t, local.Options{Servers: 6, TLS: true})
		c.useFromBrowser(c.Servers[0].Endpoint)
	})
	t.Run("nginx", func(t *testing.T) {
		share(t)
		c := startCluster(t, local.Options{Servers: 6})
		url, dir := behindNginx(t, c.Servers[0].Endpoint, c.Servers[1].Endpoint, c.Servers[2].Endpoint)
		c.useFromBrowser(url)
		access, err := os.ReadFile(filepath.Join(dir, "baton.log"))
		must(t, err)
		problems, err := os.ReadFile(filepath.Join(dir, "baton-error.log"))
		must(t, err)
		if logs := string(access) + string(problems); !strings.Contains(logs, " OPTIONS ") || strings.Contains(logs, "Signature") {
			t.Errorf("nginx logged:\n%s", logs)
		}
	})
}

func (c *cluster) useFromBrowser(endpoint string) {
	t, ctx, bucket := c.t, c.t.Context(), aws.String("ink")
	root, app, stranger := c.user("s1"), servePage(t), servePage(t)
	must(t, root.createBucket("ink"))
	_, err := root.sdk.PutBucketCors(ctx, &s3.PutBucketCorsInput{Bucket: bucket, CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{
			AllowedOrigins: []string{app}, AllowedMethods: []string{"GET", "PUT"}, AllowedHeaders: []string{"*"}, ExposeHeaders: []string{"ETag"},
		}},
	}})
	must(t, err)
	ask[api.Quota](c, "quota", "ink", "--bytes", "16MiB")
	team := c.team("ink", "--write", "ink")
	backend := team.user("s1").sdk
	signer := s3.NewPresignClient(backend, s3.WithPresignClientFromClientOptions(func(o *s3.Options) { o.BaseEndpoint = &endpoint }))
	signed := func(link *v4.PresignedHTTPRequest, err error) *v4.PresignedHTTPRequest { must(t, err); return link }
	put := func(key string) *v4.PresignedHTTPRequest {
		return signed(signer.PresignPutObject(ctx, &s3.PutObjectInput{
			Bucket: bucket, Key: &key, ContentType: aws.String("text/plain"), Metadata: map[string]string{"made_by": "a page"},
		}))
	}
	get := func(key string) *v4.PresignedHTTPRequest {
		return signed(signer.PresignGetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: &key}))
	}
	want := func(what string, got seen, status int, text string) {
		t.Helper()
		if got.Status != status || !strings.Contains(got.Body, text) {
			t.Errorf("%s: status %d, %.300q", what, got.Status, got.Body)
		}
	}
	page := openBrowser(t, chromedp.IgnoreCertErrors)
	page.do(chromedp.Navigate(app))
	roundTrip := func(key string, size int) {
		t.Helper()
		stored, read := page.follow(put(key), size), page.follow(get(key), 0)
		want("a download of "+key, read, http.StatusOK, string(pattern(size)))
		if stored.ETag != fmt.Sprintf(`"%x"`, md5.Sum(pattern(size))) {
			t.Errorf("an upload of %s: %+v", key, stored)
		}
		must(t, root.expect("ink", key, pattern(size)))
	}
	const odd = "drafts//spring ’27/a+b&c=d%2F?#.txt"
	roundTrip(odd, 3<<20)
	want("a range", page.follow(get(odd), 0, "Range", "bytes=1-3"), http.StatusPartialContent, "bcd")
	want("an edit of what was changed meanwhile", page.follow(put(odd), 5, "If-Match", `"other"`), http.StatusPreconditionFailed, "PreconditionFailed")
	want("another type than was signed", page.follow(put(odd), 5, "Content-Type", "text/html"), http.StatusForbidden, "SignatureDoesNotMatch")
	want("a file past the quota", page.follow(put("huge"), 20<<20), http.StatusForbidden, "QuotaExceeded")

	upload, err := backend.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: aws.String("film")})
	must(t, err)
	var parts types.CompletedMultipartUpload
	for i, size := range []int{5 << 20, 10} {
		number := aws.Int32(int32(i + 1))
		link := signed(signer.PresignUploadPart(ctx, &s3.UploadPartInput{Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: number}))
		parts.Parts = append(parts.Parts, types.CompletedPart{PartNumber: number, ETag: aws.String(page.follow(link, size).ETag)})
	}
	_, err = backend.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId, MultipartUpload: &parts})
	must(t, err)
	must(t, root.expect("ink", "film", append(pattern(5<<20), pattern(10)...)))

	// nginx has to pass over the dead server.
	plan := c.move(api.Move{Bucket: "ink", Replace: 3, In: 2 * time.Second})
	c.kill("s2")
	for i := 0; i < 10 || time.Since(plan.Start) < time.Second; i++ {
		roundTrip("busy", 20<<10+i)
	}

	page.do(chromedp.Navigate(stranger))
	want("an upload from another origin", page.follow(put("planted"), 5), 0, "TypeError")
	want("a download from another origin", page.follow(get("busy"), 0), 0, "TypeError")
	must(t, root.expect("ink", "planted", nil))

	page.do(chromedp.Navigate(app))
	earlier := get("never read")
	c.fails("key revoke "+team.AccessKey, "baton: s2 may still take the key")
	want("a URL of a revoked key", page.follow(earlier, 0), http.StatusForbidden, "InvalidAccessKeyId")
}
