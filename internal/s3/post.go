package s3

import (
	"encoding/xml"
	"net/http"
	"net/url"
	"strings"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
)

// postObject stores a form's file. A write needs its size first, which a form does not state, so the file waits in the spool.
func (q *request) postObject() error {
	if q.claim.Form == nil {
		return s3err.BadRequest("RequestIsNotMultiPartContent", "A POST to a bucket must be multipart/form-data, with no query.")
	}
	q.Key = q.claim.Form.Fields.Get("Key")
	spooled := q.NewQueue()
	defer spooled.Reset()
	file, size, err := q.claim.Form.Receive(&q.Exchange, &spooled, func(err error) {
		q.log().Warn("cannot spool a form's file", "bucket", q.Bucket, "error", err)
	})
	if err != nil {
		return err
	}
	if q.R.Header[extension.ReservationHeader] == nil { // it needs the tail's date to begin in time
		if err := q.placeAtLastByte(nil); err != nil {
			return err
		}
	}
	q.R.ContentLength = size
	etag, err := q.storeFile(file)
	if err != nil {
		return err
	}
	return q.answerForm(etag)
}

func (q *request) answerForm(etag string) error {
	location := q.location(strings.TrimSuffix(q.R.URL.Path, "/") + "/" + q.Key)
	fields := q.claim.Form.Fields
	if next := q.claim.Form.Redirect(); next != nil {
		added := "bucket=" + q.Bucket + "&key=" + url.QueryEscape(q.Key) + "&etag=" + url.QueryEscape(spec.Quoted(etag))
		next.RawQuery = strings.TrimPrefix(next.RawQuery+"&"+added, "&")
		q.Set("Location", next.String())
		return q.respond(http.StatusSeeOther)
	}
	q.Set("Location", location)
	switch fields.Get("success_action_status") {
	case "200":
		return q.respond(http.StatusOK)
	case "201":
		return q.respondXML(http.StatusCreated, struct {
			XMLName          xml.Name `xml:"PostResponse"`
			Location, Bucket string
			Key              spec.ExactText
			ETag             string
		}{Location: location, Bucket: q.Bucket, Key: spec.EchoedKey(q.Key), ETag: spec.Quoted(etag)})
	}
	return q.respond(http.StatusNoContent)
}
