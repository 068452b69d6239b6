package remote

import (
	"context"
	"encoding/hex"
	"encoding/xml"
	"net/http"
	"strconv"
	"strings"
)

type attributes struct {
	XMLName xml.Name `xml:"GetObjectAttributesResponse"`
	More    bool     `xml:"ObjectParts>IsTruncated"`
	Sizes   []int64  `xml:"ObjectParts>Part>Size"`
}

func (*attributes) check() error { return nil }

// PartSizes asks Baton for the parts of the version that has this ETag. It returns ErrChanged if that version has gone.
func (s *Store) PartSizes(ctx context.Context, file Read, etag string) (sizes []int64, _ error) {
	c := Call{Method: http.MethodGet, Bucket: file.Bucket, Key: file.Key, Query: ofVersion(file.Version)}
	c.Query.Set("attributes", "")
	c.Header = http.Header{"X-Amz-Object-Attributes": {"ObjectParts"}, "If-Match": {`"` + etag + `"`}}
	for {
		c.Header.Set("X-Amz-Part-Number-Marker", strconv.Itoa(len(sizes)))
		page, _, err := fetch[attributes](ctx, s, c)
		if status := StatusOf(err); status == http.StatusPreconditionFailed || status == http.StatusNotFound {
			return nil, ErrChanged
		} else if err != nil {
			return nil, err
		}
		sizes = append(sizes, page.Sizes...)
		if !page.More || len(page.Sizes) == 0 {
			return sizes, nil
		}
	}
}

// ETag returns the ETag that S3 gives to a file of the parts that the store has received.
func (u *Upload) ETag() string {
	var sums []byte
	for _, part := range u.parts {
		sum, _ := hex.DecodeString(strings.Trim(part.ETag, `"`)) // what is no MD5 gives an ETag that matches none
		sums = append(sums, sum...)
	}
	return ETagOfParts(sums)
}

// AskingForChecksum turns a multipart file's headers into those that begin an upload of it. In place of its checksum
// they name the algorithm and the type, so the store works out the same one from the same parts.
func AskingForChecksum(stored http.Header) http.Header {
	header := stored.Clone()
	for name, values := range (File{Header: stored}).Headers(IsChecksum) {
		header.Del(name)
		header.Set("X-Amz-Checksum-Algorithm", strings.ToUpper(strings.TrimPrefix(name, "X-Amz-Checksum-")))
		header.Set("X-Amz-Checksum-Type", "FULL_OBJECT")
		if strings.Contains(values[0], "-") { // the count of parts follows
			header.Set("X-Amz-Checksum-Type", "COMPOSITE")
		}
	}
	return header
}
