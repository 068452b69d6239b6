// Package signing tests and fuzzes client/shared/sigv4 from outside, against the signer of the AWS SDK.
package signing

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"baton.example/baton/client/shared/sigv4"
)

// These are as AWS documents them.
const (
	algorithm             = "AWS4-HMAC-SHA256"
	payloadHeader         = "X-Amz-Content-Sha256"
	emptyHash             = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	unsignedPayload       = "UNSIGNED-PAYLOAD"
	unsignedChunksTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	signedChunks          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedChunksTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
)

func signingTime() time.Time { return time.Date(2026, 3, 14, 23, 59, 30, 0, time.UTC) }

func testKeyring() *sigv4.Keyring {
	return sigv4.NewKeyring(sigv4.Credentials{AccessKey: "access", SecretKey: "secret"})
}

func sdkCredentials() aws.Credentials {
	return aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"}
}

func sdkSigner() *v4.Signer {
	return v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newRequest builds a request as the SDK's S3 client would.
func newRequest(key, param, meta string) *http.Request {
	path := "/bucket/" + key
	query := url.Values{"prefix": {param}, "a": {""}, "a-b": {"1"}}.Encode()
	return &http.Request{
		Method: http.MethodPut, Host: "baton.test:9000",
		URL:    &url.URL{Scheme: "http", Host: "baton.test:9000", Path: path, RawPath: httpbinding.EscapePath(path, false), RawQuery: query},
		Header: http.Header{"X-Amz-Meta-Note": {meta, "second"}},
	}
}

func sdkSigned(t testing.TB, r *http.Request, payload string) *http.Request {
	r.Header.Set(payloadHeader, payload)
	must(t, sdkSigner().SignHTTP(context.Background(), sdkCredentials(), r, payload, "s3", sigv4.Region, signingTime()))
	return r
}

func sdkPresigned(t testing.TB, r *http.Request, expires string) *http.Request {
	r.URL.RawQuery += "&X-Amz-Expires=" + expires
	signed, header, err := sdkSigner().PresignHTTP(context.Background(), sdkCredentials(), r, unsignedPayload, "s3", sigv4.Region, signingTime())
	must(t, err)
	r.URL, err = url.Parse(signed)
	must(t, err)
	r.Header = header
	return r
}

func serialize(t testing.TB, r *http.Request) []byte {
	var b bytes.Buffer
	must(t, r.Write(&b))
	return b.Bytes()
}

// verify checks a request as a server would receive it.
func verify(wire []byte, now time.Time) (*http.Request, sigv4.Payload, error) {
	r, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(wire)))
	if err != nil {
		return nil, sigv4.Payload{}, &sigv4.Error{Code: "NotHTTP", Message: err.Error()}
	}
	query, err := sigv4.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, sigv4.Payload{}, err
	}
	p, err := testKeyring().Verify(r, query, now)
	return r, p, err
}

func codeOf(err error) string {
	if e, ok := errors.AsType[*sigv4.Error](err); ok {
		return e.Code
	} else if err != nil {
		return err.Error()
	}
	return ""
}

func FuzzAgreesWithTheSDK(f *testing.F) {
	for _, s := range []string{"plain", "a b+c", "../x//y/./", "100%", "ü/世界/🙂", "?&=#;:@$,", "~*'()!", "  two   spaces "} {
		f.Add(s, s, s)
	}
	f.Fuzz(func(t *testing.T, key, param, meta string) {
		if strings.ContainsFunc(meta, func(r rune) bool { return r < ' ' || r == 0x7f }) || strings.Trim(meta, " ") != strings.TrimSpace(meta) {
			t.Skip("not a header's value")
		}
		theirs := sdkSigned(t, newRequest(key, param, meta), emptyHash)
		for _, r := range []*http.Request{theirs, sdkPresigned(t, newRequest(key, param, meta), "60")} {
			_, _, err := verify(serialize(t, r), signingTime())
			must(t, err)
		}
		ours := newRequest(key, param, meta)
		ours.Header.Set(payloadHeader, emptyHash)
		must(t, testKeyring().Sign(ours, signingTime()))
		if got, want := ours.Header.Get("Authorization"), theirs.Header.Get("Authorization"); got != want {
			t.Errorf("signed\n%s\nwhere the SDK signs\n%s", got, want)
		}
	})
}

