package s3

import (
	"bytes"
	"cmp"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"strings"

	"github.com/minio/crc64nvme"
)

const (
	checksumPrefix     = "X-Amz-Checksum-"
	checksumModeHeader = checksumPrefix + "Mode"
	checksumTypeHeader = checksumPrefix + "Type"
	algorithmHeader    = checksumPrefix + "Algorithm" // minio-go's name for the next
	sdkAlgorithmHeader = "X-Amz-Sdk-Checksum-Algorithm"
	fullObject         = "FULL_OBJECT"
)

type checksumAlgorithm struct {
	header string
	new    func() hash.Hash
}

func checksumAlgorithms() [5]checksumAlgorithm {
	return [...]checksumAlgorithm{
		{checksumPrefix + "Crc32", func() hash.Hash { return crc32.NewIEEE() }},
		{checksumPrefix + "Crc32c", func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }},
		{checksumPrefix + "Crc64nvme", func() hash.Hash { return crc64nvme.New() }},
		{checksumPrefix + "Sha1", sha1.New},
		{checksumPrefix + "Sha256", sha256.New},
	}
}

// checksum is the x-amz-checksum-* that a request gives for its body.
type checksum struct {
	hash.Hash
	name     string // the header's, in lower case
	trailing bool
	want     []byte // if trailing, known only after the body
}

// parseChecksum returns nil if the request gives none.
func (q *request) parseChecksum() (*checksum, error) {
	var c *checksum
	trailer := q.header("X-Amz-Trailer")
	for _, a := range checksumAlgorithms() {
		value, trailing := q.header(a.header), strings.EqualFold(trailer, a.header)
		if q.r.Header[a.header] == nil && !trailing {
			continue
		}
		if c != nil || trailing && value != "" {
			return nil, badRequest("InvalidRequest", "A request may give only one x-amz-checksum-*.")
		}
		c = &checksum{Hash: a.new(), name: strings.ToLower(a.header), trailing: trailing}
		if !trailing {
			if err := c.expect(value); err != nil {
				return nil, err
			}
		}
	}
	switch named := cmp.Or(q.header(sdkAlgorithmHeader), q.header(algorithmHeader)); {
	case trailer != "" && (c == nil || !c.trailing):
		return nil, notImplemented("the trailer " + trailer)
	case trailer != "" && !q.payload.Chunked:
		return nil, badRequest("InvalidRequest", "x-amz-trailer needs an aws-chunked body.")
	case c == nil && q.r.ContentLength == 0: // minio-go names an algorithm even with nothing to check
	case named != "" && (c == nil || !strings.EqualFold(named, c.name[len(checksumPrefix):])):
		return nil, badRequest("InvalidRequest", "The request names a checksum algorithm, but gives no such checksum.")
	}
	return c, nil
}

func (c *checksum) expect(value string) (err error) {
	if c.want, err = base64.StdEncoding.DecodeString(value); err != nil || len(c.want) != c.Size() {
		return badRequest("InvalidRequest", "The value of "+c.name+" is not a checksum of that kind in base64.")
	}
	return nil
}

func (c *checksum) verify() error {
	if !bytes.Equal(c.Sum(nil), c.want) {
		return badRequest("BadDigest", "The body does not match its "+c.name+".")
	}
	return nil
}

func (c *checksum) value() string { return base64.StdEncoding.EncodeToString(c.want) }
