package test

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/crc64nvme"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/ops/local"
)

const minPart = 5 << 20

// upload is a multipart upload, whose calls may each go to another server.
type upload struct {
	bucket, key, id string
	algorithm       types.ChecksumAlgorithm
	parts           []types.CompletedPart
}

func (u user) createUpload(bucket, key string, algorithm types.ChecksumAlgorithm, kind types.ChecksumType) (*upload, error) {
	out, err := u.sdk.CreateMultipartUpload(u.ctx, &s3.CreateMultipartUploadInput{
		Bucket: &bucket, Key: &key, ChecksumAlgorithm: algorithm, ChecksumType: kind, ContentType: aws.String("video/mp4"),
	})
	if err != nil {
		return nil, err
	}
	return &upload{bucket: bucket, key: key, id: *out.UploadId, algorithm: algorithm}, nil
}

// sendPart numbers parts 2, 4, 6 and so on, since S3 allows gaps.
func (u user) sendPart(up *upload, body []byte) error {
	number := int32(2 * (len(up.parts) + 1))
	out, err := u.sdk.UploadPart(u.ctx, &s3.UploadPartInput{
		Bucket: &up.bucket, Key: &up.key, UploadId: &up.id, PartNumber: &number, Body: bytes.NewReader(body), ChecksumAlgorithm: up.algorithm,
	})
	if err == nil {
		up.parts = append(up.parts, types.CompletedPart{PartNumber: &number, ETag: out.ETag, ChecksumCRC32: out.ChecksumCRC32})
	}
	return err
}

func (u user) sendParts(bucket, key string, bodies ...[]byte) (*upload, error) {
	up, err := u.createUpload(bucket, key, "", "")
	for i := 0; i < len(bodies) && err == nil; i++ {
		err = u.sendPart(up, bodies[i])
	}
	return up, err
}

func (u user) complete(up *upload, adjust ...func(*s3.CompleteMultipartUploadInput)) error {
	in := &s3.CompleteMultipartUploadInput{
		Bucket: &up.bucket, Key: &up.key, UploadId: &up.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: slices.Clone(up.parts)},
	}
	for _, f := range adjust {
		f(in)
	}
	_, err := u.sdk.CompleteMultipartUpload(u.ctx, in)
	return err
}

func (u user) abort(up *upload) error {
	_, err := u.sdk.AbortMultipartUpload(u.ctx, &s3.AbortMultipartUploadInput{Bucket: &up.bucket, Key: &up.key, UploadId: &up.id})
	return err
}

func (u user) copy(bucket, from, to string) error {
	_, err := u.sdk.CopyObject(u.ctx, &s3.CopyObjectInput{Bucket: &bucket, Key: &to, CopySource: aws.String(bucket + "/" + sigv4.EscapePath(from))})
	return err
}

func TestMultipartCalls(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	for bucket, test := range map[string]func(*testing.T, user, string){
		"checksums": testPartChecksums, "refusals": testRefusedCompletes, "listings": testUploadListings, "copies": testPartCopies,
		"keys": testAnyKey, "resent": testAnEarlierSendingIsNamed,
	} {
		must(t, c.user("s1").createBucket(bucket))
		t.Run(bucket, func(t *testing.T) { test(t, c.user("s2"), bucket) })
	}
}

func digest(h hash.Hash, runs ...[]byte) []byte {
	h.Write(slices.Concat(runs...))
	return h.Sum(nil)
}

