package s3

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/s3/sealed"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

func zeros(n int) string { return base64.StdEncoding.EncodeToString(make([]byte, n)) }

func TestRefusedRequestsChangeNothing(t *testing.T) {
	const (
		chunked = "X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER|X-Amz-Trailer: x-amz-checksum-crc32|X-Amz-Decoded-Content-Length: "
		trailer = "x-amz-checksum-crc32:a+NERQ==\r\n\r\n" // of "new"
		one     = "<Object><Key>k</Key></Object>"
	)
	f := start(t)
	f.put("k", "old")
	f.put("well-formed", "3\r\nnew\r\n0\r\n"+trailer, strings.Split(chunked+"3", "|")...)
	f.holds("well-formed", "new")
	f.put("empty", "", "X-Amz-Checksum-Algorithm: CRC32C")
	for _, c := range []struct{ request, headers, body, code string }{
		{"PUT /files/k", "Content-MD5: " + zeros(16), "new", "BadDigest"},
		{"PUT /files/k", "Content-MD5: " + zeros(16), "", "BadDigest"},
		{"PUT /files/k", "Content-MD5: x", "new", "InvalidDigest"},
		{"PUT /files/k", "X-Amz-Content-Sha256: " + strings.Repeat("0", 64), "new", "XAmzContentSHA256Mismatch"},
		{"PUT /files/k", "X-Amz-Content-Sha256: STREAMING-AWS4-ECDSA-P256-SHA256-PAYLOAD", "new", "InvalidArgument"},
		{"PUT /files/k", "X-Amz-Checksum-Crc32: " + zeros(4), "new", "BadDigest"},
		{"PUT /files/k", "X-Amz-Checksum-Crc32c: " + zeros(4), "new", "BadDigest"},
		{"PUT /files/k", "X-Amz-Checksum-Crc64nvme: " + zeros(8), "new", "BadDigest"},
		{"PUT /files/k", "X-Amz-Checksum-Sha1: " + zeros(20), "new", "BadDigest"},
		{"PUT /files/k", "X-Amz-Checksum-Sha256: " + zeros(32), "new", "BadDigest"},
		{"PUT /files/k", "X-Amz-Checksum-Sha256: " + zeros(4), "new", "BadDigest"},
		{"PUT /files/k", "X-Amz-Checksum-Sha512: " + zeros(64), "new", "BadDigest"},
		{"PUT /files/k", "X-Amz-Checksum-Md5: " + zeros(16), "new", "BadDigest"},
		{"PUT /files/k", "X-Amz-Checksum-Xxhash64: " + zeros(8), "new", "BadDigest"},
		{"PUT /files/k", "X-Amz-Checksum-Xxhash3: " + zeros(8), "new", "BadDigest"},
		{"PUT /files/k", "X-Amz-Checksum-Xxhash128: " + zeros(16), "new", "BadDigest"},
		{"PUT /files/k", "X-Amz-Checksum-Blake3: " + zeros(32), "new", "NotImplemented"},
		{"PUT /files/k", "X-Amz-Checksum-Crc32: a+NERQ==|X-Amz-Checksum-Sha1: " + zeros(20), "new", "InvalidRequest"},
		{"PUT /files/k", "X-Amz-Sdk-Checksum-Algorithm: CRC32", "new", "InvalidRequest"},
		{"PUT /files/k", "X-Amz-Checksum-Algorithm: CRC32|X-Amz-Checksum-Crc32: a+NERQ==", "bad", "BadDigest"},
		{"PUT /files/k", chunked + "3", "3\r\nbad\r\n0\r\n" + trailer, "BadDigest"},
		{"PUT /files/k", chunked + "3", "3\r\nnew\r\n0\r\n\r\n", "MalformedTrailerError"},
		{"PUT /files/k", chunked + "3", "3\r\nnew\r\n", "IncompleteBody"},
		{"PUT /files/k", chunked + "4", "3\r\nnew\r\n0\r\n" + trailer, "IncompleteBody"},
		{"PUT /files/k", chunked + "2", "3\r\nnew\r\n0\r\n" + trailer, "InvalidRequest"},
		{"PUT /files/k", chunked + "x", "0\r\n", "MissingContentLength"},
		{"PUT /files/k", chunked + fmt.Sprint(spec.MaxObjectBytes+1), "0\r\n", "EntityTooLarge"},
		{"PUT /files/k", "Content-Encoding: aws-chunked", "3\r\nnew\r\n0\r\n", "InvalidRequest"},
		{"PUT /files/k", "Content-Encoding: aws-chunked|X-Amz-Decoded-Content-Length: 3", "3\r\nnew\r\n0\r\n", "InvalidRequest"},
		{"PUT /files/k", "X-Amz-Meta-A: " + strings.Repeat("x", spec.MaxMetadataBytes), "new", "MetadataTooLarge"},
		{"PUT /files/k", "Cache-Control: " + strings.Repeat("x", spec.MaxStoredBytes), "new", "RequestHeaderSectionTooLarge"},
		{"PUT /files/k", "If-None-Match: *", "new", "PreconditionFailed"},
		{"PUT /files/k", `If-Match: "other"`, "new", "PreconditionFailed"},
		{"PUT /files/k", "If-Match: ", "new", "PreconditionFailed"},
		{"PUT /files/absent", "If-Match: *", "new", "NoSuchKey"},
		{"PUT /files/k", `If-None-Match: "other", *`, "new", "PreconditionFailed"},
		{"PUT /files/k", "If-Unmodified-Since: Mon, 02 Jan 2006 15:04:05 GMT", "new", "NotImplemented"},
		{"PUT /files/k", "Content-Range: bytes 0-2/9", "new", "NotImplemented"},
		{"PUT /files/k", "X-Amz-Copy-Source: /files/other", "", "NoSuchKey"},
		{"PUT /files/k", "X-Amz-Acl: public-read", "new", "AccessControlListNotSupported"},
		{"PUT /files/k", "X-Amz-Grant-Read: id=other", "new", "AccessControlListNotSupported"},
		{"PUT /files/k?acl", "X-Amz-Acl: public-read", "", "AccessControlListNotSupported"},
		{"PUT /files/k?acl", "", "<AccessControlPolicy/>", "AccessControlListNotSupported"},
		{"PUT /files/k", "X-Amz-Storage-Class: GLACIER", "new", "InvalidStorageClass"},
		{"PUT /files/k", "X-Amz-Expected-Bucket-Owner: other", "new", "AccessDenied"},
		{"PUT /files/k", "X-Amz-Object-Lock-Mode: COMPLIANCE", "new", "InvalidArgument"},
		{"PUT /files/k", "X-Amz-Object-Lock-Legal-Hold: ON", "new", "InvalidRequest"},
		{"DELETE /files/k", "X-Amz-Object-Lock-Legal-Hold: ON", "", "NotImplemented"},
		{"PUT /files/k", "X-Amz-Website-Redirect-Location: /other", "new", "NotImplemented"},
		{"PUT /files/k?If-None-Match=*", "", "new", "NotImplemented"},
		{"PUT /files/k?Content-MD5=" + zeros(16), "", "new", "BadDigest"},
		{"PUT /files/k?invented", "", "<Invented/>", "NotImplemented"},
		{"PUT /files/k?uploads=1", "", "new", "NotImplemented"},
		{"DELETE /files/k?invented", "", "", "NotImplemented"},
		{"DELETE /files/k", "X-Amz-If-Match-Size: 9", "", "NotImplemented"},
		{"GET /files/k?versionId=7", "", "", "InvalidArgument"},
		{"GET /files/k?torrent", "", "", "NotImplemented"},
		{"GET /files/k", "X-Amz-Server-Side-Encryption-Customer-Algorithm: AES256", "", "NotImplemented"},
		{"GET /files/absent?acl", "", "", "NoSuchKey"},
		{"GET /files?lifecycle", "", "", "NoSuchLifecycleConfiguration"},
		{"GET /absent?policy", "", "", "NoSuchBucket"},
		{"PUT /files/k", "X-Amz-Server-Side-Encryption: AES256", "new", "NotImplemented"},
		{"PUT /files/k", "X-Amz-Write-Offset-Bytes: 3", "new", "NotImplemented"},
		{"PUT /files/k", "X-Baton-Reservation: forged", "new", "InvalidArgument"},
		{"PUT /files/k?x-amz-tagging=a%26a", "", "new", "InvalidTag"},
		{"PUT /files/k?x-amz-meta-a=%0D%0ASet-Cookie:x", "", "new", "InvalidArgument"},
		{"PUT /files/k?tagging", "", "<Tagging/>", "MalformedXML"},
		{"PUT /files/k?partNumber=1", "", "new", "NotImplemented"},
		{"PUT /files/" + strings.Repeat("k", spec.MaxKeyBytes+1), "", "new", "KeyTooLongError"},
		{"PUT /files/%FF", "", "new", "InvalidURI"},
		{"PUT /absent/k", "", "new", "NoSuchBucket"},
		{"POST /files/k?uploads", "X-Amz-Tagging: =b", "", "InvalidTag"},
		{"DELETE /files/k?uploadId=u", "If-Match: *", "", "NotImplemented"},
		{"DELETE /files/k?versionId=7", "", "", "InvalidArgument"},
		{"DELETE /files/k", `If-Match: "other"`, "", "PreconditionFailed"},
		{"DELETE /files?website", "", "", "NotImplemented"},
		{"DELETE /files", "", "", "BucketNotEmpty"},
		{"POST /files?delete", "Content-MD5: " + zeros(16), "<Delete>" + one + "</Delete>", "BadDigest"},
		{"POST /files?delete", "", "<Delete>" + one, "MalformedXML"},
		{"POST /files?delete", "", "<Delete>" + strings.Repeat(one, spec.MaxPageKeys+1) + "</Delete>", "MalformedXML"},
		{"POST /files?delete", "", "<Delete>" + strings.Repeat("<a>", maxXMLTags), "MalformedXML"},
		{"PUT /files", "", "", "BucketAlreadyOwnedByYou"},
		{"PUT /files?versioning", "", "", "MalformedXML"},
		{"PUT /Upper", "", "", "InvalidBucketName"},
		{"PUT /a_b", "", "", "InvalidBucketName"},
		{"PUT /10.0.0.1", "", "", "InvalidBucketName"},
		{"GET /files?versions&version-id-marker=7", "", "", "InvalidArgument"},
		{"GET /files?max-keys=-1", "", "", "InvalidArgument"},
		{"GET /files?list-type=2&continuation-token=x", "", "", "InvalidArgument"},
		{"GET /files/k?response-content-type=a%0Ab", "", "", "InvalidArgument"},
		{"GET //k", "", "", "InvalidURI"},
	} {
		method, target, _ := strings.Cut(c.request, " ")
		if got := f.do(method, target, c.body, strings.FieldsFunc(c.headers, func(r rune) bool { return r == '|' })...); got.code != c.code {
			t.Errorf("%.50s with %.90q: got %d %s, want %s", c.request, c.headers, got.status, got.body, c.code)
		}
		f.holds("k", "old")
	}
}

