package routing

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/check/known"
)

func TestALargeDownloadOutlastsItsServerAndItsFile(t *testing.T) {
	c := startWithoutHedges(t)
	c.must(c.put("k", strings.NewReader(strings.Repeat("x", smallDownload+1))))
	c.stallADownload(func() { panic(http.ErrAbortHandler) })
	out, err := c.sdk.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: new("k")})
	c.must(err)
	defer func() { _ = out.Body.Close() }()
	got, err := io.ReadAll(out.Body)
	if strings.Trim(string(got), "x") != "" {
		t.Fatal("the download mixes two versions")
	}
	known.Bug(t, err)
}
