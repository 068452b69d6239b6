// Package metadata picks the headers of a write that are stored with its file, and sends them back with a read.
package metadata

import (
	"mime"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/auth"
	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/transport"
)

const (
	metadataPrefix = "X-Amz-Meta-"
	// DefaultContentType is that of a file which was stored with none.
	DefaultContentType = "binary/octet-stream"
)

// ContentHeaders returns the standard headers that are stored with a file, and that a read may override.
func ContentHeaders() [6]string {
	return [...]string{"Content-Type", "Content-Encoding", "Content-Language", "Content-Disposition", "Cache-Control", "Expires"}
}

// Parse returns the request's metadata, spelled as responses spell it: x-amz-* in lower case.
func Parse(x *transport.Exchange, claim *auth.Claim) ([]record.Header, error) {
	var headers []record.Header
	user := 0
	for name := range x.R.Header {
		if strings.HasPrefix(name, metadataPrefix) {
			value := x.Header(name)
			headers = append(headers, record.Header{Name: strings.ToLower(name), Value: value})
			user += len(name) - len(metadataPrefix) + metadataSize(value)
		}
	}
	if user > spec.MaxMetadataBytes {
		return nil, s3err.BadRequest("MetadataTooLarge", "User metadata is at most 2,048 bytes.")
	}
	slices.SortFunc(headers, func(a, b record.Header) int { return strings.Compare(a.Name, b.Name) })
	for _, name := range ContentHeaders() {
		value := x.Header(name)
		if name == "Content-Encoding" {
			value = withoutAWSChunked(value)
		}
		if name == "Cache-Control" && value == "no-cache" && x.Header("Pragma") == value && claim.Form == nil && !claim.Payload.Signs("cache-control") {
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
			return h == record.Header{Name: "Content-Type", Value: DefaultContentType}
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

// Show sets a file's stored headers on the response, but for its checksum, its tags and its lock.
func Show(x *transport.Exchange, headers []record.Header) {
	for _, h := range headers {
		if isMetadata(h) {
			x.Set(h.Name, inASCII(h.Value))
		} else if !checksum.Is(h) && !h.IsOfTags() && !h.IsLock() {
			x.Set(h.Name, h.Value)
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
