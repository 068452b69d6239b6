package mux

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"strconv"
	"unsafe"

	"baton.example/baton/internal/proto/wire"
)

// maxResponseHead is more than a file's headers and a request's overrides of them.
const maxResponseHead = 128 << 10

// RoundTrip implements http.RoundTripper for a request that Carries accepts.
func (c *Client) RoundTrip(r *http.Request) (*http.Response, error) {
	response, _, err := c.exchange(kindHTTP, r, nil)
	return response, err
}

// Download is RoundTrip for a GET whose answer may have passes. If it has, they take the place of the response's Body.
// It may first call onEarly, once.
func (c *Client) Download(r *http.Request, onEarly func(*wire.Pass)) (*http.Response, *Passes, error) {
	response, answer, err := c.exchange(kindDownload, r, onEarly)
	if err != nil || response.Body == http.NoBody || !answer.hasPasses() {
		return response, nil, err
	}
	return response, &Passes{answer}, nil
}

func (c *Client) exchange(k kind, r *http.Request, onEarly func(*wire.Pass)) (*http.Response, *call, error) {
	if err := context.Cause(r.Context()); err != nil {
		return nil, nil, err
	}
	head := appendText(make([]byte, 0, 2<<10), r.Method)
	head = appendText(appendText(head, r.URL.RequestURI()), cmp.Or(r.Host, r.URL.Host))
	head = appendLines(head, r.Header)
	if r.Header[contentLength] != nil {
		head = appendText(appendText(head, contentLength), "0") // a signature may cover it
	}
	if len(head) > maxMessage {
		return nil, nil, ErrNotCarried
	}
	answer, err := c.begin(r.Context(), k, head, r.Method == http.MethodGet)
	if err != nil {
		return nil, nil, err
	}
	if pass := answer.awaitEarlyPass(); pass != nil {
		onEarly(pass)
	}
	response, err := readResponse(answer, r)
	if err != nil || response.Body == http.NoBody {
		_ = answer.Close()
	}
	return response, answer, err
}

// readResponse reads the length of a head as a uint32, and then that head. The rest of the answer is the body.
func readResponse(answer *call, r *http.Request) (*http.Response, error) {
	var prefix [4]byte
	if _, err := io.ReadFull(answer, prefix[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(prefix[:])
	if length == 0 || length > maxResponseHead {
		return nil, errMalformedHead
	}
	text := make([]byte, length)
	if _, err := io.ReadFull(answer, text); err != nil {
		return nil, err
	}
	head := headReader{rest: unsafe.String(&text[0], length)}
	status := head.text()
	code, err := strconv.Atoi(status)
	if err != nil || code < http.StatusOK || code > 999 {
		return nil, errMalformedHead
	}
	response := &http.Response{
		Status: status + " " + http.StatusText(code), StatusCode: code, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Request: r, Body: answer,
	}
	if response.Header, err = head.lines(nil); err != nil { // net/http mends the values when the gateway sends them on
		return nil, err
	}
	response.ContentLength = announced(response.Header)
	if !hasBody(r.Method, code) && r.Method != http.MethodHead {
		response.ContentLength = 0
	}
	if !hasBody(r.Method, code) || response.ContentLength == 0 {
		response.Body = http.NoBody
	}
	return response, nil
}

// announced returns a response's Content-Length, or -1.
func announced(h http.Header) int64 {
	if values := h[contentLength]; len(values) == 1 {
		if n, err := strconv.ParseUint(values[0], 10, 62); err == nil {
			return int64(n)
		}
	}
	return -1
}

func hasBody(method string, status int) bool {
	return method != http.MethodHead && status != http.StatusNoContent && status != http.StatusNotModified
}