func testPartChecksums(t *testing.T, u user, bucket string) {
	parts := [][]byte{content(1, minPart+3), content(2, 77)}
	whole, text := slices.Concat(parts...), base64.StdEncoding.EncodeToString
	for algorithm, newHash := range map[types.ChecksumAlgorithm]func() hash.Hash{
		"CRC32": func() hash.Hash { return crc32.NewIEEE() }, "CRC64NVME": func() hash.Hash { return crc64nvme.New() },
		"CRC32C": func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, "SHA1": sha1.New, "SHA256": sha256.New,
	} {
		for kind, want := range map[types.ChecksumType]string{
			"FULL_OBJECT": text(digest(newHash(), whole)),
			"COMPOSITE":   text(digest(newHash(), digest(newHash(), parts[0]), digest(newHash(), parts[1]))) + "-2",
		} {
			up, err := u.createUpload(bucket, "film", algorithm, kind)
			if kind == "FULL_OBJECT" && algorithm[0] == 'S' || kind == "COMPOSITE" && algorithm == "CRC64NVME" {
				wantCode(t, fmt.Sprint(algorithm, kind), "InvalidRequest", err)
				continue
			}
			must(t, err)
			must(t, errors.Join(u.sendPart(up, parts[0]), u.sendPart(up, parts[1]), u.complete(up), u.expect(bucket, "film", whole)))
			for part, sum := range map[*int32]string{nil: want, aws.Int32(2): text(digest(newHash(), parts[1]))} {
				got, err := u.sdk.HeadObject(u.ctx, &s3.HeadObjectInput{Bucket: &bucket, Key: &up.key, PartNumber: part, ChecksumMode: "ENABLED"})
				must(t, err)
				sums := aws.ToStringSlice([]*string{got.ChecksumCRC32, got.ChecksumCRC32C, got.ChecksumCRC64NVME, got.ChecksumSHA1, got.ChecksumSHA256})
				etag := fmt.Sprintf(`"%x-2"`, digest(md5.New(), digest(md5.New(), parts[0]), digest(md5.New(), parts[1])))
				if !slices.Contains(sums, sum) || got.ChecksumType != kind || *got.ETag != etag || *got.ContentType != "video/mp4" {
					t.Errorf("%s %s: got %q %s %s %s, want %s and %s", algorithm, kind, sums, got.ChecksumType, *got.ETag, *got.ContentType, sum, etag)
				}
			}
		}
	}
	for _, c := range []struct {
		in   s3.GetObjectInput
		want []byte
	}{
		{s3.GetObjectInput{PartNumber: aws.Int32(1)}, parts[0]},
		{s3.GetObjectInput{PartNumber: aws.Int32(2)}, parts[1]},
		{s3.GetObjectInput{Range: aws.String("bytes=-80")}, whole[len(whole)-80:]},
	} {
		c.in.Bucket, c.in.Key = &bucket, aws.String("film")
		out, err := u.sdk.GetObject(u.ctx, &c.in)
		must(t, err)
		got, err := io.ReadAll(out.Body)
		must(t, errors.Join(err, out.Body.Close()))
		if !bytes.Equal(got, c.want) {
			t.Errorf("%s brought the wrong bytes", *out.ContentRange)
		}
	}
}

// No refusal may harm the upload, which is completed in the end.
func testRefusedCompletes(t *testing.T, u user, bucket string) {
	type input = s3.CompleteMultipartUploadInput
	first, old := content(1, minPart), []byte("old")
	up, err := u.createUpload(bucket, "film", "CRC32", "FULL_OBJECT")
	must(t, err)
	must(t, errors.Join(u.put(bucket, "film", old), u.sendPart(up, first), u.sendPart(up, []byte("draft"))))
	draft := up.parts[1]
	up.parts = up.parts[:1]
	must(t, errors.Join(u.sendPart(up, []byte("end")), u.sendPart(up, nil)))
	wantCode(t, "a small part before the last", "EntityTooSmall", u.complete(up))
	up.parts = up.parts[:2]
	for _, c := range []struct {
		code   string
		adjust func(*input)
	}{
		{"InvalidPart", func(in *input) { in.MultipartUpload.Parts[1].ETag = up.parts[0].ETag }},
		{"InvalidPart", func(in *input) { in.MultipartUpload.Parts[1].PartNumber = aws.Int32(5) }},
		{"InvalidPart", func(in *input) { in.MultipartUpload.Parts[1].ChecksumCRC32 = draft.ChecksumCRC32 }},
		{"InvalidPartOrder", func(in *input) { slices.Reverse(in.MultipartUpload.Parts) }},
		{"MalformedXML", func(in *input) { in.MultipartUpload.Parts = nil }},
		{"BadDigest", func(in *input) { in.ChecksumCRC32 = draft.ChecksumCRC32 }},
		{"InvalidRequest", func(in *input) { in.MpuObjectSize = aws.Int64(minPart) }},
		{"PreconditionFailed", func(in *input) { in.IfNoneMatch = aws.String("*") }},
		{"PreconditionFailed", func(in *input) { in.IfMatch = draft.ETag }},
		{"NoSuchUpload", func(in *input) { in.Key = aws.String("another") }},
		{"NoSuchUpload", func(in *input) { in.UploadId = aws.String("nonsense") }},
	} {
		wantCode(t, "Complete", c.code, u.complete(up, c.adjust))
		must(t, u.expect(bucket, "film", old))
	}
	must(t, u.complete(up, func(in *input) { in.IfMatch = aws.String(fmt.Sprintf("%x", md5.Sum(old))) }))
	must(t, u.complete(up, func(in *input) { in.IfNoneMatch = aws.String("*") })) // a retry finds its own file
	wantCode(t, "Abort", "NoSuchUpload", u.abort(up))
	wantCode(t, "a late part", "NoSuchUpload", u.sendPart(up, old))
	must(t, errors.Join(u.expect(bucket, "film", append(first, "end"...)), u.delete(bucket, "film")))
	wantCode(t, "Complete after a delete", "NoSuchUpload", u.complete(up))
}

