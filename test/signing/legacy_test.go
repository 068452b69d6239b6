package signing

import (
	"errors"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"baton.example/baton/client/shared/sigv4"
)

// boto3 1.43 made these URLs, with its default settings and its clock at signedAt.
func TestLegacyURLs(t *testing.T) {
	const (
		put       = "PUT /ink/a%20b/%C3%A9%2B~?AWSAccessKeyId=access&Signature=5DZfYpUzJwDmSJaoV1sNwcpS7Zk%3D&content-type=image%2Fpng&x-amz-meta-a=b&Expires=1800003600"
		get       = "GET /ink/a?response-content-type=a%2Fb&response-content-disposition=attachment%3B%20x%3D%22%C3%A9%22&AWSAccessKeyId=access&Signature=W3mTns9Tlf3t8aBr10KJnu0oJCs%3D&Expires=1800003600"
		part      = "PUT /ink/a?uploadId=1.x&partNumber=1&AWSAccessKeyId=access&Signature=nGuo7tEnugGtcDYEcJsGERug2hQ%3D&Expires=1800003600"
		virtual   = "GET /a?AWSAccessKeyId=access&Signature=9%2FQPNR5C1La8h98zxYCkzML5LNM%3D&Expires=1800003600"
		overrides = "response-content-type=a%2Fb&response-content-disposition=attachment%3B%20x%3D%22%C3%A9%22"
		merged    = "attachment%3B%20x%3D%22%C3%A9%22%26response-content-type%3Da%2Fb"
		png       = "Content-Type: image/png"
		wrong     = "SignatureDoesNotMatch"
	)
	signedAt, keyring := time.Unix(1800000000, 0), sigv4.NewKeyring(sigv4.Credentials{AccessKey: "access", SecretKey: "secret"})
	for _, c := range []struct {
		request, header, hostBucket string
		later                       time.Duration
		code                        string
		left                        int
	}{
		{request: put, header: png, code: "InvalidRequest"},
		{request: get, later: time.Hour, left: 2},
		{request: part, code: "InvalidRequest"},
		{request: virtual, hostBucket: "ink"},
		{request: virtual, hostBucket: "moss", code: wrong},
		{request: get, header: "Content-Type: text/html", code: wrong},
		{request: get, header: "X-Amz-Copy-Source: ink/private", code: wrong},
		{request: get + "&X-Amz-Copy-Source=ink/private", code: wrong},
		{request: get + "&baton-reserve", code: "InvalidRequest"},
		{request: strings.Replace(get, "GET", "HEAD", 1), code: wrong},
		{request: strings.Replace(get, "GET", "DELETE", 1), code: "InvalidRequest"},
		{request: strings.Replace(get, "/a?", "/b?", 1), code: wrong},
		{request: strings.Replace(get, "response-content-type=a%2Fb&", "", 1), code: wrong},
		{request: strings.Replace(get, overrides, "response-content-disposition="+merged, 1), code: "InvalidRequest"},
		{request: strings.Replace(get, overrides, "response-content-disposition%3D"+merged, 1), code: "InvalidRequest"},
		{request: strings.Replace(get, "3600", "3601", 1), code: wrong},
		{request: strings.Replace(get, "=access", "=other", 1), code: "InvalidAccessKeyId"},
		{request: get, later: time.Hour + time.Second, code: "AccessDenied"},
		{request: get, later: -8 * 24 * time.Hour, code: "AccessDenied"},
	} {
		method, target, _ := strings.Cut(c.request, " ")
		r := httptest.NewRequest(method, target, nil)
		if name, value, ok := strings.Cut(c.header, ": "); ok {
			r.Header.Set(name, value)
		}
		query, err := sigv4.ParseQuery(r.URL.RawQuery)
		if err != nil || !sigv4.IsLegacyURL(r.Header, query) {
			t.Fatalf("%s: %v", c.request, err)
		}
		rest, err := keyring.VerifyLegacyURL(r, query, c.hostBucket, signedAt.Add(c.later))
		if e, _ := errors.AsType[*sigv4.Error](err); e == nil && c.code != "" || e != nil && e.Code != c.code || len(rest) != c.left {
			t.Errorf("%+v: %v, leaving %v", c, err, rest)
		}
	}
}
