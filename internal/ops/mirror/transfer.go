package mirror

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	// inMemory is the size up to which a part waits in memory. A larger one waits in the state's directory.
	inMemory = 4 << 20
	// largestPart is S3's limit.
	largestPart = 5 << 30
)

// errAgain marks what another try may mend, and the SDK cannot retry.
var errAgain = errors.New("the transfer failed")

var md5ETag = regexp.MustCompile(`^[0-9a-f]{32}(-[0-9]+)?$`)

// transfer copies one version of one file. Nothing appears at the destination unless all of it has matched its ETag.
type transfer struct {
	*Mirror
	bucket, key string
	// ifMatch and ifNoneMatch are conditions on the destination's file.
	ifMatch, ifNoneMatch *string
	// forParts is for the calls that begin an upload and send its parts, and forCommit for the one that makes the file appear.
	forParts, forCommit []func(*s3.Options)
	// mayCommit, when set, is asked once all of the source's file has been read. It gets the ETag and the size that S3 would give the copy.
	mayCommit func(context.Context, look) error

	source version
}

// part is some of a file, or all of it. Its MD5 was taken before it could rest on a disk, and the destination checks that.
type part struct {
	io.ReadSeeker
	size     int64
	md5      []byte
	checksum http.Header
	file     *os.File
	numbered bool // the store has said that this is one of several
}

func (p *part) close() {
	if p.file != nil {
		_ = p.file.Close() // it has no name, and nobody reads it again
	}
}

func (p *part) contentMD5() *string { return aws.String(base64.StdEncoding.EncodeToString(p.md5)) }

// run copies the version that has this ETag, and returns the ETag of the copy.
func (t *transfer) run(ctx context.Context, etag string) (string, error) {
	if err := t.keepUp(ctx); err != nil {
		return "", err
	}
	_, suffix, _ := strings.Cut(etag, "-")
	var number *int32
	if md5ETag.MatchString(etag) && suffix != "" {
		number = aws.Int32(1)
	}
	first, err := t.fetch(ctx, etag, number)
	if err != nil {
		return "", err
	}
	defer first.close()
	// A store that does not know parts by number has sent the whole file.
	if parts, _ := strconv.Atoi(suffix); number != nil && (first.size < t.source.Size || parts == 1 || first.numbered) {
		return t.putParts(ctx, first, int32(parts))
	}
	sent := look{ETag: fmt.Sprintf("%x", first.md5), Size: first.size}
	if number == nil {
		err = t.verify(sent)
	}
	if err != nil {
		return "", err
	}
	if err := t.checkCommit(ctx, sent); err != nil {
		return "", err
	}
	put, err := t.To.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &t.bucket, Key: &t.key, Body: first, ContentLength: &first.size, ContentMD5: first.contentMD5(), IfMatch: t.ifMatch, IfNoneMatch: t.ifNoneMatch,
	}, append(slices.Clip(t.forCommit), sending(t.source.headers), sending(first.checksum))...)
	if err != nil {
		return "", fmt.Errorf("writing: %w", err)
	}
	return strings.Trim(aws.ToString(put.ETag), `"`), nil
}

func (t *transfer) checkCommit(ctx context.Context, sent look) error {
	if t.mayCommit == nil {
		return nil
	}
	return t.mayCommit(ctx, sent)
}

func (t *transfer) verify(read look) error {
	if read.Size != t.source.Size || read.ETag != t.source.ETag && md5ETag.MatchString(t.source.ETag) && !t.source.encrypted {
		return fmt.Errorf("%w: the source's bytes do not match its size or ETag", errAgain)
	}
	return nil
}

