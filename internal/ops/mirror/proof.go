package mirror

import (
	"context"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"baton.example/baton/internal/proto/api"
)

var md5ETag = regexp.MustCompile(`^([[:xdigit:]]{32})(?:-([1-9][0-9]{0,4}))?$`)

// partsIn reports whether an ETag has the form that S3 makes from MD5s, and of how many parts. A plain PUT has none.
func partsIn(etag string) (count int, ofMD5s bool) {
	match := md5ETag.FindStringSubmatch(etag)
	if match == nil || strings.Trim(match[1], "0") == "" {
		return 0, false
	}
	count, _ = strconv.Atoi(match[2]) // zero if there is no suffix
	if count > mostParts {
		return 0, false
	}
	return count, true
}

// verdict is what an ETag says about the bytes that were read.
type verdict uint8

const (
	proven verdict = iota
	damaged
	// unproven bytes must be read a second time.
	unproven
)

// judge compares the source's ETag with the one that S3 would make of the bytes that were read.
// opaque is set if the source is known to make its ETags in another way.
func judge(etag, computed string, parts layout, opaque bool) verdict {
	count, ofMD5s := partsIn(etag)
	switch {
	case strings.EqualFold(etag, computed):
		return proven
	case ofMD5s && !opaque && (count == 0 || parts.sure):
		return damaged
	}
	return unproven
}

// hidesMD5 reports whether a file is encrypted in a way that changes its ETag. S3's default, AES256, does not.
func hidesMD5(header http.Header) bool {
	return strings.HasPrefix(header.Get("X-Amz-Server-Side-Encryption"), "aws:kms")
}

// prove fails unless the bytes that were read, which have this ETag and digest, are those of the source's file.
func (t *transfer) prove(ctx context.Context, parts layout, etag string, first digest) error {
	switch judge(t.original.ETag, etag, parts, t.OpaqueETags || hidesMD5(t.original.Header)) {
	case proven:
		return nil
	case damaged:
		return errDamaged
	case unproven:
	}
	second, err := digestOf(ctx, t.From, api.File{Bucket: t.write.Bucket, Key: t.write.Key}, t.original.Look)
	if err != nil {
		return broken(err)
	}
	if second != first {
		return errUnsteady
	}
	return nil
}
