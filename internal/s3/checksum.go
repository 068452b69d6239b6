package s3

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/xml"
	"hash"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"

	"baton.example/baton/internal/proto/record"
)

const (
	checksumPrefix     = "X-Amz-Checksum-"
	checksumModeHeader = checksumPrefix + "Mode"
	checksumTypeHeader = checksumPrefix + "Type"
	algorithmHeader    = checksumPrefix + "Algorithm" // minio-go's name for the next
	sdkAlgorithmHeader = "X-Amz-Sdk-Checksum-Algorithm"
	fullObject         = "FULL_OBJECT"
	composite          = "COMPOSITE"
)

type checksumAlgorithm struct {
	header     string
	new        func() hash.Hash
	polynomial polynomial // zero unless it is a CRC
}

func checksumAlgorithms() [10]checksumAlgorithm {
	return [...]checksumAlgorithm{
		{checksumPrefix + "Crc32", func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
		{checksumPrefix + "Crc32c", func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli},
		{checksumPrefix + "Crc64nvme", func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME},
		{checksumPrefix + "Sha1", sha1.New, 0},
		{checksumPrefix + "Sha256", sha256.New, 0},
		{checksumPrefix + "Sha512", sha512.New, 0},
		{checksumPrefix + "Md5", md5.New, 0},
		{checksumPrefix + "Xxhash64", func() hash.Hash { return xxhash.New() }, 0},
		{checksumPrefix + "Xxhash3", func() hash.Hash { return xxh3.New() }, 0},
		{checksumPrefix + "Xxhash128", func() hash.Hash { return xxh3.New128() }, 0},
	}
}

func knownChecksumHeader(name string) bool {
	all := checksumAlgorithms()
	return name == checksumModeHeader || name == checksumTypeHeader || name == algorithmHeader ||
		slices.ContainsFunc(all[:], func(a checksumAlgorithm) bool { return a.header == name })
}

func (a checksumAlgorithm) name() string { return strings.ToUpper(a.header[len(checksumPrefix):]) }

func (a checksumAlgorithm) storedName() string { return strings.ToLower(a.header) }

func algorithmNamed(name string) (checksumAlgorithm, error) {
	for _, a := range checksumAlgorithms() {
		if strings.EqualFold(name, a.name()) {
			return a, nil
		}
	}
	return checksumAlgorithm{}, badRequest("InvalidRequest", "x-amz-checksum-algorithm must be CRC32, CRC32C, CRC64NVME, SHA1, SHA256, SHA512, MD5, XXHASH64, XXHASH3 or XXHASH128.")
}

// multipartTypes returns the ways in which S3 makes a file's checksum of its parts', the default first.
func (a checksumAlgorithm) multipartTypes() []string {
	switch a.polynomial {
	case 0:
		return []string{composite}
	case crc64nvme.NVME:
		return []string{fullObject}
	}
	return []string{composite, fullObject}
}

func isChecksum(h record.Header) bool { return strings.HasPrefix(h.Name, "x-amz-checksum-") }

// storedChecksum returns the checksum among a record's headers, or the zero Header.
func storedChecksum(headers []record.Header) record.Header {
	if i := slices.IndexFunc(headers, isChecksum); i >= 0 {
		return headers[i]
	}
	return record.Header{}
}

// checksumTypeOf tells a composite checksum by the count of parts that ends it. Base64 has no "-".
func checksumTypeOf(meta record.Meta) string {
	switch sum := storedChecksum(meta.Headers); {
	case sum.Name == "":
		return ""
	case strings.Contains(sum.Value, "-"):
		return composite
	}
	return fullObject
}

// setChecksum sets the checksum of a file or of one of its parts, if there is one.
func (q *request) setChecksum(sum record.Header, of record.Meta) {
	if sum.Value != "" {
		q.set(sum.Name, sum.Value)
		q.set(checksumTypeHeader, checksumTypeOf(of))
	}
}

// checksumElement is a checksum in XML, such as <ChecksumCRC32>. One with no value is left out.
type checksumElement struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

func elementFor(sum record.Header) checksumElement {
	return checksumElement{xml.Name{Local: "Checksum" + strings.ToUpper(sum.Name[min(len(checksumPrefix), len(sum.Name)):])}, sum.Value}
}

func (c checksumElement) MarshalXML(e *xml.Encoder, _ xml.StartElement) error {
	if c.Value == "" {
		return nil
	}
	return e.EncodeElement(c.Value, xml.StartElement{Name: c.XMLName})
}

// fileChecksum is a file's checksum and its type in XML.
type fileChecksum struct {
	Checksum     checksumElement
	ChecksumType string `xml:",omitempty"`
}

func fileChecksumOf(meta record.Meta) fileChecksum {
	return fileChecksum{elementFor(storedChecksum(meta.Headers)), checksumTypeOf(meta)}
}

// checksum is the x-amz-checksum-* that a request gives for its body.
type checksum struct {
	hash.Hash
	name     string // the header's, in lower case
	trailing bool
	want     []byte // if trailing, known only after the body; nil if the checksum is only to be computed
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
		c = &checksum{Hash: a.new(), name: a.storedName(), trailing: trailing}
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
		return badRequest("BadDigest", "The value of "+c.name+" is not a checksum of that kind in base64.")
	}
	return nil
}

func (c *checksum) verify() error {
	sum := c.Sum(nil)
	if c.want == nil && !c.trailing {
		c.want = sum
	} else if !bytes.Equal(sum, c.want) {
		return badRequest("BadDigest", "The body does not match its "+c.name+".")
	}
	return nil
}

func (c *checksum) value() string { return base64.StdEncoding.EncodeToString(c.want) }
