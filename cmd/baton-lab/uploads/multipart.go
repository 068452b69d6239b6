package uploads

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
)

const (
	// The AWS CLI's defaults.
	partBytes = 8 << 20
	atOnce    = 10

	largeBytes = 32 * partBytes
	smallBytes = 100_000
	smallCount = 200
)

type upload struct {
	*store
	key, id *string
	parts   []types.CompletedPart
}

func (u *upload) create() error {
	out, err := u.next().CreateMultipartUpload(u.ctx, &s3.CreateMultipartUploadInput{Bucket: u.bucket, Key: u.key})
	if err == nil {
		u.id = out.UploadId
	}
	return err
}

// fill calls part for each run of a file's bytes, and notes the ETags that it returns.
func (u *upload) fill(size int, part func(number *int32, from, to int) (*string, error)) error {
	u.parts = make([]types.CompletedPart, (size+partBytes-1)/partBytes)
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i := range u.parts {
		p := &u.parts[i]
		p.PartNumber = aws.Int32(int32(i + 1))
		group.Go(func() (err error) {
			p.ETag, err = part(p.PartNumber, i*partBytes, min(size, (i+1)*partBytes))
			return err
		})
	}
	return group.Wait()
}

func (u *upload) send(body []byte) error {
	return u.fill(len(body), func(number *int32, from, to int) (*string, error) {
		out, err := u.next().UploadPart(u.ctx, &s3.UploadPartInput{Bucket: u.bucket, Key: u.key, UploadId: u.id, PartNumber: number, Body: bytes.NewReader(body[from:to])})
		if err != nil {
			return nil, err
		}
		return out.ETag, nil
	})
}

func (u *upload) copy(source *string) error {
	return u.fill(largeBytes, func(number *int32, from, to int) (*string, error) {
		out, err := u.next().UploadPartCopy(u.ctx, &s3.UploadPartCopyInput{
			Bucket: u.bucket, Key: u.key, UploadId: u.id, PartNumber: number, CopySource: source, CopySourceRange: aws.String(fmt.Sprintf("bytes=%d-%d", from, to-1)),
		})
		if err != nil {
			return nil, err
		}
		return out.CopyPartResult.ETag, nil
	})
}

func (u *upload) list() error {
	out, err := u.next().ListParts(u.ctx, &s3.ListPartsInput{Bucket: u.bucket, Key: u.key, UploadId: u.id})
	if err == nil && len(out.Parts) != len(u.parts) {
		err = fmt.Errorf("%d of %d parts are listed", len(out.Parts), len(u.parts))
	}
	return err
}

func (u *upload) complete() error {
	_, err := u.next().CompleteMultipartUpload(u.ctx, &s3.CompleteMultipartUploadInput{
		Bucket: u.bucket, Key: u.key, UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: u.parts},
	})
	return err
}

func (u *upload) abort() error {
	_, err := u.next().AbortMultipartUpload(u.ctx, &s3.AbortMultipartUploadInput{Bucket: u.bucket, Key: u.key, UploadId: u.id})
	return err
}

func (s *store) expect(key string, want []byte) error {
	out, err := s.next().GetObject(s.ctx, &s3.GetObjectInput{Bucket: s.bucket, Key: &key})
	if err != nil {
		return err
	}
	sum := crc32.NewIEEE()
	if _, err = io.CopyBuffer(sum, out.Body, make([]byte, 1<<20)); err == nil && sum.Sum32() != crc32.ChecksumIEEE(want) {
		err = fmt.Errorf("%s came back different", key)
	}
	return errors.Join(err, out.Body.Close())
}

func random(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.Read(body) // it never fails
	return body
}

func (s *store) largeFile() error {
	body, source := random(largeBytes), aws.String(*s.bucket+"/large")
	sent, copied := &upload{store: s, key: aws.String("large")}, &upload{store: s, key: aws.String("copied in parts")}
	if err := errors.Join(sent.create(), copied.create()); err != nil {
		return err
	}
	for _, step := range []struct {
		name string
		do   func() error
	}{
		{"send its parts", func() error { return sent.send(body) }},
		{"list its parts", sent.list},
		{"complete it", sent.complete},
		{"read it", func() error { return s.expect("large", body) }},
		{"copy it in parts", func() error { return copied.copy(source) }},
		{"copy it whole", func() error {
			_, err := s.next().CopyObject(s.ctx, &s3.CopyObjectInput{Bucket: s.bucket, Key: aws.String("copied"), CopySource: source})
			return err
		}},
	} {
		var took waits
		if err := took.time(step.do); err != nil {
			return err
		}
		report("256 MiB: "+step.name, took.summary().Max, "ms")
	}
	return errors.Join(copied.complete(), s.expect(*copied.key, body), s.expect("copied", body))
}

func (s *store) smallUploads() error {
	var creates, parts, completes, aborts, copies waits
	for i := range smallCount {
		body, u := random(smallBytes), &upload{store: s, key: aws.String(fmt.Sprint("small-", i))}
		err := errors.Join(creates.time(u.create), parts.time(func() error { return u.send(body) }))
		if err == nil && i%2 == 0 {
			err = aborts.time(u.abort)
		} else if err == nil {
			err = errors.Join(completes.time(u.complete), copies.time(func() error {
				_, err := s.next().CopyObject(s.ctx, &s3.CopyObjectInput{Bucket: s.bucket, Key: aws.String(*u.key + "-copy"), CopySource: aws.String(*s.bucket + "/" + *u.key)})
				return err
			}), s.expect(*u.key+"-copy", body))
		}
		if err != nil {
			return err
		}
	}
	for i, took := range []waits{creates, parts, completes, aborts, copies} {
		report("100 KB, median: "+[]string{"create", "send a part", "complete", "abort", "copy"}[i], took.summary().P50, "ms")
	}
	return nil
}