func TestOnlyReadinessNeedsNoSignature(t *testing.T) {
	f := start(t)
	for path, want := range map[string]int{extension.ReadyPath: 200, "/": 403, "/files/k": 403, "/files?baton-routes": 403} {
		if got := f.reply(f.server.Client().Get(f.server.URL + path)); got.status != want || got.header.Get(extension.StampHeader) != "" {
			t.Errorf("%s: %+v", path, got)
		}
	}
}

func TestConditionsAndRanges(t *testing.T) {
	const past, future = "Mon, 02 Jan 2006 15:04:05 GMT", "Mon, 02 Jan 2096 15:04:05 GMT"
	f := start(t)
	etag := f.put("k", "0123456789", "If-None-Match: *").header.Get("ETag")
	f.put("k", "0123456789", "If-Match: "+etag)
	now := f.do(http.MethodHead, "/files/k", "").header.Get("Last-Modified")
	for headers, want := range map[string]string{
		"Range: bytes=2-4":                                "206 bytes 2-4/10 234",
		"Range: bytes=7-":                                 "206 bytes 7-9/10 789",
		"Range: bytes=8-99":                               "206 bytes 8-9/10 89",
		"Range: bytes=-2":                                 "206 bytes 8-9/10 89",
		"Range: bytes=-99":                                "206 bytes 0-9/10 0123456789",
		"Range: bytes=10-":                                "416 bytes */10 InvalidRange",
		"Range: bytes=-0":                                 "416 bytes */10 InvalidRange",
		"Range: bytes=4-2":                                "200  0123456789",
		"Range: bytes=0-1,3-4":                            "200  0123456789",
		"Range: bytes=0-0|If-Range: " + etag:              "206 bytes 0-0/10 0",
		`Range: bytes=0-0|If-Range: "other"`:              "200  0123456789",
		`If-Match: "other", ` + etag:                      "200  0123456789",
		`If-Match: "other"|Range: bytes=10-`:              "412  PreconditionFailed",
		"If-None-Match: W/" + etag:                        "304  ",
		"If-Modified-Since: " + now:                       "304  ",
		"If-Modified-Since: " + past:                      "200  0123456789",
		"If-Modified-Since: soon":                         "200  0123456789",
		"If-Unmodified-Since: " + past:                    "412  PreconditionFailed",
		"If-Match: *|If-Unmodified-Since: " + past:        "200  0123456789",
		`If-None-Match: "x"|If-Modified-Since: ` + future: "200  0123456789",
	} {
		r := f.do(http.MethodGet, "/files/k", "", strings.Split(headers, "|")...)
		if r.code != "" {
			r.body = r.code
		}
		if got := fmt.Sprintf("%d %s %s", r.status, r.header.Get("Content-Range"), r.body); got != want {
			t.Errorf("%s: got %q, want %q", headers, got, want)
		}
		if head := f.do(http.MethodHead, "/files/k", "", strings.Split(headers, "|")...); head.status != r.status {
			t.Errorf("%s: HEAD gets %d, and GET %d", headers, head.status, r.status)
		}
	}
}

