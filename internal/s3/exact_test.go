package s3

import (
	"mime"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// signedWhole is a request for the file k whose every header is signed, as an SDK does it.
func (f *fixture) signedWhole(method string, headers ...string) *http.Request {
	r := f.signed(method, "/files/k", "", headers...)
	keys := aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"}
	f.must(v4.NewSigner().SignHTTP(f.Context(), keys, r, r.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", time.Now()))
	return r
}

func TestNoConditionOrRangeIsIgnored(t *testing.T) {
	f := start(t)
	etag := f.put("k", "content").header.Get("ETag")
	const attributes = attributesHeader + ": ETag"
	for _, c := range []struct {
		query   string
		headers []string
		status  int
	}{
		{"?attributes", []string{attributes, "If-Match: " + etag}, http.StatusOK},
		{"?attributes", []string{attributes, `If-Match: "other"`}, http.StatusPreconditionFailed},
		{"?attributes", []string{attributes, "If-None-Match: " + etag}, http.StatusNotModified},
		{"", []string{"Range: bytes=2-18446744073709551615"}, http.StatusPartialContent},
		{"", []string{"Range: bytes=18446744073709551615-"}, http.StatusRequestedRangeNotSatisfiable},
		{"", []string{"If-Unmodified-Since: Sat, 1 Jan 2000 00:00:00 GMT"}, http.StatusPreconditionFailed},
	} {
		if got := f.do(http.MethodGet, "/files/k"+c.query, "", c.headers...); got.status != c.status {
			t.Errorf("%+v: status %d", c, got.status)
		}
	}
	widened := f.signedWhole(http.MethodGet, "Range: bytes=0-1")
	widened.Header.Set("If-Range", `"x"`)
	if got := f.post(widened); got.status != http.StatusForbidden {
		t.Errorf("an unsigned If-Range beside a signed Range: %d %q", got.status, got.body)
	}
}

func TestAPragmaIsNotStored(t *testing.T) {
	f := start(t)
	for want, headers := range map[string][]string{"": {"Pragma: no-cache"}, "no-cache": {"Pragma: no-cache", "Cache-Control: no-cache"}} {
		if got := f.post(f.signedWhole(http.MethodPut, headers...)); got.status != http.StatusOK {
			t.Fatalf("%+v", got)
		}
		if got := f.do(http.MethodHead, "/files/k", "").header.Get("Cache-Control"); got != want {
			t.Errorf("with %q, Cache-Control is %q", headers, got)
		}
	}
}

func TestMetadataComesBackInASCIIAndCanBeSentAgain(t *testing.T) {
	f := start(t)
	for sent, means := range map[string]string{"Café": "Café", "Caf\xe9": "Café", "a\tb": "a\tb", strings.Repeat("é", 1000): strings.Repeat("é", 1000)} {
		f.put("k", "content", "X-Amz-Meta-Title: "+sent)
		got := f.do(http.MethodHead, "/files/k", "").header.Get("X-Amz-Meta-Title")
		text, err := new(mime.WordDecoder).DecodeHeader(got)
		if err != nil || text != means || strings.ContainsFunc(got, func(r rune) bool { return r > '~' }) {
			t.Errorf("%.20q came back as %.60q", sent, got)
		}
		f.put("copy", "content", "X-Amz-Meta-Title: "+got)
	}
}

func TestFormsTakeWhatS3Takes(t *testing.T) {
	f := start(t)
	signed, slashed := f.signForm(time.Minute, []any{"starts-with", "$x-amz-meta-name", "named k"}), http.Header{}
	for name, value := range signed {
		slashed.Set(name, value)
	}
	slashed["X-Amz-Credential"][0] += "/"
	if _, err := f.keyring.VerifyForm(slashed); err != nil {
		t.Errorf("a credential that ends in a slash: %v", err)
	}
	f.post(f.formRequest(signed, fields{"x-amz-meta-name": "named ${filename}"}, "content"))
	if got := f.do(http.MethodHead, "/files/up/k", "").header.Get("X-Amz-Meta-Name"); got != "named k" {
		t.Errorf("the file's name in its metadata is %q", got)
	}
}

func TestATagWithTooManyAttributesIsRefused(t *testing.T) {
	f := start(t)
	f.put("k", "content")
	document := "<Delete" + strings.Repeat(` a=""`, 100_000) + "><Object><Key>k</Key></Object></Delete>"
	if got := f.do(http.MethodPost, "/files?delete", document); got.code != "MalformedXML" {
		t.Errorf("got %d %s", got.status, got.code)
	}
	f.holds("k", "content")
}
