package s3

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/cond"
	"baton.example/baton/internal/s3/metadata"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/sts"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/object"
)

// download is a GET or HEAD of a file.
type download struct {
	*request
	conditions cond.Read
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
	if d.conditions, err = cond.ParseRead(&q.Exchange, cond.Own(), record.VersionRef{}, q.Now); err != nil {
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
	file, err := q.readFile(d.asRead())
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

// asRead allows an early pass only if all the bytes are sure to be wanted. It may be for a version that has been replaced,
// so the caller must have the right to read those (rule G7).
func (d *download) asRead() object.Read {
	read := object.Read{ToOpen: d.R.Method == http.MethodGet, Sealer: d.Sealer()}
	wantsAll := read.ToOpen && !d.ranged && d.part == 0 && d.conditions == (cond.Read{})
	if wantsAll && read.Sealer != nil && !d.isPublicsOnly() && d.policy().Allows(sts.GetObjectVersion, d.Bucket, d.Key) {
		read.Early = d
	}
	return read
}

// plan decides the response to a record: its status, and the bytes that it covers.
func (d *download) plan(r *record.Record) (status int, offset, length int64) {
	switch {
	case d.conditions.Failed(r):
		return http.StatusPreconditionFailed, 0, 0
	case d.conditions.Unchanged(r):
		return http.StatusNotModified, 0, 0
	case d.part > 0:
		return planPart(r, int(d.part))
	case !d.ranged || !d.conditions.AllowsRange(r):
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
	d.Set("Content-Type", metadata.DefaultContentType)
	if d.resumes == nil { // a ticket is for bytes alone
		metadata.Show(&d.Exchange, file.Meta.Headers)
		metadata.Show(&d.Exchange, overrides)
		d.setTags(file.Meta.Tags())
		d.setLock(file.Meta.Lock())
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

// answerDate returns the answer's Date, which is read from the clock once.
func (q *request) answerDate() time.Time {
	if q.date.IsZero() {
		q.date = q.Now().UTC()
	}
	return q.date
}

// setLastModified shows no date after the answer's own (RFC 9110, 8.8.2.1). A file has one if the clocks were ahead.
// Only just after a promotion may it show one, which the other site may have shown already.
func (q *request) setLastModified(r *record.Record) {
	shown := cond.Modified(r)
	if latest := q.Backend.Config().Site.LatestDate(q.answerDate()); shown.After(latest) {
		shown = latest
	}
	q.Set("Last-Modified", shown.Format(http.TimeFormat))
}

const (
	overridePrefix = "response-"
	storageClass   = "STANDARD"
)

// overrides returns the headers that the response-* parameters ask for.
func (q *request) overrides() ([]record.Header, error) {
	var headers []record.Header
	for _, p := range q.Query {
		wanted, ok := strings.CutPrefix(p.Name, overridePrefix)
		if !ok {
			continue
		}
		if q.isPublicsOnly() { // or a link could have any file shown as a page
			return nil, s3err.BadRequest("InvalidRequest", "The parameter "+p.Name+" needs a key that may read the file.")
		}
		if !httpguts.ValidHeaderFieldValue(p.Value) {
			return nil, s3err.InvalidArgument("The parameter " + p.Name + " is not valid as a header.")
		}
		for _, name := range metadata.ContentHeaders() {
			if strings.EqualFold(name, wanted) {
				headers = append(headers, record.Header{Name: name, Value: p.Value})
			}
		}
	}
	return headers, nil
}

// setChecksum sets the checksum of a file or of one of its parts, if there is one.
func (q *request) setChecksum(sum record.Header, of record.Meta) {
	if sum.Value != "" {
		q.Set(sum.Name, sum.Value)
		q.Set(checksum.TypeHeader, checksum.TypeOf(of))
	}
}
