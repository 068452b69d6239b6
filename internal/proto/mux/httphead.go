package mux

import (
	"encoding/binary"
	"errors"
	"net/http"

	"golang.org/x/net/http/httpguts"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
)

// A head is a list of texts, each after its length as a uvarint. A request's has its method, its target and its host,
// and a response's has its status. The name and the value of each header line follow.

var errMalformedHead = errors.New("malformed head")

// Carries reports whether a request may go over a shared connection. A write may not: a server learns its age and its
// client's hang-up from its socket (rule P1), and on a shared one an abandoned write could undo a later one.
func Carries(r *http.Request) bool {
	switch {
	case r.ContentLength != 0:
		return false
	case r.Method == http.MethodPost:
		query, err := sigv4.ParseQuery(r.URL.RawQuery)
		return err == nil && query.Has(extension.ReserveParam)
	}
	return r.Method == http.MethodGet || r.Method == http.MethodHead
}

func appendText(head []byte, text string) []byte {
	return append(binary.AppendUvarint(head, uint64(len(text))), text...)
}

// appendLines leaves out Content-Length.
func appendLines(head []byte, h http.Header) []byte {
	for name, values := range h {
		for _, value := range values {
			if name != contentLength {
				head = appendText(appendText(head, name), value)
			}
		}
	}
	return head
}

const contentLength = "Content-Length"

// headReader cuts all its texts from one string, which spares an allocation for each.
type headReader struct {
	rest      string
	malformed bool
}

func (r *headReader) text() string {
	length, n := binary.Uvarint([]byte(r.rest[:min(len(r.rest), binary.MaxVarintLen32)]))
	if n <= 0 || length > uint64(len(r.rest)-n) {
		r.rest, r.malformed = "", true
		return ""
	}
	text := r.rest[n:][:length]
	r.rest = r.rest[n+len(text):]
	return text
}

// lines reads the rest of the head. Each of its values must pass a test, if one is given.
func (r *headReader) lines(valid func(string) bool) (http.Header, error) {
	count := 0
	for ahead := *r; ahead.rest != ""; count++ {
		_, _ = ahead.text(), ahead.text()
	}
	h, values := make(http.Header, count), make([]string, count)
	for i := range values {
		name := http.CanonicalHeaderKey(r.text())
		values[i] = r.text()
		if !httpguts.ValidHeaderFieldName(name) || valid != nil && !valid(values[i]) {
			return nil, errMalformedHead
		}
		if earlier := h[name]; earlier != nil {
			h[name] = append(earlier, values[i])
		} else {
			h[name] = values[i : i+1 : i+1]
		}
	}
	if r.malformed {
		return nil, errMalformedHead
	}
	return h, nil
}