// A sending that was held up may land on top of the one that its client means.
func testAnEarlierSendingIsNamed(t *testing.T, u user, bucket string) {
	up, err := u.sendParts(bucket, "resent", []byte("meant"))
	must(t, err)
	meant := up.parts[0]
	up.parts = nil
	must(t, u.sendPart(up, []byte("landed last")))
	up.parts[0] = meant
	must(t, errors.Join(u.complete(up), u.expect(bucket, "resent", []byte("meant"))))
}

func testUploadListings(t *testing.T, u user, bucket string) {
	var ids []string
	var last *upload
	for _, key := range []string{"a", "a", "a\x00", "a\x00\x01", "a/1", "a/2", "b", "b"} {
		var err error
		last, err = u.sendParts(bucket, key, []byte("1"), []byte("22"), []byte("333"))
		must(t, err)
		ids = append(ids, last.id)
	}
	for delimiter, want := range map[string][]string{"": ids, "/": slices.Concat(ids[:4], []string{"a/"}, ids[6:])} {
		var got []string
		in := &s3.ListMultipartUploadsInput{Bucket: &bucket, Delimiter: &delimiter, MaxUploads: aws.Int32(1), EncodingType: "url"}
		for more := true; more && len(got) <= len(want); {
			page, err := u.sdk.ListMultipartUploads(u.ctx, in)
			must(t, err)
			for _, up := range page.Uploads {
				got = append(got, *up.UploadId)
			}
			for _, p := range page.CommonPrefixes {
				got = append(got, *p.Prefix)
			}
			marker, err := url.PathUnescape(*page.NextKeyMarker)
			must(t, err)
			more, in.KeyMarker, in.UploadIdMarker = *page.IsTruncated, &marker, page.NextUploadIdMarker
		}
		if !slices.Equal(got, want) {
			t.Errorf("with the delimiter %q: got %q, want %q", delimiter, got, want)
		}
	}
	var sizes []int64
	for pages := s3.NewListPartsPaginator(u.sdk, &s3.ListPartsInput{Bucket: &bucket, Key: &last.key, UploadId: &last.id, MaxParts: aws.Int32(2)}); pages.HasMorePages(); {
		page, err := pages.NextPage(u.ctx)
		must(t, err)
		for _, p := range page.Parts {
			sizes = append(sizes, *p.Size)
		}
	}
	if !slices.Equal(sizes, []int64{1, 2, 3}) {
		t.Errorf("the parts have the sizes %v", sizes)
	}
	files, err := u.sdk.ListObjectVersions(u.ctx, &s3.ListObjectVersionsInput{Bucket: &bucket})
	must(t, err)
	if len(files.Versions) > 0 {
		t.Errorf("%q is listed as a file", *files.Versions[0].Key)
	}
	must(t, errors.Join(u.deleteBucket(bucket), u.createBucket(bucket)))
	wantCode(t, "a part for a deleted bucket's upload", "NoSuchUpload", u.sendPart(last, nil))
}

