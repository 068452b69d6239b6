package s3

import (
	"mime"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
)

const (
	metadataPrefix = "X-Amz-Meta-"
	overridePrefix = "response-"
	storageClass   = "STANDARD"
	// defaultContentType is that of a file which was stored with none.
	defaultContentType = "binary/octet-stream"
)

// contentHeaders returns the standard headers that are stored with a file, and that a read may override.
func contentHeaders() [6]string {
	return [...]string{"Content-Type", "Content-Encoding", "Content-Language", "Content-Disposition", "Cache-Control", "Expires"}
}

// headersOfNewFile returns the request's metadata and its tags.
func (q *request) headersOfNewFile() ([]record.Header, error) {
	headers, err := q.headersToStore()
	if err != nil {
		return nil, err
	}
	tags, err := q.tagsOfNewFile()
	return record.WithTags(headers, tags), err
}

// headersToStore returns the request's metadata, spelled as responses spell it: x-amz-* in lower case.
func (q *request) headersToStore() ([]record.Header, error) {
	var headers []record.Header
	user := 0
	for name := range q.R.Header {
		if strings.HasPrefix(name, metadataPrefix) {
			value := q.Header(name)
			headers = append(headers, record.Header{Name: strings.ToLower(name), Value: value})
			user += len(name) - len(metadataPrefix) + metadataSize(value)
		}
	}
	if user > spec.MaxMetadataBytes {
		return nil, s3err.BadRequest("MetadataTooLarge", "User metadata is at most 2,048 bytes.")
	}
	slices.SortFunc(headers, func(a, b record.Header) int { return strings.Compare(a.Name, b.Name) })
	for _, name := range contentHeaders() {
		value := q.Header(name)
		if name == "Content-Encoding" {
			value = withoutAWSChunked(value)
		}
		if name == "Cache-Control" && value == "no-cache" && q.Header("Pragma") == value && q.claim.Form == nil && !q.claim.Payload.Signs("cache-control") {
			continue // net/http has made it up from the Pragma
		}
		if value != "" {
			headers = append(headers, record.Header{Name: name, Value: value})
		}
	}
	if storedSize(headers) > spec.MaxStoredBytes {
		// They may have fitted until inASCII made them longer, and a client must be able to send back what it has read.
		for i, h := range headers {
			if text := decoded(h.Value); isMetadata(h) && inASCII(text) == h.Value && httpguts.ValidHeaderFieldValue(text) {
				headers[i].Value = text
			}
		}
	}
	if storedSize(headers) > spec.MaxStoredBytes { // a read adds this one too
		headers = slices.DeleteFunc(headers, func(h record.Header) bool {
			return h == record.Header{Name: "Content-Type", Value: defaultContentType}
		})
	}
	if storedSize(headers) > spec.MaxStoredBytes {
		return nil, s3err.BadRequest("RequestHeaderSectionTooLarge", "The headers stored with a file are at most 8,192 bytes.")
	}
	return headers, nil
}

// metadataSize is the same for a value and for what inASCII makes of it.
func metadataSize(value string) int {
	text := decoded(value)
	if inASCII(text) == value {
		text = decoded(text)
	}
	return len(text)
}

func storedSize(headers []record.Header) (total int) {
	for _, h := range headers {
		total += len(h.Name) + len(h.Value)
	}
	return total
}

func isMetadata(h record.Header) bool { return strings.HasPrefix(h.Name, "x-amz-meta-") }

// withoutAWSChunked removes from a Content-Encoding the coding that describes the request and not the file.
func withoutAWSChunked(encoding string) string {
	if encoding == "" {
		return ""
	}
	all := strings.Split(encoding, ",")
	kept := slices.DeleteFunc(all, func(c string) bool { return strings.EqualFold(strings.TrimSpace(c), "aws-chunked") })
	return strings.TrimSpace(strings.Join(kept, ","))
}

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
		for _, name := range contentHeaders() {
			if strings.EqualFold(name, wanted) {
				headers = append(headers, record.Header{Name: name, Value: p.Value})
			}
		}
	}
	return headers, nil
}

// setStored sets a file's stored headers on the response, but for its checksum and its tags.
func (q *request) setStored(headers []record.Header) {
	for _, h := range headers {
		if isMetadata(h) {
			q.Set(h.Name, inASCII(h.Value))
		} else if !checksum.Is(h) && !h.IsOfTags() {
			q.Set(h.Name, h.Value)
		}
	}
}

// inASCII encodes a value of metadata by RFC 2047 if it needs that, as S3 does. Clients garble or refuse other bytes in a header.
func inASCII(value string) string {
	if utf8.ValidString(value) {
		return mime.BEncoding.Encode("UTF-8", value)
	}
	return mime.BEncoding.Encode("ISO-8859-1", value)
}

// decoded undoes inASCII, so that metadata which a client has read counts no more when it sends that back.
func decoded(value string) string {
	// As UTF-8, the decoder leaves the bytes as they are.
	if text, err := new(mime.WordDecoder).DecodeHeader(strings.ReplaceAll(value, "=?ISO-8859-1?", "=?UTF-8?")); err == nil {
		return text
	}
	return value
}

// setChecksum sets the checksum of a file or of one of its parts, if there is one.
func (q *request) setChecksum(sum record.Header, of record.Meta) {
	if sum.Value != "" {
		q.Set(sum.Name, sum.Value)
		q.Set(checksum.TypeHeader, checksum.TypeOf(of))
	}
}
