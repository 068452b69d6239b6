// Package checksum has the algorithms of x-amz-checksum-*, and the forms in which a checksum is stored and shown.
package checksum

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"hash"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/s3err"
)

// The headers that are about checksums, and the two types of a multipart file's.
const (
	Prefix             = "X-Amz-Checksum-"
	ModeHeader         = Prefix + "Mode"
	TypeHeader         = Prefix + "Type"
	AlgorithmHeader    = Prefix + "Algorithm" // minio-go's name for the next
	SDKAlgorithmHeader = "X-Amz-Sdk-Checksum-Algorithm"
	FullObject         = "FULL_OBJECT"
	Composite          = "COMPOSITE"
)

// Algorithm is one kind of checksum.
type Algorithm struct {
	Header     string
	New        func() hash.Hash
	polynomial polynomial // zero unless it is a CRC
}

// Algorithms returns all that S3 has.
func Algorithms() [10]Algorithm {
	return [...]Algorithm{
		{Prefix + "Crc32", func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
		{Prefix + "Crc32c", func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli},
		{Prefix + "Crc64nvme", func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME},
		{Prefix + "Sha1", sha1.New, 0},
		{Prefix + "Sha256", sha256.New, 0},
		{Prefix + "Sha512", sha512.New, 0},
		{Prefix + "Md5", md5.New, 0},
		{Prefix + "Xxhash64", func() hash.Hash { return xxhash.New() }, 0},
		{Prefix + "Xxhash3", func() hash.Hash { return xxh3.New() }, 0},
		{Prefix + "Xxhash128", func() hash.Hash { return xxh3.New128() }, 0},
	}
}

// IsKnownHeader reports whether a canonical x-amz-checksum-* is one of S3's.
func IsKnownHeader(name string) bool {
	all := Algorithms()
	return name == ModeHeader || name == TypeHeader || name == AlgorithmHeader ||
		slices.ContainsFunc(all[:], func(a Algorithm) bool { return a.Header == name })
}

// Name is as in x-amz-checksum-algorithm.
func (a Algorithm) Name() string { return strings.ToUpper(a.Header[len(Prefix):]) }

// StoredName is that of the header in a record.
func (a Algorithm) StoredName() string { return strings.ToLower(a.Header) }

// Named ignores letter case.
func Named(name string) (Algorithm, error) {
	for _, a := range Algorithms() {
		if strings.EqualFold(name, a.Name()) {
			return a, nil
		}
	}
	return Algorithm{}, s3err.BadRequest("InvalidRequest", "x-amz-checksum-algorithm must be CRC32, CRC32C, CRC64NVME, SHA1, SHA256, SHA512, MD5, XXHASH64, XXHASH3 or XXHASH128.")
}

// MultipartTypes returns the ways in which S3 makes a file's checksum of its parts', the default first.
func (a Algorithm) MultipartTypes() []string {
	switch a.polynomial {
	case 0:
		return []string{Composite}
	case crc64nvme.NVME:
		return []string{FullObject}
	}
	return []string{Composite, FullObject}
}

// Is reports whether one of a record's headers is its checksum.
func Is(h record.Header) bool { return strings.HasPrefix(h.Name, "x-amz-checksum-") }

// Stored returns the checksum among a record's headers, or the zero Header.
func Stored(headers []record.Header) record.Header {
	if i := slices.IndexFunc(headers, Is); i >= 0 {
		return headers[i]
	}
	return record.Header{}
}

// TypeOf tells a composite checksum by the count of parts that ends it. Base64 has no "-".
func TypeOf(meta record.Meta) string {
	switch sum := Stored(meta.Headers); {
	case sum.Name == "":
		return ""
	case strings.Contains(sum.Value, "-"):
		return Composite
	}
	return FullObject
}

// Element is a checksum in XML, such as <ChecksumCRC32>. One with no value is left out.
type Element struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

// ElementFor takes a stored header.
func ElementFor(sum record.Header) Element {
	return Element{xml.Name{Local: "Checksum" + strings.ToUpper(sum.Name[min(len(Prefix), len(sum.Name)):])}, sum.Value}
}

// MarshalXML implements xml.Marshaler.
func (c Element) MarshalXML(e *xml.Encoder, _ xml.StartElement) error {
	if c.Value == "" {
		return nil
	}
	return e.EncodeElement(c.Value, xml.StartElement{Name: c.XMLName})
}

// Shown is a file's checksum and its type in XML.
type Shown struct {
	Checksum     Element
	ChecksumType string `xml:",omitempty"`
}

// ShownOf is zero for a file that has no checksum.
func ShownOf(meta record.Meta) Shown {
	return Shown{ElementFor(Stored(meta.Headers)), TypeOf(meta)}
}

// OfParts returns a file's checksum from those of its parts.
func (a Algorithm) OfParts(checksumType string, parts []record.Part) (record.Header, error) {
	ofSums := a.New()
	whole := make([]byte, ofSums.Size())
	for _, p := range parts {
		sum, err := base64.StdEncoding.DecodeString(p.Checksum)
		if err != nil || len(sum) != len(whole) {
			return record.Header{}, fmt.Errorf("part %d was stored without its %s", p.Number, a.Name())
		}
		if checksumType == Composite {
			ofSums.Write(sum)
		} else {
			whole = a.polynomial.join(whole, sum, p.Blob.Size)
		}
	}
	if checksumType == Composite {
		return record.Header{Name: a.StoredName(), Value: fmt.Sprint(base64.StdEncoding.EncodeToString(ofSums.Sum(nil)), "-", len(parts))}, nil
	}
	return record.Header{Name: a.StoredName(), Value: base64.StdEncoding.EncodeToString(whole)}, nil
}

// IsCRC reports whether the sum of a whole can be made from those of its parts.
func (a Algorithm) IsCRC() bool { return a.polynomial != 0 }