func testPartCopies(t *testing.T, u user, bucket string) {
	source := content(1, minPart+100)
	must(t, u.put(bucket, "source", source))
	up, err := u.createUpload(bucket, "film", "CRC32", "")
	must(t, err)
	copyPart := func(span, etag string) error {
		number := int32(len(up.parts) + 1)
		out, err := u.sdk.UploadPartCopy(u.ctx, &s3.UploadPartCopyInput{
			Bucket: &bucket, Key: &up.key, UploadId: &up.id, PartNumber: &number,
			CopySource: aws.String(bucket + "/source"), CopySourceRange: &span, CopySourceIfMatch: &etag,
		})
		if err == nil {
			up.parts = append(up.parts, types.CompletedPart{PartNumber: &number, ETag: out.CopyPartResult.ETag, ChecksumCRC32: out.CopyPartResult.ChecksumCRC32})
		}
		return err
	}
	wantCode(t, "past the end", "InvalidRange", copyPart(fmt.Sprint("bytes=0-", len(source)), "*"))
	wantCode(t, "another ETag", "PreconditionFailed", copyPart("bytes=0-1", "other"))
	wantCode(t, "onto itself", "InvalidRequest", u.copy(bucket, "source", "source"))
	must(t, errors.Join(copyPart(fmt.Sprint("bytes=100-", len(source)-1), "*"), copyPart("bytes=0-99", "*"), u.complete(up), u.copy(bucket, "film", "copy")))
	must(t, u.expect(bucket, "copy", slices.Concat(source[100:], source[:100])))
}

func testAnyKey(t *testing.T, u user, bucket string) {
	keys := []string{"\x00", "\x00\x01", " ", "%2F+&?#", "../a", "/", "a\r\n", "a//b/", strings.Repeat("k", 1023), "ÿu", "\uffff", "\U0010ffff"}
	var want, got []string
	for i, key := range keys {
		up, err := u.sendParts(bucket, key, content(i, 100))
		must(t, err)
		must(t, errors.Join(u.complete(up), u.copy(bucket, key, key+"~"), u.expect(bucket, key+"~", content(i, 100))))
		want = append(want, key, key+"~")
	}
	for in, more := (&s3.ListObjectVersionsInput{Bucket: &bucket, EncodingType: "url", MaxKeys: aws.Int32(5)}), true; more && len(got) <= len(want); {
		page, err := u.sdk.ListObjectVersions(u.ctx, in)
		must(t, err)
		for _, v := range page.Versions {
			key, err := url.PathUnescape(*v.Key)
			must(t, err)
			got, in.KeyMarker = append(got, key), &key
		}
		more, in.VersionIdMarker = *page.IsTruncated, page.NextVersionIdMarker
	}
	slices.Sort(want)
	if !slices.Equal(got, want) {
		t.Errorf("listed %.20q, want %.20q", got, want)
	}
}

func TestAbandonedUploadsExpire(t *testing.T) {
	share(t)
	const bucket = "films"
	c := startCluster(t, local.Options{Servers: 3, Settings: []string{"grace=1s", "upload-expiry=10s"}})
	u := c.user("s1")
	must(t, u.createBucket(bucket))
	kept, err := u.sendParts(bucket, "kept", content(2, 1000), content(3, 50_000))
	must(t, err)
	kept.parts = kept.parts[:1]
	must(t, u.complete(kept))
	abandoned, err := u.sendParts(bucket, "abandoned", content(1, 100_000))
	must(t, err)
	c.eventually(func() error {
		open, err := u.sdk.ListMultipartUploads(u.ctx, &s3.ListMultipartUploadsInput{Bucket: aws.String(bucket)})
		if err == nil && len(open.Uploads) > 0 {
			err = errors.New("an upload is still open")
		}
		return err
	})
	wantCode(t, "Complete", "NoSuchUpload", u.complete(abandoned))
	c.awaitUsage(bucket, 1, 1000)
	must(t, u.expect(bucket, "kept", content(2, 1000)))
}
