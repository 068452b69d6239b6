package s3

import (
	"encoding/xml"
	"net/http"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
)

type listedPart struct {
	PartNumber   uint16
	LastModified string `xml:",omitempty"`
	ETag         string `xml:",omitempty"`
	Size         int64
	Checksum     checksum.Element
}

// partsPage is a page of ListParts or of GetObjectAttributes.
type partsPage struct {
	PartNumberMarker     int
	NextPartNumberMarker uint16
	MaxParts             int
	IsTruncated          bool
	Parts                []listedPart `xml:"Part"`
}

// add reports whether the page had room.
func (p *partsPage) add(part listedPart) bool {
	p.IsTruncated = len(p.Parts) == p.MaxParts
	if !p.IsTruncated {
		p.Parts, p.NextPartNumberMarker = append(p.Parts, part), part.PartNumber
	}
	return !p.IsTruncated
}

func newPartsPage(marker, limit string) (p partsPage, err error) {
	if p.PartNumberMarker, err = parseCount("The part number marker", marker, 0, maxParts); err != nil {
		return p, err
	}
	p.MaxParts, err = parseCount("The number of parts", limit, spec.MaxPageKeys, spec.MaxPageKeys)
	return p, err
}

func (q *request) listParts() error {
	page, err := newPartsPage(q.Query.Get("part-number-marker"), q.Query.Get("max-parts"))
	if err != nil {
		return err
	}
	u := q.upload()
	parts, headers, err := q.Multipart.Parts(q.caller, q.Bucket, u, uint16(page.PartNumberMarker+1), page.MaxParts+1)
	if err != nil {
		return err
	}
	q.setAbort(u.ID)
	for _, p := range parts {
		page.add(listedPart{
			p.Number, spec.XMLTime(time.Unix(0, p.Meta.Modified)), spec.Quoted(p.Meta.ETag), p.Blob.Size, checksum.ElementFor(checksum.Stored(p.Meta.Headers)),
		})
	}
	return q.respondXML(http.StatusOK, struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListPartsResult"`
		Bucket  string
		listedUpload
		partsPage
	}{Bucket: q.Bucket, listedUpload: newListedUpload(spec.EchoedKey(q.Key), u.ID, headers), partsPage: page})
}

type listedUpload struct {
	Key              spec.ExactText
	UploadID         string `xml:"UploadId"`
	Initiator, Owner *owner
	StorageClass     string
	Initiated        string
	scheme
}

func newListedUpload(key spec.ExactText, id record.UploadID, headers []record.Header) listedUpload {
	s, _ := schemeOf(headers)
	return listedUpload{key, uploadIDText(id), soleOwner(), soleOwner(), storageClass, spec.XMLTime(id.Created()), s}
}

type uploadList struct {
	XMLName            xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListMultipartUploadsResult"`
	Bucket             string
	KeyMarker          spec.ExactText
	UploadIDMarker     string `xml:"UploadIdMarker"`
	NextKeyMarker      spec.ExactText
	NextUploadIDMarker string `xml:"NextUploadIdMarker"`
	Prefix             spec.ExactText
	Delimiter          spec.ExactText `xml:",omitempty"`
	MaxUploads         int
	EncodingType       string `xml:",omitempty"`
	IsTruncated        bool
	Uploads            []listedUpload `xml:"Upload"`
	CommonPrefixes     []listedPrefix
}

// uploadAfter returns the least upload above one. The last byte of an id is random, so it may have to carry.
func uploadAfter(u record.Upload) record.Upload {
	for i := len(u.ID) - 1; i >= 0; i-- {
		u.ID[i]++
		if u.ID[i] != 0 {
			return u
		}
	}
	return record.Upload{File: u.File + "\x00"}
}

func (q *request) listUploads() error {
	marker, idMarker := q.Query.Get("key-marker"), q.Query.Get("upload-id-marker")
	w, names, err := q.newWalk(marker, "", "max-uploads")
	if err != nil {
		return err
	}
	l := uploadList{
		Bucket: q.Bucket, KeyMarker: names.encode(marker), UploadIDMarker: idMarker,
		Prefix: names.Prefix, Delimiter: names.Delimiter, MaxUploads: w.limit, EncodingType: names.EncodingType,
	}
	from := record.Upload{File: w.from}
	if marker != "" && idMarker != "" && w.commonPrefix(marker) == "" {
		id, ok := parseUploadID(idMarker)
		if !ok {
			return s3err.InvalidArgument("upload-id-marker is not an upload id.")
		}
		from = uploadAfter(record.Upload{File: marker, ID: id})
	}
	for more := true; more && !l.IsTruncated; {
		uploads, err := q.Multipart.Uploads(q.caller, q.Bucket, w.prefix, from, w.limit+1)
		if err != nil {
			return err
		}
		more = len(uploads) > w.limit
		for _, u := range uploads {
			if u.File < from.File {
				continue // under a common prefix that is listed already
			}
			l.IsTruncated = len(l.Uploads)+len(l.CommonPrefixes) == w.limit
			if l.IsTruncated {
				break
			}
			if p := w.commonPrefix(u.File); p != "" {
				w.skip(u.File)
				from, l.NextKeyMarker, l.NextUploadIDMarker = record.Upload{File: w.from}, names.encode(p), ""
				l.CommonPrefixes = append(l.CommonPrefixes, listedPrefix{l.NextKeyMarker})
			} else {
				from, l.NextKeyMarker, l.NextUploadIDMarker = uploadAfter(u.Upload), names.encode(u.File), uploadIDText(u.ID)
				l.Uploads = append(l.Uploads, newListedUpload(l.NextKeyMarker, u.ID, u.Headers))
			}
		}
	}
	return q.respondXML(http.StatusOK, l)
}
