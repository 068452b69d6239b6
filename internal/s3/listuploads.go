package s3

import (
	"encoding/xml"
	"net/http"
	"time"

	"baton.example/baton/internal/proto/record"
)

type listedPart struct {
	PartNumber   uint16
	LastModified string `xml:",omitempty"`
	ETag         string `xml:",omitempty"`
	Size         int64
	Checksum     checksumElement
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
	p.MaxParts, err = parseCount("The number of parts", limit, maxPageKeys, maxPageKeys)
	return p, err
}

func (q *request) listParts() error {
	page, err := newPartsPage(q.query.Get("part-number-marker"), q.query.Get("max-parts"))
	if err != nil {
		return err
	}
	u := q.upload()
	parts, headers, err := q.Multipart.Parts(q.caller, q.bucket, u, uint16(page.PartNumberMarker+1), page.MaxParts+1)
	if err != nil {
		return err
	}
	for _, p := range parts {
		page.add(listedPart{
			p.Number, xmlTime(time.Unix(0, p.Meta.Modified)), quoted(p.Meta.ETag), p.Blob.Size, elementFor(storedChecksum(p.Meta.Headers)),
		})
	}
	return q.respondXML(http.StatusOK, struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListPartsResult"`
		Bucket  string
		listedUpload
		partsPage
	}{Bucket: q.bucket, listedUpload: newListedUpload(q.echoedKey(), u.ID, headers), partsPage: page})
}

type listedUpload struct {
	Key              exactText
	UploadID         string `xml:"UploadId"`
	Initiator, Owner *owner
	StorageClass     string
	Initiated        string
	scheme
}

func newListedUpload(key exactText, id record.UploadID, headers []record.Header) listedUpload {
	s, _ := schemeOf(headers)
	return listedUpload{key, uploadIDText(id), soleOwner(), soleOwner(), storageClass, xmlTime(id.Created()), s}
}

type uploadList struct {
	XMLName            xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListMultipartUploadsResult"`
	Bucket             string
	KeyMarker          exactText
	UploadIDMarker     string `xml:"UploadIdMarker"`
	NextKeyMarker      exactText
	NextUploadIDMarker string `xml:"NextUploadIdMarker"`
	Prefix             exactText
	Delimiter          exactText `xml:",omitempty"`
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
	marker, idMarker := q.query.Get("key-marker"), q.query.Get("upload-id-marker")
	w, names, err := q.newWalk(marker, "", "max-uploads")
	if err != nil {
		return err
	}
	l := uploadList{
		Bucket: q.bucket, KeyMarker: names.encode(marker), UploadIDMarker: idMarker,
		Prefix: names.Prefix, Delimiter: names.Delimiter, MaxUploads: w.limit, EncodingType: names.EncodingType,
	}
	from := record.Upload{File: w.from}
	if marker != "" && idMarker != "" && w.commonPrefix(marker) == "" {
		id, ok := parseUploadID(idMarker)
		if !ok {
			return invalidArgument("upload-id-marker is not an upload id.")
		}
		from = uploadAfter(record.Upload{File: marker, ID: id})
	}
	for more := true; more && !l.IsTruncated; {
		uploads, err := q.Multipart.Uploads(q.caller, q.bucket, w.prefix, from, w.limit+1)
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