func TestBackendErrors(t *testing.T) {
	for err, want := range map[error]int{
		coord.ErrUnavailable: 503, coord.ErrBusy: 503, coord.ErrFull: 507, coord.ErrReservationExpired: 410, errors.New("/secret/path"): 500,
		errors.Join(coord.ErrUnavailable, coord.ErrIndeterminate): 500,
	} {
		f := start(t, func(f *fixture) {
			f.backend.write = func(object.Write) (object.Staged, error) { return nil, fmt.Errorf("wrapped: %w", err) }
		})
		if got := f.do(http.MethodPut, "/files/k", "x"); got.status != want || strings.Contains(got.body, "secret") {
			t.Errorf("%v: got %d %s, want %d", err, got.status, got.body, want)
		}
	}
}

func TestAReservationHoldsItsPlaceForOneKey(t *testing.T) {
	f := start(t)
	token := f.do(http.MethodPost, "/files/k?baton-reserve", "").header.Get(extension.ReservationHeader)
	header := extension.ReservationHeader + ": "
	f.put("k", "reserved", header+token)
	f.holds("k", "reserved")
	f.put("k", "later")
	f.put("k", "reserved", header+token)
	f.holds("k", "later")

	refused := []reply{f.do(http.MethodPut, "/files/other", "x", header+token), f.do(http.MethodPut, "/files/k", "x", header+token, "If-Match: *")}
	raw, err := base64.RawURLEncoding.DecodeString(token)
	f.must(err)
	for i := range raw {
		raw[i]++
		refused = append(refused, f.do(http.MethodPut, "/files/k", "x", header+base64.RawURLEncoding.EncodeToString(raw)))
		raw[i]--
	}
	for i, r := range refused {
		want := "InvalidArgument"
		if i >= len(refused)-sealed.TagBytes { // the token names another key, as after a rotation of the secret
			want = "ReservationExpired"
		}
		if r.code != want {
			t.Errorf("misuse %d: %+v", i, r)
		}
	}
	f.holds("k", "later")
}
