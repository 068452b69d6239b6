package s3

import (
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/cond"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/server/upload"
)

const (
	objectSizeHeader = "X-Amz-Mp-Object-Size"
	// tagsPerPart allows for a part's number, its ETag, and its checksums, of which some clients also send the empty ones.
	tagsPerPart = 26
)

// completion is a CompleteMultipartUpload.
type completion struct {
	XMLName xml.Name    `xml:"CompleteMultipartUpload"`
	Parts   []namedPart `xml:"Part"`
	Unknown *xml.Name   `xml:",any"`

	etag      string
	partETags upload.PartETags
	// What the client expects of the file. Empty values are absent ones.
	checksum           record.Header
	checksumType, size string
}

type namedPart struct {
	PartNumber int
	ETag       string
	Checksums  []checksum.Element `xml:",any"`
}

func invalidPart(number int, problem string) error {
	return s3err.BadRequest("InvalidPart", fmt.Sprintf("Part %d %s.", number, problem))
}

// parseCompletion charges a document for the list of parts, before the body gives up its share.
func (q *request) parseCompletion(d *document) (*completion, error) {
	c := &completion{checksumType: q.Header(checksum.TypeHeader), size: q.Header(objectSizeHeader)}
	// Here a checksum header is about the file, and not about the request's body.
	for _, a := range checksum.Algorithms() {
		if q.R.Header[a.Header] == nil {
			continue
		} else if c.checksum.Name != "" {
			return nil, s3err.BadRequest("InvalidRequest", "A request may give only one x-amz-checksum-*.")
		}
		c.checksum = record.Header{Name: a.StoredName(), Value: q.Header(a.Header)}
		q.R.Header.Del(a.Header)
	}
	b, err := q.openBody(spec.MaxXMLBytes)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	if err := decodeXML(b, tagsPerPart*(maxParts+1), c); err != nil {
		return nil, err
	}
	if c.Unknown != nil || len(c.Parts) == 0 || len(c.Parts) > maxParts {
		return nil, s3err.BadRequest("MalformedXML", "CompleteMultipartUpload must hold from 1 to 10,000 Part elements, and nothing else.")
	}
	for i := 1; i < len(c.Parts); i++ {
		if c.Parts[i].PartNumber <= c.Parts[i-1].PartNumber {
			return nil, s3err.BadRequest("InvalidPartOrder", "The parts must be in ascending order of number, each named once.")
		}
	}
	sums := md5.New()
	c.partETags = make(upload.PartETags, len(c.Parts))
	for i := range c.Parts {
		p := &c.Parts[i]
		// An ETag that is no MD5 matches no part, which assemble reports if the upload exists.
		p.ETag = strings.Trim(strings.TrimSpace(p.ETag), `"`)
		c.partETags[uint16(p.PartNumber)] = p.ETag // assemble refuses a number that does not fit
		sum, _ := hex.DecodeString(p.ETag)
		sums.Write(sum)
	}
	c.etag = fmt.Sprintf("%x-%d", sums.Sum(nil), len(c.Parts))
	return c, d.grow(entryBytes * len(c.Parts))
}

// match returns the stored part that the request names.
func (p *namedPart) match(stored []upload.Part) (record.Part, error) {
	i, found := slices.BinarySearchFunc(stored, p.PartNumber, func(s upload.Part, n int) int { return cmp.Compare(int(s.Number), n) })
	if !found {
		return record.Part{}, invalidPart(p.PartNumber, "has not been uploaded")
	} else if stored[i].Meta.ETag != p.ETag {
		return record.Part{}, invalidPart(p.PartNumber, "has another ETag")
	}
	sum := checksum.Stored(stored[i].Meta.Headers)
	for _, given := range p.Checksums {
		if given.Value != "" && (given.XMLName.Local != checksum.ElementFor(sum).XMLName.Local || given.Value != sum.Value) {
			return record.Part{}, invalidPart(p.PartNumber, "was not uploaded with that "+given.XMLName.Local)
		}
	}
	part := stored[i].Part
	part.Checksum = sum.Value
	return part, nil
}