func TestRefusals(t *testing.T) {
	header := string(serialize(t, sdkSigned(t, newRequest("key", "p", "m"), unsignedPayload)))
	presigned := string(serialize(t, sdkPresigned(t, newRequest("key", "p", "m"), "3600")))
	for _, c := range []struct {
		name, wire, old, replacement string
		after                        time.Duration
		want                         string
	}{
		{"at the skew limit, on the next day", header, "", "", 15 * time.Minute, ""},
		{"too old", header, "", "", 15*time.Minute + time.Second, "RequestTimeTooSkewed"},
		{"too new", header, "", "", -15*time.Minute - time.Second, "RequestTimeTooSkewed"},
		{"another method", header, "PUT", "GET", 0, "SignatureDoesNotMatch"},
		{"another key", header, "/key", "/yek", 0, "SignatureDoesNotMatch"},
		{"another host", header, "baton.test", "other.test", 0, "SignatureDoesNotMatch"},
		{"another header value", header, "second", "third", 0, "SignatureDoesNotMatch"},
		{"another payload", header, unsignedPayload, emptyHash, 0, "SignatureDoesNotMatch"},
		{"an added parameter", header, "?", "?delete&", 0, "SignatureDoesNotMatch"},
		{"a repeated parameter", header, "?", "?prefix=q&", 0, "InvalidArgument"},
		{"a bad escape", header, "?", "?x=%zz&", 0, "InvalidURI"},
		{"an added x-amz header", header, "Host:", "X-Amz-Acl: public-read\r\nHost:", 0, "AccessDenied"},
		{"an x-amz header swapped", header, "X-Amz-Meta-Note: m\r\nX-Amz-Meta-Note", "X-Amz-Acl", 0, "AccessDenied"},
		{"host not signed", header, "=host;", "=", 0, "AccessDenied"},
		{"a header signed twice", header, "=host;", "=host;host;", 0, "AuthorizationHeaderMalformed"},
		{"another region", header, sigv4.Region, "eu-west-1", 0, "SignatureDoesNotMatch"},
		{"another service", header, "/s3/", "/sts/", 0, "AuthorizationHeaderMalformed"},
		{"another access key", header, "=access/", "=other/", 0, "InvalidAccessKeyId"},
		{"version 2", header, algorithm, "AWS", 0, "InvalidRequest"},
		{"unsigned", header, "Authorization", "Other", 0, "AccessDenied"},
		{"presigned, at its end", presigned, "", "", time.Hour, ""},
		{"presigned, expired", presigned, "", "", time.Hour + time.Second, "AccessDenied"},
		{"presigned, not yet valid", presigned, "", "", -16 * time.Minute, "AccessDenied"},
		{"presigned, prolonged", presigned, "Expires=3600", "Expires=7200", 0, "SignatureDoesNotMatch"},
		{"presigned for over a week", presigned, "Expires=3600", "Expires=604801", 0, "AuthorizationQueryParametersError"},
		{"presigned, with an added header", presigned, "Host:", "X-Amz-Meta-X: 1\r\nHost:", 0, "AccessDenied"},
		{"signed both ways", presigned, "Host:", "Authorization: x\r\nHost:", 0, "InvalidArgument"},
	} {
		_, _, err := verify([]byte(strings.Replace(c.wire, c.old, c.replacement, 1)), signingTime().Add(c.after))
		if codeOf(err) != c.want {
			t.Errorf("%s: got %v, want %q", c.name, err, c.want)
		}
	}
}

// FuzzVerify checks that whatever is accepted still means what was signed.
func FuzzVerify(f *testing.F) {
	f.Add(serialize(f, sdkSigned(f, newRequest("key", "p", "m"), unsignedPayload)))
	f.Add(serialize(f, sdkPresigned(f, newRequest("key", "p", "m"), "60")))
	f.Fuzz(func(t *testing.T, wire []byte) {
		r, _, err := verify(wire, signingTime())
		if _, ok := errors.AsType[*sigv4.Error](err); ok {
			return
		}
		must(t, err)
		if r.Method != http.MethodPut || r.URL.Path != "/bucket/key" || r.URL.Query().Get("prefix") != "p" {
			t.Errorf("accepted %s %s", r.Method, r.URL)
		}
	})
}
