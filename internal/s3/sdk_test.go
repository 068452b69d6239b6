package s3

import (
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/client/shared/extension"
)

// Over TLS the SDK sends its checksum in an aws-chunked trailer, and otherwise in a header beside a signed hash.
func TestFilesRoundTripWithEveryChecksum(t *testing.T) {
	for _, secure := range []bool{false, true} {
		f := start(t, func(f *fixture) { f.secure = secure })
		for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
			for _, size := range []int{0, 1, 3 << 20} {
				content, metadata := strings.Repeat("abc", size)[:size], map[string]string{"author": "a  b", "x_y": ""}
				_, err := f.sdk.PutObject(t.Context(), &sdk.PutObjectInput{
					Bucket: new(bucket), Key: new("k"), Body: strings.NewReader(content), ChecksumAlgorithm: algorithm,
					Metadata: metadata, ContentType: new("image/png"), ContentEncoding: new("br"),
				})
				f.must(err)
				got, err := f.sdk.GetObject(t.Context(), &sdk.GetObjectInput{Bucket: new(bucket), Key: new("k"), ResponseCacheControl: new("no-store")})
				f.must(err)
				body, err := io.ReadAll(got.Body)
				f.must(err)
				validated, _ := sdk.GetChecksumValidationMetadata(got.ResultMetadata)
				if string(body) != content || *got.ETag != fmt.Sprintf(`"%x"`, md5.Sum(body)) || !maps.Equal(got.Metadata, metadata) ||
					*got.ContentType != "image/png" || *got.ContentEncoding != "br" || *got.CacheControl != "no-store" ||
					!slices.Equal(validated.AlgorithmsUsed, []string{string(algorithm)}) {
					t.Errorf("TLS %v, %s, %d bytes: got %d bytes, %v, %+v", secure, algorithm, size, len(body), validated, got)
				}
			}
		}
	}
}

func TestVersionsRise(t *testing.T) {
	f := start(t)
	first, second := f.put("k", "1").header.Get(extension.VersionHeader), f.put("k", "2").header.Get(extension.VersionHeader)
	head := f.do(http.MethodHead, "/files/k", "").header.Get(extension.VersionHeader)
	deleted := f.do(http.MethodDelete, "/files/k", "").header.Get(extension.VersionHeader)
	if first == "" || first >= second || head != second || deleted <= second {
		t.Errorf("PUT %s, PUT %s, HEAD %s, DELETE %s", first, second, head, deleted)
	}
	f.holds("k", "")
}

func TestPresignedURLs(t *testing.T) {
	f := start(t)
	presigner := sdk.NewPresignClient(f.sdk)
	put, err := presigner.PresignPutObject(t.Context(), &sdk.PutObjectInput{Bucket: new(bucket), Key: new("a b")})
	f.must(err)
	r, err := http.NewRequest(put.Method, put.URL, strings.NewReader("from a browser"))
	f.must(err)
	stored := f.reply(f.server.Client().Do(r))
	get, err := presigner.PresignGetObject(t.Context(), &sdk.GetObjectInput{Bucket: new(bucket), Key: new("a b"), ResponseContentType: new("text/plain")})
	f.must(err)
	if got := f.reply(f.server.Client().Get(get.URL)); got.body != "from a browser" || got.header.Get("Content-Type") != "text/plain" {
		t.Errorf("PUT %+v, then GET %+v", stored, got)
	}
	// The first is what the JavaScript SDK puts in a URL for which it was given no body.
	for sum, code := range map[string]string{"AAAAAA%3D%3D": "", "AAAAAQ%3D%3D": "BadDigest"} {
		if got := f.do(http.MethodPut, "/files/k?x-amz-sdk-checksum-algorithm=CRC32&x-amz-checksum-crc32="+sum, "x"); got.code != code {
			t.Errorf("with the checksum %s in the URL: %+v", sum, got)
		}
	}
	f.do(http.MethodPut, "/files/k?x-amz-meta-from=query", "x")
	if got := f.do(http.MethodHead, "/files/k", "").header.Get("X-Amz-Meta-From"); got != "query" {
		t.Errorf("metadata in the query was stored as %q", got)
	}
}

func TestBuckets(t *testing.T) {
	f := start(t)
	for _, name := range []string{"team-a", "team-b", "team.c", "zoo"} {
		_, err := f.sdk.CreateBucket(t.Context(), &sdk.CreateBucketInput{Bucket: &name})
		f.must(err)
	}
	_, err := f.sdk.DeleteBucket(t.Context(), &sdk.DeleteBucketInput{Bucket: new("team-b")})
	f.must(err)
	var pages []string
	for p := sdk.NewListBucketsPaginator(f.sdk, &sdk.ListBucketsInput{Prefix: new("team"), MaxBuckets: new(int32(1))}); p.HasMorePages(); {
		page, err := p.NextPage(t.Context())
		f.must(err)
		pages = append(pages, fmt.Sprint(len(page.Buckets), " ", *page.Buckets[0].Name))
	}
	if !slices.Equal(pages, []string{"1 team-a", "1 team.c"}) {
		t.Errorf("listed %q", pages)
	}
	_, err = f.sdk.GetBucketLocation(t.Context(), &sdk.GetBucketLocationInput{Bucket: new("zoo")})
	f.must(err)
	if _, err = f.sdk.HeadBucket(t.Context(), &sdk.HeadBucketInput{Bucket: new("team-b")}); sdkCode(err) != "NotFound" {
		t.Errorf("a deleted bucket: %v", err)
	}
}

func TestDeleteObjects(t *testing.T) {
	f := start(t)
	for _, key := range []string{"a", " <b> ", "kept", "versioned"} {
		f.put(key, "x")
	}
	out, err := f.sdk.DeleteObjects(t.Context(), &sdk.DeleteObjectsInput{Bucket: new(bucket), Delete: &types.Delete{Objects: []types.ObjectIdentifier{
		{Key: new("a")}, {Key: new(" <b> ")}, {Key: new("absent")}, {Key: new("kept"), ETag: new("other")},
		{Key: new("versioned"), VersionId: new("3")}, {Key: new("kept"), Size: new(int64(9))},
	}}})
	f.must(err)
	var outcomes []string
	for _, d := range out.Deleted {
		outcomes = append(outcomes, *d.Key)
	}
	for _, e := range out.Errors {
		outcomes = append(outcomes, *e.Code)
	}
	if !slices.Equal(outcomes, []string{"a", " <b> ", "absent", "PreconditionFailed", "InvalidArgument", "NotImplemented"}) {
		t.Errorf("got %q", outcomes)
	}
	f.holds("a", "")
	f.holds("%20%3Cb%3E%20", "")
	f.holds("kept", "x")
	f.holds("versioned", "x")
}
