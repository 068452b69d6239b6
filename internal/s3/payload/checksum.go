package payload

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"hash"
	"strings"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/transport"
)

// givenChecksum is the x-amz-checksum-* that a request gives for its body.
type givenChecksum struct {
	hash.Hash
	name     string // the header's, in lower case
	trailing bool
	want     []byte // if trailing, known only after the body; nil if the checksum is only to be computed
}

// parseChecksum returns nil if the request gives none.
func parseChecksum(x *transport.Exchange, signed *sigv4.Payload) (*givenChecksum, error) {
	var c *givenChecksum
	trailer := x.Header("X-Amz-Trailer")
	for _, a := range checksum.Algorithms() {
		value, trailing := x.Header(a.Header), strings.EqualFold(trailer, a.Header)
		if x.R.Header[a.Header] == nil && !trailing {
			continue
		}
		if c != nil || trailing && value != "" {
			return nil, s3err.BadRequest("InvalidRequest", "A request may give only one x-amz-checksum-*.")
		}
		c = &givenChecksum{Hash: a.New(), name: a.StoredName(), trailing: trailing}
		if !trailing {
			if err := c.expect(value); err != nil {
				return nil, err
			}
		}
	}
	switch named := cmp.Or(x.Header(checksum.SDKAlgorithmHeader), x.Header(checksum.AlgorithmHeader)); {
	case trailer != "" && (c == nil || !c.trailing):
		return nil, s3err.NotImplemented("the trailer " + trailer)
	case trailer != "" && !signed.Chunked:
		return nil, s3err.BadRequest("InvalidRequest", "x-amz-trailer needs an aws-chunked body.")
	case c == nil && x.R.ContentLength == 0: // minio-go names an algorithm even with nothing to check
	case named != "" && (c == nil || !strings.EqualFold(named, c.name[len(checksum.Prefix):])):
		return nil, s3err.BadRequest("InvalidRequest", "The request names a checksum algorithm, but gives no such checksum.")
	}
	return c, nil
}

func (c *givenChecksum) expect(value string) (err error) {
	if c.want, err = base64.StdEncoding.DecodeString(value); err != nil || len(c.want) != c.Size() {
		return s3err.BadRequest("BadDigest", "The value of "+c.name+" is not a checksum of that kind in base64.")
	}
	return nil
}

func (c *givenChecksum) verify() error {
	sum := c.Sum(nil)
	if c.want == nil && !c.trailing {
		c.want = sum
	} else if !bytes.Equal(sum, c.want) {
		return s3err.BadRequest("BadDigest", "The body does not match its "+c.name+".")
	}
	return nil
}

// AppendChecksum follows Finish. It adds the body's checksum, if that has one, to a record's headers.
func (b *Body) AppendChecksum(headers []record.Header) []record.Header {
	if b.checksum == nil {
		return headers
	}
	return append(headers, record.Header{Name: b.checksum.name, Value: base64.StdEncoding.EncodeToString(b.checksum.want)})
}
