// Package form reads a browser's upload (S3's POST Object), and holds it to the policy that its signer has set.
package form

import (
	"bufio"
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
	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/spool"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/sys/arrival"
	"baton.example/baton/internal/sys/connlimit"
)

// MaxLeadBytes bounds what comes before a form's file. It is read before the caller is known, like a request's header.
const MaxLeadBytes = extension.LeadBytes

// Form is a browser's upload: fields, and then a file. Whatever follows the file is ignored.
type Form struct {
	Fields http.Header
	file   io.Reader
	from   switchable // the request's body
	policy *policy    // nil until the form has been verified
}

// switchable lets the multipart reader go on from the lead to the rest of the body.
type switchable struct{ io.Reader }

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
		return 0, s3err.NoMemory()
	}
	return n, err
}

func malformedForm(why string) error {
	return s3err.BadRequest("MalformedPOSTRequest", "The form "+why+".")
}

func errLongFields() error {
	return s3err.BadRequest("MaxPostPreDataLengthExceededError", "The fields before a form's file are at most 32 KiB.")
}

// Read reads up to the file, if the request is a form. Otherwise it returns nil.
func Read(x *transport.Exchange) (*Form, error) {
	if x.R.Method != http.MethodPost || x.Bucket == "" || x.Key != "" {
		return nil, nil
	}
	if len(x.Query) > 1 || len(x.Query) == 1 && !x.Query.Has(extension.ReserveParam) {
		return nil, nil
	}
	kind, params, err := mime.ParseMediaType(x.Header("Content-Type"))
	if err != nil || kind != "multipart/form-data" {
		return nil, nil
	}
	// Unlike x.Read, this does not put off the connection's deadline.
	lead := &formLead{r: x.R, arrival: x.Arrival()}
	start := &io.LimitedReader{R: lead, N: MaxLeadBytes}
	f := &Form{Fields: http.Header{}, from: switchable{start}}
	defer func() { x.Received = MaxLeadBytes - start.N }()
	parts := multipart.NewReader(&f.from, params["boundary"])
	for {
		part, err := parts.NextRawPart()
		if err == nil && strings.EqualFold(part.FormName(), "file") {
			f.file, f.from.Reader = part, bufio.NewReaderSize(x, budget.FreeBytes/2)
			return f, f.name(x.Bucket, part.FileName())
		}
		var value []byte
		if err == nil {
			value, err = io.ReadAll(part)
		}
		switch {
		case lead.refused:
			return nil, s3err.NoMemory()
		case err != nil && start.N == 0:
			return nil, errLongFields()
		case err != nil:
			return nil, malformedForm("is not well formed, or has no field named file")
		case f.Fields.Values(part.FormName()) != nil:
			return nil, malformedForm("repeats the field " + part.FormName())
		}
		f.Fields.Set(part.FormName(), string(value))
	}
}

// ReadPlain reads a body of fields with no file, which comes before the caller is known as a form's fields do.
func ReadPlain(x *transport.Exchange) ([]byte, error) {
	lead := &formLead{r: x.R, arrival: x.Arrival()}
	body, err := io.ReadAll(io.LimitReader(lead, MaxLeadBytes+1))
	x.Received = int64(len(body))
	switch {
	case lead.refused:
		return nil, s3err.NoMemory()
	case err != nil:
		return nil, transport.ReadFailure(err)
	case len(body) > MaxLeadBytes:
		return nil, s3err.BadRequest("ValidationError", "The request's body may have at most 32 KiB.")
	}
	return body, nil
}

// name puts the file's name into the fields, so that the policy judges what will be used.
func (f *Form) name(bucket, filename string) error {
	filename = filename[strings.LastIndexByte(filename, '\\')+1:]
	const variable = "${filename}"
	grown := 0
	for _, values := range f.Fields {
		grown += strings.Count(values[0], variable) * len(filename)
		if grown > MaxLeadBytes {
			return errLongFields() // without building them
		}
		values[0] = strings.ReplaceAll(values[0], variable, filename)
	}
	key := f.Fields.Get("Key")
	if key == "" {
		return s3err.InvalidArgument("A form needs a field named key before its file.")
	}
	f.Fields.Set("Bucket", bucket)
	return spec.CheckKey(key)
}

// Adopt holds a signed form to its policy. Its fields then replace the request's headers, which nobody has signed.
func (f *Form) Adopt(x *transport.Exchange, now time.Time) (err error) {
	if f.policy, err = parsePolicy(f.Fields.Get("Policy")); err != nil {
		return err
	}
	if err := f.policy.check(f.Fields, now); err != nil {
		return err
	}
	headers := http.Header{}
	for name, values := range f.Fields {
		switch name {
		case "Key", "Policy":
			continue
		case "Acl", "Tagging":
			name = "X-Amz-" + name
		}
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(values[0]) {
			return s3err.InvalidArgument("The field " + name + " is not valid as a header.")
		}
		headers[name] = append(headers[name], values...)
	}
	if next := f.Redirect(); next != nil && len(next.String()) > maxRedirectBytes {
		return s3err.InvalidArgument("The field success_action_redirect may take 8 KiB once it is escaped.")
	}
	for _, name := range [...]string{
		transport.ForwardedProtoHeader, extension.ReservationHeader, extension.OnceHeader, extension.CallHeader, extension.TimeHeader,
		extension.AdmittedHeader, extension.PlacedHeader,
	} {
		delete(headers, name) // these are the proxy's, and not the form's
		if values := x.R.Header[name]; values != nil {
			headers[name] = values
		}
	}
	x.R = x.R.WithContext(x.R.Context()) // a copy, since net/http still needs the original
	x.R.Header = headers
	return nil
}

// maxRedirectBytes keeps the answer's header within what proxies take.
const maxRedirectBytes = 8 << 10

// Redirect returns where the form sends its browser afterwards, or nil.
func (f *Form) Redirect() *url.URL {
	next, err := url.Parse(f.Fields.Get("success_action_redirect"))
	if err != nil || next.Host == "" {
		return nil
	}
	return next
}

// Receive reads the file to its end, or until it is too large. Its last bytes stay in memory, so a small one needs no disk.
// refused is told why the spool has failed.
func (f *Form) Receive(x *transport.Exchange, spooled *spool.Queue, refused func(error)) (_ io.Reader, size int64, _ error) {
	const step = budget.FreeBytes
	file, p := bufio.NewReaderSize(f.file, step), f.policy
	for {
		arrived, err := file.Peek(step)
		size += int64(len(arrived))
		switch {
		case size > p.most:
			return nil, 0, s3err.BadRequest("EntityTooLarge", fmt.Sprintf("The form allows a file of at most %d bytes.", p.most))
		case errors.Is(err, io.EOF) && size < p.least:
			return nil, 0, s3err.BadRequest("EntityTooSmall", fmt.Sprintf("The form needs a file of at least %d bytes.", p.least))
		case errors.Is(err, io.EOF):
			return io.MultiReader(spooled, file), size, nil
		case err != nil:
			return nil, 0, transport.ReadFailure(err)
		}
		if err := x.SpoolPatiently(spooled, arrived); err != nil {
			refused(err)
			return nil, 0, s3err.New(http.StatusServiceUnavailable, "ServiceUnavailable", "This server has no room to receive the file. Nothing has changed; try another.")
		}
		_, _ = file.Discard(step) // cannot fail
	}
}
