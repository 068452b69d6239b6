package remote

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// largestDocument bounds an answer in XML. A page of a thousand keys of the greatest length has about 4 MB.
const largestDocument = 32 << 20

// Error is a store's refusal.
type Error struct {
	Status int         `xml:"-"`
	Header http.Header `xml:"-"`
	// Code and Message are empty if the answer has no error document, as that to a HEAD.
	Code, Message string
}

func (e *Error) Error() string {
	text := fmt.Sprintf("%d %s: %s", e.Status, cmp.Or(e.Code, http.StatusText(e.Status)), e.Message)
	return strings.TrimSuffix(text, ": ")
}

func refusalIn(answer *http.Response) *Error {
	refusal := &Error{Status: answer.StatusCode, Header: answer.Header}
	document, _ := io.ReadAll(io.LimitReader(answer.Body, largestDocument))
	_ = xml.Unmarshal(document, refusal) // the status is enough
	return refusal
}

// StatusOf returns zero unless a store has refused the call.
func StatusOf(err error) int {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Status
	}
	return 0
}

// HasCode reports whether a store has refused the call with this code.
func HasCode(err error, code string) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && refusal.Code == code
}

// IsLost reports whether Baton has said that the file's bytes are on no disk.
func IsLost(err error) bool { return HasCode(err, "DataLost") }

// IsDeclined reports whether a store does not have the call, or not for this key or file.
func IsDeclined(err error) bool {
	status := StatusOf(err)
	return status == http.StatusNotImplemented || status/100 == 4 && !mayPass(err)
}

// isOverRate reports whether a store has refused a call because it gets too many.
func isOverRate(err error) bool {
	return HasCode(err, "SlowDown") || StatusOf(err) == http.StatusTooManyRequests
}

// mayPass reports whether another attempt could succeed.
func mayPass(err error) bool {
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return false
	}
	refusal, answered := errors.AsType[*Error](err)
	if !answered {
		return true
	}
	switch refusal.Code {
	case "DataLost":
		return false
	case "RequestTimeout", "SlowDown", "InternalError", "ServiceUnavailable", "ConditionalRequestConflict":
		return true
	}
	switch refusal.Status {
	case http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusInternalServerError,
		http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	}
	return false
}

// document is an answer in XML, whose XMLName names its root.
type document[T any] interface {
	*T
	// check fails if the document lacks something that every sound one has.
	check() error
}

// fetch sends a call until its answer is a whole and sound document.
func fetch[T any, D document[T]](ctx context.Context, s *Store, c Call) (doc D, header http.Header, err error) {
	err = s.retry(ctx, c, func(answer *http.Response) error {
		defer answer.Body.Close()
		text, err := io.ReadAll(io.LimitReader(answer.Body, largestDocument))
		if err != nil {
			return err
		}
		doc, header = new(T), answer.Header
		if err = xml.Unmarshal(text, doc); err == nil {
			return doc.check()
		}
		// S3 may send 200 first, and then an error document.
		late := &Error{Status: answer.StatusCode, Header: answer.Header}
		if xml.Unmarshal(text, late) == nil && late.Code != "" {
			return late
		}
		return fmt.Errorf("the store's answer of %d bytes is not the expected XML: %w", len(text), err)
	})
	return doc, header, err
}
