package s3

import (
	"fmt"
	"net/http"
	"strconv"

	"baton.example/baton/internal/coord"
	"baton.example/baton/internal/record"
	"baton.example/baton/internal/s3/extension"
)

// download is a GET or HEAD of a file.
type download struct {
	*request
	conditions readConditions
	ranged     bool
	span       byteRange

	memory  share
	refusal error // why pick got no memory
}

// getObject serves GetObject and HeadObject.
func (q *request) getObject() error {
	d := &download{request: q, ranged: q.header("Range") != ""}
	overrides, err := q.overrides()
	if err != nil {
		return err
	}
	if d.conditions, err = q.parseReadConditions(); err != nil {
		return err
	}
	if d.ranged {
		if d.span, err = parseRange(q.header("Range")); err != nil {
			return err
		}
	}
	read := coord.Read{Bucket: q.bucket, Key: q.key}
	if q.r.Method == http.MethodGet {
		read.Range = d.pick
		defer d.memory.release()
	}
	file, err := q.Backend.Read(read)
	if err != nil {
		return err
	}
	if d.refusal != nil {
		return d.refusal
	}
	return d.send(file, overrides)
}

// plan decides the response to a record: its status, and the bytes that it covers.
func (d *download) plan(r *record.Record) (status int, offset, length int64) {
	switch {
	case d.conditions.failed(r):
		return http.StatusPreconditionFailed, 0, 0
	case d.conditions.unchanged(r):
		return http.StatusNotModified, 0, 0
	case !d.ranged || !d.conditions.allowsRange(r):
		return http.StatusOK, 0, r.Size
	}
	if offset, length = d.span.within(r.Size); length == 0 {
		return http.StatusRequestedRangeNotSatisfiable, 0, 0
	}
	return http.StatusPartialContent, offset, length
}

// pick is the one moment at which the size is known and no bytes are held yet, so admission happens here.
func (d *download) pick(r *record.Record) (offset, length int64) {
	_, offset, length = d.plan(r)
	d.memory.release()
	if d.memory, d.refusal = d.downloads.admit(d.r.Context(), d.bucket, length); d.refusal != nil {
		return 0, 0
	}
	return offset, length
}

func (d *download) send(file *coord.File, overrides []record.Header) error {
	status, offset, length := d.plan(&file.Record)
	d.set(extension.VersionHeader, file.Origin.String())
	switch status {
	case http.StatusPreconditionFailed:
		return coord.ErrPrecondition
	case http.StatusRequestedRangeNotSatisfiable:
		d.set("Content-Range", fmt.Sprintf("bytes */%d", file.Size))
		return &apiError{status, "InvalidRange", "The range holds no byte of the file."}
	case http.StatusPartialContent:
		d.set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, file.Size))
	}
	d.set("ETag", quoted(file.Meta.ETag))
	d.set("Last-Modified", modified(&file.Record).Format(http.TimeFormat))
	d.set("Accept-Ranges", "bytes")
	d.set("Content-Length", strconv.FormatInt(length, 10))
	d.set("Content-Type", "binary/octet-stream")
	// SDKs check whatever body they get against a checksum, so only the whole file may carry one.
	d.setStored(file.Meta.Headers, status == http.StatusOK && d.header(checksumModeHeader) == "ENABLED")
	d.setStored(overrides, false)
	_ = d.respond(status)
	if file.Body == nil {
		return nil
	}
	if n, err := file.Body.WriteTo(d.request); err != nil || n != length {
		if !d.abandoned() {
			d.Log.Warn("download cut short", "bucket", d.bucket, "sent", n, "of", length, "error", err)
		}
		// The status has gone out. Only a broken connection can still tell the client that this is not the file.
		panic(http.ErrAbortHandler)
	}
	return nil
}
