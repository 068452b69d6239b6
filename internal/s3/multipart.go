package s3

import (
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/payload"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/upload"
)

// Multipart is what the front end needs of a coordinator for multipart uploads.
type Multipart interface {
	CreateUpload(c access.Caller, bucket, key string, headers []record.Header, r *coord.Reservation) (record.UploadID, error)
	Resume(c access.Caller, bucket string, u record.Upload) (upload.InProgress, error)
	Parts(c access.Caller, bucket string, u record.Upload, from uint16, limit int) ([]upload.Part, []record.Header, error)
	Uploads(c access.Caller, bucket, prefix string, from record.Upload, limit int) ([]upload.Open, error)
	Complete(access.Caller, upload.Completion) (record.Record, error)
	Abort(c access.Caller, bucket string, u record.Upload) error
}

const (
	maxParts     = 10000
	minPartBytes = 5 << 20 // of every part but the last

	// uploadIDFormat starts every upload id. It also keeps an id from looking like a flag on a command line.
	uploadIDFormat = "1."
)

func uploadIDText(id record.UploadID) string {
	return uploadIDFormat + base64.RawURLEncoding.EncodeToString(id[:])
}

func parseUploadID(text string) (id record.UploadID, ok bool) {
	encoded, ok := strings.CutPrefix(text, uploadIDFormat)
	raw, err := base64.RawURLEncoding.DecodeString(encoded)
	if !ok || err != nil || len(raw) != len(id) {
		return id, false
	}
	return record.UploadID(raw), true
}

// upload returns the upload that the request names. A malformed id becomes zero, which no upload has.
func (q *request) upload() record.Upload {
	id, _ := parseUploadID(q.Query.Get(spec.UploadIDParam))
	return record.Upload{File: q.Key, ID: id}
}

func (q *request) partNumber() (uint16, error) {
	n, err := strconv.ParseUint(q.Query.Get(spec.PartNumberParam), 10, 16)
	if err != nil || n < 1 || n > maxParts {
		return 0, s3err.InvalidArgument("partNumber must be a number from 1 to 10000.")
	}
	return uint16(n), nil
}

// scheme is how an upload's checksum is made. The zero scheme makes none.
type scheme struct {
	Algorithm string `xml:"ChecksumAlgorithm,omitempty"`
	Type      string `xml:"ChecksumType,omitempty"`
}

// schemeOf splits an upload's headers into its checksum scheme and the headers that its file will have.
func schemeOf(headers []record.Header) (s scheme, rest []record.Header) {
	for _, h := range headers {
		switch h.Name {
		case checksum.AlgorithmHeader:
			s.Algorithm = h.Value
		case checksum.TypeHeader:
			s.Type = h.Value
		default:
			rest = append(rest, h)
		}
	}
	return s, rest
}

func (q *request) parseScheme() (scheme, error) {
	s := scheme{strings.ToUpper(q.Header(checksum.AlgorithmHeader)), strings.ToUpper(q.Header(checksum.TypeHeader))}
	if s == (scheme{}) {
		return s, nil
	}
	a, err := checksum.Named(s.Algorithm)
	if err != nil {
		return s, err
	}
	types := a.MultipartTypes()
	if s.Type == "" {
		s.Type = types[0]
	} else if !slices.Contains(types, s.Type) {
		return s, s3err.BadRequest("InvalidRequest", "With "+s.Algorithm+", x-amz-checksum-type must be "+strings.Join(types, " or ")+".")
	}
	return s, nil
}

func (q *request) createUpload() error {
	headers, err := q.headersOfNewFile()
	if err != nil {
		return err
	}
	s, err := q.parseScheme()
	if err != nil {
		return err
	}
	var chosen []record.Header
	if s.Algorithm != "" {
		chosen = []record.Header{{Name: checksum.AlgorithmHeader, Value: s.Algorithm}, {Name: checksum.TypeHeader, Value: s.Type}}
	}
	reserved, err := q.ext.Reservation(&q.Exchange)
	if err != nil {
		return err
	}
	id, err := q.Multipart.CreateUpload(q.caller, q.Bucket, q.Key, append(headers, chosen...), reserved)
	if err != nil {
		return err
	}
	q.setAbort(id)
	for _, h := range chosen {
		q.Set(h.Name, h.Value)
	}
	return q.respondXML(http.StatusOK, struct {
		XMLName  xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ InitiateMultipartUploadResult"`
		Bucket   string
		Key      spec.ExactText
		UploadID string `xml:"UploadId"`
	}{Bucket: q.Bucket, Key: spec.EchoedKey(q.Key), UploadID: uploadIDText(id)})
}

// storePart stores the body that open returns as the request's part. No byte is read for an upload that has ended.
func (q *request) storePart(open func() (*payload.Body, error)) (meta record.Meta, err error) {
	number, err := q.partNumber()
	if err != nil {
		return meta, err
	}
	reserved, once, err := q.ext.ReservationOfFile(&q.Exchange)
	if err != nil {
		return meta, err
	}
	upload, err := q.Multipart.Resume(q.caller, q.Bucket, q.upload())
	if err != nil {
		return meta, err
	}
	b, err := open()
	if err != nil {
		return meta, err
	}
	defer b.Close()
	if s, _ := schemeOf(upload.Headers()); s.Algorithm != "" {
		if err := b.NeedChecksum(s.Algorithm); err != nil {
			return meta, err
		}
	}
	stage := func(w object.Write) (object.Staged, error) { return upload.Stage(number, w) }
	_, err = q.store(stage, object.Write{Abandoned: q.Abandoned, Reserved: reserved, Since: once}, b, &meta)
	return meta, err
}

func (q *request) uploadPart() error {
	if err := q.requireLength(); err != nil {
		return err
	}
	meta, err := q.storePart(func() (*payload.Body, error) { return q.openBody(spec.MaxObjectBytes) })
	if err != nil {
		return err
	}
	q.Set("ETag", spec.Quoted(meta.ETag))
	if sum := checksum.Stored(meta.Headers); sum.Name != "" {
		q.Set(sum.Name, sum.Value)
	}
	return q.respond(http.StatusOK)
}

func (q *request) abortUpload() error {
	if err := q.Multipart.Abort(q.caller, q.Bucket, q.upload()); err != nil {
		return err
	}
	return q.respond(http.StatusNoContent)
}
