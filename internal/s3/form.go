package s3

import (
	"bufio"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/s3/spool"
	"baton.example/baton/internal/sys/arrival"
	"baton.example/baton/internal/sys/connlimit"
)

// maxFormBytes bounds what comes before a form's file. It is read before the caller is known, like a request's header.
const maxFormBytes = extension.LeadBytes

// form is a browser's upload: fields, and then a file. Whatever follows the file is ignored.
type form struct {
	fields http.Header
	file   io.Reader
	from   io.Reader // the request's body
	policy *policy   // nil until the form has been verified
}

func (f *form) Read(p []byte) (int, error) { return f.from.Read(p) }

// formLead reads what comes before a form's file, and charges it as the header that it is parsed into.
type formLead struct {
	r       *http.Request
	arrival *arrival.Request
	refused bool
}

func (l *formLead) Read(p []byte) (int, error) {
	n, err := l.arrival.ReadBody(l.r.Body, p)
	if !connlimit.ChargeLines(l.r, p[:n]) {
		l.refused = true
		return 0, errNoMemory()
	}
	return n, err
}

func malformedForm(why string) error { return badRequest("MalformedPOSTRequest", "The form "+why+".") }

func errLongFields() error {
	return badRequest("MaxPostPreDataLengthExceededError", "The fields before a form's file are at most 32 KiB.")
}

// readForm reads up to the file, if the request is a form. Otherwise it returns nil.
func (q *request) readForm() (*form, error) {
	if q.r.Method != http.MethodPost || q.bucket == "" || q.key != "" {
		return nil, nil
	}
	if len(q.query) > 1 || len(q.query) == 1 && !q.query.Has(extension.ReserveParam) {
		return nil, nil
	}
	kind, params, err := mime.ParseMediaType(q.header("Content-Type"))
	if err != nil || kind != "multipart/form-data" {
		return nil, nil
	}
	// Unlike q.Read, this does not put off the connection's deadline.
	q.watchArrival()
	lead := &formLead{r: q.r, arrival: q.arrival}
	start := &io.LimitedReader{R: lead, N: maxFormBytes}
	f := &form{fields: http.Header{}, from: start}
	defer func() { q.trace.Received = maxFormBytes - start.N }()
	parts := multipart.NewReader(f, params["boundary"])
	for {
		part, err := parts.NextRawPart()
		if err == nil && strings.EqualFold(part.FormName(), "file") {
			f.file, f.from = part, bufio.NewReaderSize(q, freeBytes/2)
			return f, f.name(q.bucket, part.FileName())
		}
		var value []byte
		if err == nil {
			value, err = io.ReadAll(part)
		}
		switch {
		case lead.refused:
			return nil, errNoMemory()
		case err != nil && start.N == 0:
			return nil, errLongFields()
		case err != nil:
			return nil, malformedForm("is not well formed, or has no field named file")
		case f.fields.Values(part.FormName()) != nil:
			return nil, malformedForm("repeats the field " + part.FormName())
		}
		f.fields.Set(part.FormName(), string(value))
	}
}

// name puts the file's name into the fields, so that the policy judges what will be used.
func (f *form) name(bucket, filename string) error {
	filename = filename[strings.LastIndexByte(filename, '\\')+1:]
	const variable = "${filename}"
	grown := 0
	for _, values := range f.fields {
		grown += strings.Count(values[0], variable) * len(filename)
		if grown > maxFormBytes {
			return errLongFields() // without building them
		}
		values[0] = strings.ReplaceAll(values[0], variable, filename)
	}
	key := f.fields.Get("Key")
	if key == "" {
		return invalidArgument("A form needs a field named key before its file.")
	}
	f.fields.Set("Bucket", bucket)
	return checkKey(key)
}

// adoptForm holds a signed form to its policy. Its fields then replace the request's headers, which nobody has signed.
func (q *request) adoptForm() (err error) {
	f := q.form
	if f.policy, err = parsePolicy(f.fields.Get("Policy")); err != nil {
		return err
	}
	if err := f.policy.check(f.fields, q.signatureTime()); err != nil {
		return err
	}
	headers := http.Header{}
	for name, values := range f.fields {
		switch name {
		case "Key", "Policy":
			continue
		case "Acl", "Tagging":
			name = "X-Amz-" + name
		}
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(values[0]) {
			return invalidArgument("The field " + name + " is not valid as a header.")
		}
		headers[name] = append(headers[name], values...)
	}
	if next := f.redirect(); next != nil && len(next.String()) > maxRedirectBytes {
		return invalidArgument("The field success_action_redirect may take 8 KiB once it is escaped.")
	}
	for _, name := range [...]string{
		forwardedProtoHeader, extension.ReservationHeader, extension.OnceHeader, extension.CallHeader, extension.TimeHeader,
		extension.AdmittedHeader, extension.PlacedHeader,
	} {
		delete(headers, name) // these are the proxy's, and not the form's
		if values := q.r.Header[name]; values != nil {
			headers[name] = values
		}
	}
	q.r = q.r.WithContext(q.r.Context()) // a copy, since net/http still needs the original
	q.r.Header = headers
	return nil
}

