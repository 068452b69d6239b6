package s3

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/object"
)

// download is a GET or HEAD of a file.
type download struct {
	*request
	conditions readConditions
	ranged     bool
	span       spec.Range
	part       uint16 // if not zero, the part to read, counted from 1 whatever numbers the upload gave

	memory budget.Share
}

// getObject serves GetObject and HeadObject.
func (q *request) getObject() error {
	d := &download{request: q, ranged: q.Header("Range") != ""}
	overrides, err := q.overrides()
	if err != nil {
		return err
	}
	if d.conditions, err = q.parseReadConditions(ownConditions()); err != nil {
		return err
	}
	if d.ranged {
		// As in S3, several ranges or a malformed one get the whole file. The status 200 says so.
		d.span, err = spec.ParseRange(q.Header("Range"))
		d.ranged = err == nil
	}
	if q.Query.Has(spec.PartNumberParam) {
		if d.ranged {
			return s3err.BadRequest("InvalidRequest", "A request may give Range or partNumber, not both.")
		} else if d.part, err = q.partNumber(); err != nil {
			return err
		}
	}
	file, err := q.readFile(q.R.Method == http.MethodGet)
	if err != nil {
		return err
	}
	if q.R.Method != http.MethodGet {
		return d.send(file, nil, overrides)
	}
	defer d.memory.Release()
	body, err := d.open(file)
	for errors.Is(err, object.ErrReread) {
		body, err = d.open(file)
	}
	if err != nil {
		return err
	}
	return d.send(file, body, overrides)
}

// plan decides the response to a record: its status, and the bytes that it covers.
func (d *download) plan(r *record.Record) (status int, offset, length int64) {
	switch {
	case d.conditions.failed(r):
		return http.StatusPreconditionFailed, 0, 0
	case d.conditions.unchanged(r):
		return http.StatusNotModified, 0, 0
	case d.part > 0:
		return planPart(r, int(d.part))
	case !d.ranged || !d.conditions.allowsRange(r):
		return http.StatusOK, 0, r.Size
	}
	if offset, length = d.span.Within(r.Size); length == 0 {
		return http.StatusRequestedRangeNotSatisfiable, 0, 0
	}
	return http.StatusPartialContent, offset, length
}

// planPart takes a file that was sent whole as its own only part.
func planPart(r *record.Record, part int) (status int, offset, length int64) {
	switch {
	case r.Manifest == nil && part == 1:
		length = r.Size
	case r.Manifest == nil || part > len(r.Manifest.Parts):
		return http.StatusBadRequest, 0, 0
	default:
		for _, p := range r.Manifest.Parts[:part] {
			offset, length = offset+length, p.Blob.Size
		}
	}
	if length == 0 {
		return http.StatusOK, 0, 0 // no Content-Range can say "nothing"
	}
	return http.StatusPartialContent, offset, length
}

// checksum returns that of the bytes sent, if one is stored. SDKs check whatever body they get against it.
func (d *download) checksum(r *record.Record, status int) record.Header {
	switch {
	case status == http.StatusNotModified:
	case d.part > 0 && r.Manifest != nil:
		return partChecksum(r, r.Manifest.Parts[d.part-1])
	case d.part > 0 || status == http.StatusOK:
		return checksum.Stored(r.Meta.Headers)
	}
	return record.Header{}
}

// open reserves memory for the first blob of the answer, and for reading ahead if that takes no wait.
// This is the one moment at which the size is known and no bytes are held yet.
func (d *download) open(file *object.File) (_ blob.Stream, err error) {
	d.Watch.Enter(transport.StepBytes)
	_, offset, length := d.plan(&file.Record)
	d.memory.Release()
	if d.memory, err = d.AdmitDownload(length); err != nil || length == 0 {
		return nil, err
	}
	return file.Open(offset, length, !d.memory.TryReadAhead(length-record.MaxBlobSize))
}

func (d *download) send(file *object.File, body blob.Stream, overrides []record.Header) error {
	status, offset, length := d.plan(&file.Record)
	reign := d.Backend.Config().Site.ShownReign()
	d.Set(extension.VersionHeader, reign.Version(file.CurrentSince()))
	if first := file.VersionID(); first != file.CurrentSince() {
		d.Set(extension.FirstVersionHeader, reign.Version(first))
	}
	d.setVersion(versionHeader, d.found, file.Version)
	if !d.Query.Has(spec.VersionParam) {
		d.setExpiration(file.Meta.Modified)
	}
	switch status {
	case http.StatusPreconditionFailed:
		return object.ErrPrecondition
	case http.StatusBadRequest:
		return invalidPart(int(d.part), "is past the file's last")
	case http.StatusRequestedRangeNotSatisfiable:
		d.Set("Content-Range", fmt.Sprintf("bytes */%d", file.Size))
		return s3err.New(status, "InvalidRange", "The range holds no byte of the file.")
	case http.StatusPartialContent:
		d.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, file.Size))
	}
	d.Set("ETag", spec.Quoted(file.Meta.ETag))
	d.setLastModified(&file.Record)
	d.Set("Accept-Ranges", "bytes")
	d.Set("Content-Length", strconv.FormatInt(length, 10))
	d.Set("Content-Type", defaultContentType)
	if d.resumes == nil { // a ticket is for bytes alone
		d.setStored(file.Meta.Headers)
		d.setStored(overrides)
		d.setTags(file.Meta.Tags())
	}
	if d.Header(checksum.ModeHeader) == "ENABLED" {
		d.setChecksum(d.checksum(&file.Record, status), file.Meta)
	}
	if d.part > 0 && file.Manifest != nil {
		d.Set("X-Amz-Mp-Parts-Count", strconv.Itoa(len(file.Manifest.Parts)))
	}
	d.ext.GiveTicket(&d.Exchange, d.downloader(), file.Meta.ETag, offset, length)
	_ = d.respond(status)
	if body == nil {
		return nil
	}
	if n, err := d.SendBody(body, length, &d.memory); err != nil || n != length {
		if !d.Abandoned() {
			d.Log.Warn("download cut short", "bucket", d.Bucket, "sent", n, "of", length, "error", err)
		}
		d.HangUp()
	}
	return nil
}
