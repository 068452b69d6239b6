package s3

import (
	"encoding/xml"
	"net/http"
	"strings"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/cond"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/server/object"
)

const (
	attributesHeader = "X-Amz-Object-Attributes"
	maxPartsHeader   = "X-Amz-Max-Parts"
	partMarkerHeader = "X-Amz-Part-Number-Marker"
)

type objectParts struct {
	PartsCount int
	partsPage
}

func (q *request) getAttributes() error {
	page, err := newPartsPage(q.Header(partMarkerHeader), q.Header(maxPartsHeader))
	if err != nil {
		return err
	}
	conditions, err := cond.ParseRead(&q.Exchange, cond.Own(), record.VersionRef{}, q.Now)
	if err != nil {
		return err
	}
	file, err := q.readFile(object.Read{})
	switch {
	case err != nil:
		return err
	case conditions.Failed(&file.Record):
		return object.ErrPrecondition
	case conditions.Unchanged(&file.Record):
		return q.respond(http.StatusNotModified)
	}
	var result struct {
		XMLName      xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ GetObjectAttributesResponse"`
		ETag         string   `xml:",omitempty"`
		Checksum     *checksum.Shown
		ObjectParts  *objectParts
		StorageClass string `xml:",omitempty"`
		ObjectSize   *int64
	}
	for name := range strings.SplitSeq(q.Header(attributesHeader), ",") {
		switch strings.TrimSpace(name) {
		case "ETag":
			result.ETag = file.Meta.ETag
		case "Checksum":
			if sum := checksum.ShownOf(file.Meta); sum.ChecksumType != "" {
				result.Checksum = &sum
			}
		case "ObjectParts":
			result.ObjectParts = partsOf(&file.Record, page)
		case "StorageClass":
			result.StorageClass = storageClass
		case "ObjectSize":
			result.ObjectSize = &file.Size
		default:
			return s3err.InvalidArgument("x-amz-object-attributes must list some of ETag, Checksum, ObjectParts, StorageClass and ObjectSize.")
		}
	}
	q.setLastModified(&file.Record)
	q.setVersion(versionHeader, q.found, file.Version)
	return q.respondXML(http.StatusOK, result)
}

// partsOf numbers a file's parts from 1, as a read with partNumber does. It returns nil for a file that was sent whole.
func partsOf(r *record.Record, page partsPage) *objectParts {
	if r.Manifest == nil {
		return nil
	}
	parts := r.Manifest.Parts
	for i := page.PartNumberMarker; i < len(parts); i++ {
		if !page.add(listedPart{PartNumber: uint16(i + 1), Size: parts[i].Blob.Size, Checksum: checksum.ElementFor(partChecksum(r, parts[i]))}) {
			break
		}
	}
	return &objectParts{len(parts), page}
}

func partChecksum(r *record.Record, p record.Part) record.Header {
	return record.Header{Name: checksum.Stored(r.Meta.Headers).Name, Value: p.Checksum}
}