// maxRedirectBytes keeps the answer's header within what proxies take.
const maxRedirectBytes = 8 << 10

// redirect returns where the form sends its browser afterwards, or nil.
func (f *form) redirect() *url.URL {
	next, err := url.Parse(f.fields.Get("success_action_redirect"))
	if err != nil || next.Host == "" {
		return nil
	}
	return next
}

// postObject stores a form's file. A write needs its size first, which a form does not state, so the file waits in the spool.
func (q *request) postObject() error {
	if q.form == nil {
		return badRequest("RequestIsNotMultiPartContent", "A POST to a bucket must be multipart/form-data, with no query.")
	}
	q.key = q.form.fields.Get("Key")
	spooled := q.Spool.Queue()
	defer spooled.Reset()
	file, size, err := q.receiveFile(&spooled)
	if err != nil {
		return err
	}
	if q.r.Header[extension.ReservationHeader] == nil { // it needs the tail's date to begin in time
		if err := q.placeAtLastByte(nil); err != nil {
			return err
		}
	}
	q.r.ContentLength = size
	etag, err := q.storeFile(file)
	if err != nil {
		return err
	}
	return q.answerForm(etag)
}

// receiveFile reads the file to its end, or until it is too large. Its last bytes stay in memory, so a small one needs no disk.
func (q *request) receiveFile(spooled *spool.Queue) (_ io.Reader, size int64, _ error) {
	const step = freeBytes
	file, p := bufio.NewReaderSize(q.form.file, step), q.form.policy
	for {
		arrived, err := file.Peek(step)
		size += int64(len(arrived))
		switch {
		case size > p.most:
			return nil, 0, badRequest("EntityTooLarge", fmt.Sprintf("The form allows a file of at most %d bytes.", p.most))
		case errors.Is(err, io.EOF) && size < p.least:
			return nil, 0, badRequest("EntityTooSmall", fmt.Sprintf("The form needs a file of at least %d bytes.", p.least))
		case errors.Is(err, io.EOF):
			return io.MultiReader(spooled, file), size, nil
		case err != nil:
			return nil, 0, readFailure(err)
		}
		if err := q.spoolPatiently(spooled, arrived); err != nil {
			q.log().Warn("cannot spool a form's file", "bucket", q.bucket, "error", err)
			return nil, 0, &apiError{http.StatusServiceUnavailable, "ServiceUnavailable", "This server has no room to receive the file. Nothing has changed; try another."}
		}
		_, _ = file.Discard(step) // cannot fail
	}
}

// spoolPatiently waits out a busy disk, since the bytes have nowhere else to go.
func (q *request) spoolPatiently(spooled *spool.Queue, data []byte) error {
	for began := time.Now(); ; time.Sleep(q.limits.prompt / 4) {
		if _, err := spooled.Write(data); !errors.Is(err, spool.ErrStalled) || time.Since(began) > q.limits.admission {
			return err
		}
	}
}

func (q *request) answerForm(etag string) error {
	location := q.location(strings.TrimSuffix(q.r.URL.Path, "/") + "/" + q.key)
	fields := q.form.fields
	if next := q.form.redirect(); next != nil {
		added := "bucket=" + q.bucket + "&key=" + url.QueryEscape(q.key) + "&etag=" + url.QueryEscape(quoted(etag))
		next.RawQuery = strings.TrimPrefix(next.RawQuery+"&"+added, "&")
		q.set("Location", next.String())
		return q.respond(http.StatusSeeOther)
	}
	q.set("Location", location)
	switch fields.Get("success_action_status") {
	case "200":
		return q.respond(http.StatusOK)
	case "201":
		return q.respondXML(http.StatusCreated, struct {
			XMLName          xml.Name `xml:"PostResponse"`
			Location, Bucket string
			Key              exactText
			ETag             string
		}{Location: location, Bucket: q.bucket, Key: q.echoedKey(), ETag: quoted(etag)})
	}
	return q.respond(http.StatusNoContent)
}