// assemble checks the request against what is stored, and returns the file's parts and headers.
func (c *completion) assemble(headers []record.Header, stored []upload.Part) ([]record.Part, []record.Header, error) {
	s, headers := schemeOf(headers)
	parts, size := make([]record.Part, len(c.Parts)), int64(0)
	for i := range c.Parts {
		var err error
		if parts[i], err = c.Parts[i].match(stored); err != nil {
			return nil, nil, err
		}
		size += parts[i].Blob.Size
	}
	for _, p := range parts[:len(parts)-1] {
		if p.Blob.Size < minPartBytes {
			return nil, nil, s3err.BadRequest("EntityTooSmall", fmt.Sprintf("Part %d has %d bytes. Every part but the last needs 5 MiB.", p.Number, p.Blob.Size))
		}
	}
	if c.size != "" && c.size != strconv.FormatInt(size, 10) {
		return nil, nil, s3err.BadRequest("InvalidRequest", fmt.Sprintf("The parts have %d bytes, which is not x-amz-mp-object-size.", size))
	}
	if s.Algorithm == "" {
		s = c.lateScheme(stored)
	}
	if c.checksumType != "" && !strings.EqualFold(c.checksumType, s.Type) {
		return nil, nil, s3err.BadRequest("BadDigest", "The upload was not created with that x-amz-checksum-type.")
	}
	var sum record.Header
	if s.Algorithm == "" {
		for i := range parts {
			parts[i].Checksum = "" // they need not be of one kind
		}
	} else {
		a, err := checksum.Named(s.Algorithm)
		if err != nil {
			return nil, nil, err
		}
		if sum, err = a.OfParts(s.Type, parts); err != nil {
			return nil, nil, err
		}
		headers = append(headers, sum)
	}
	// The count of parts that ends a composite checksum may be left out.
	bare, _, _ := strings.Cut(sum.Value, "-")
	switch given := c.checksum; {
	case given.Name != "" && given.Name != sum.Name:
		return nil, nil, s3err.BadRequest("InvalidRequest", "The upload was not created with the algorithm of "+given.Name+".")
	case given.Name != "" && given.Value != sum.Value && given.Value != bare:
		return nil, nil, s3err.BadRequest("BadDigest", "The file does not match its "+given.Name+".")
	}
	return parts, headers, nil
}

// lateScheme is for an upload that was created with none. Clients still say FULL_OBJECT, since S3 gives every file such a checksum.
// One that they give can be checked if it is a CRC that every stored part has too.
func (c *completion) lateScheme(stored []upload.Part) scheme {
	a, err := checksum.Named(strings.TrimPrefix(c.checksum.Name, strings.ToLower(checksum.Prefix)))
	lacks := func(p upload.Part) bool { return checksum.Stored(p.Meta.Headers).Name != c.checksum.Name }
	if err != nil || !a.IsCRC() || slices.ContainsFunc(stored, lacks) {
		return scheme{Type: checksum.FullObject}
	}
	return scheme{a.Name(), checksum.FullObject}
}

func (q *request) completeUpload() error {
	condition, err := cond.OfWrite(&q.Exchange)
	if err != nil {
		return err
	}
	d := document{q: q, group: q.Bucket}
	defer d.release()
	c, err := q.parseCompletion(&d)
	if err != nil {
		return err
	}
	order := upload.Completion{
		Bucket: q.Bucket, Upload: q.upload(), ETag: c.etag, PartETags: c.partETags,
		If: condition, Abandoned: q.Abandoned,
		Listed: func(parts int) error { return d.grow(max(entryBytes*parts-d.text, 0)) },
		Assemble: func(headers []record.Header, stored []upload.Part) ([]record.Part, record.Meta, error) {
			parts, headers, err := c.assemble(headers, stored)
			return parts, record.Meta{ETag: c.etag, Modified: q.Now().UnixNano(), Headers: headers}, err
		},
	}
	if order.Reserved, order.Since, err = q.ext.ReservationOfFile(&q.Exchange); err != nil {
		return err
	}
	file, err := q.Multipart.Complete(q.caller, order)
	if errors.Is(err, upload.ErrPartLost) {
		return s3err.BadRequest("InvalidPart", "The bytes of a part have been lost with their servers. Nothing was stored; upload the parts again.")
	} else if err != nil {
		return err
	}
	q.made = file.Version()
	q.setBallot(file.Origin)
	return q.respondXML(http.StatusOK, struct {
		XMLName          xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CompleteMultipartUploadResult"`
		Location, Bucket string
		Key              spec.ExactText
		ETag             string
		checksum.Shown
	}{Location: q.location(q.R.URL.Path), Bucket: q.Bucket, Key: spec.EchoedKey(q.Key), ETag: spec.Quoted(c.etag), Shown: checksum.ShownOf(file.Meta)})
}

// location returns the URL of a path on the host that the client has named.
func (q *request) location(path string) string {
	location := url.URL{Scheme: "http", Host: q.R.Host, Path: path}
	if q.R.TLS != nil || q.Header("X-Forwarded-Proto") == "https" {
		location.Scheme = "https"
	}
	return location.String()
}