// fetch reads a part, or with no number the whole file.
func (t *transfer) fetch(ctx context.Context, etag string, number *int32) (*part, error) {
	in := &s3.GetObjectInput{Bucket: &t.bucket, Key: &t.key, PartNumber: number}
	answer, err := t.From.GetObject(ctx, in, sending(http.Header{"X-Amz-Checksum-Mode": {"ENABLED"}}))
	if statusOf(err) == http.StatusNotFound || statusOf(err) == http.StatusRequestedRangeNotSatisfiable {
		return nil, fmt.Errorf("%w: the file has changed meanwhile", errAgain)
	} else if err != nil {
		return nil, fmt.Errorf("reading: %w", err)
	}
	defer answer.Body.Close()
	headers := rawHeaders(answer.ResultMetadata)
	read := versionOf(headers)
	if read.ETag != etag {
		return nil, fmt.Errorf("%w: the file has changed meanwhile", errAgain)
	}
	if !t.source.exists() {
		t.source = read
	}
	p := &part{size: aws.ToInt64(answer.ContentLength), checksum: http.Header{}, numbered: answer.PartsCount != nil}
	for name, values := range headers {
		if strings.HasPrefix(name, "X-Amz-Checksum-") && name != "X-Amz-Checksum-Type" && number == nil {
			p.checksum[name] = values
		}
	}
	if p.size > largestPart {
		return nil, errors.New("it is over 5 GiB, and the source does not send it in parts")
	}
	digest := md5.New()
	if err := p.fill(io.TeeReader(answer.Body, digest), t.State); err != nil {
		p.close()
		return nil, fmt.Errorf("%w: %w", errAgain, err)
	}
	p.md5 = digest.Sum(nil)
	return p, nil
}

func (p *part) fill(body io.Reader, dir string) (err error) {
	if p.size <= inMemory {
		data := make([]byte, p.size)
		p.ReadSeeker = bytes.NewReader(data)
		_, err = io.ReadFull(body, data)
		return err
	}
	if p.file, err = os.CreateTemp(dir, "part"); err != nil {
		return err
	}
	if err := os.Remove(p.file.Name()); err != nil {
		return err
	}
	p.ReadSeeker = io.NewSectionReader(p.file, 0, p.size)
	_, err = io.CopyN(p.file, body, p.size)
	return err
}

func (t *transfer) putParts(ctx context.Context, first *part, count int32) (etag string, err error) {
	options := append(slices.Clip(t.forParts), sending(t.source.headers))
	created, err := t.To.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &t.bucket, Key: &t.key}, options...)
	if err != nil {
		return "", fmt.Errorf("writing: %w", err)
	}
	u := &upload{transfer: t, id: created.UploadId, digests: md5.New()}
	defer func() {
		if err != nil {
			u.abort(ctx)
		}
	}()
	if err := u.send(ctx, first); err != nil {
		return "", err
	}
	for number := int32(2); number <= count; number++ {
		next, err := u.fetchNext(ctx, number)
		if err != nil {
			return "", err
		}
		err = u.send(ctx, next)
		next.close()
		if err != nil {
			return "", err
		}
	}
	sent := look{ETag: fmt.Sprintf("%x-%d", u.digests.Sum(nil), count), Size: u.size}
	if err := t.verify(sent); err != nil {
		return "", err
	}
	if err := t.checkCommit(ctx, sent); err != nil {
		return "", err
	}
	completed, err := t.To.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &t.bucket, Key: &t.key, UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: u.parts}, IfMatch: t.ifMatch, IfNoneMatch: t.ifNoneMatch,
	}, t.forCommit...)
	if err != nil {
		return "", fmt.Errorf("writing: %w", err)
	}
	return strings.Trim(aws.ToString(completed.ETag), `"`), nil
}

// upload is a multipart upload at the destination.
type upload struct {
	*transfer
	id      *string
	parts   []types.CompletedPart
	digests hash.Hash // of the parts' MD5s
	size    int64
}

// fetchNext does not ask for an empty last part, of which a store can send no range.
func (u *upload) fetchNext(ctx context.Context, number int32) (*part, error) {
	if u.size == u.source.Size {
		return &part{ReadSeeker: bytes.NewReader(nil), md5: md5.New().Sum(nil)}, nil
	}
	return u.fetch(ctx, u.source.ETag, &number)
}

func (u *upload) send(ctx context.Context, p *part) error {
	number := int32(len(u.parts) + 1)
	sent, err := u.To.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: &u.bucket, Key: &u.key, UploadId: u.id, PartNumber: &number, Body: p, ContentLength: &p.size, ContentMD5: p.contentMD5(),
	}, u.forParts...)
	if err != nil {
		return fmt.Errorf("writing: %w", err)
	}
	u.parts, u.size = append(u.parts, types.CompletedPart{PartNumber: &number, ETag: sent.ETag}), u.size+p.size
	u.digests.Write(p.md5)
	return nil
}

// abort is tried after an interruption too. If it fails, the upload stays until the store expires it.
func (u *upload) abort(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
	defer cancel()
	_, _ = u.To.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &u.bucket, Key: &u.key, UploadId: u.id})
}
