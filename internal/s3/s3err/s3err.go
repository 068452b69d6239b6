// Package s3err has errors in the form in which S3 reports them: a status, a code and a message.
package s3err

import "net/http"

// Error is an error as S3 reports it. Only status 500 leaves open whether the request took effect.
type Error struct {
	Status        int
	Code, Message string
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// New returns an error with any status.
func New(status int, code, message string) *Error { return &Error{status, code, message} }

// BadRequest has status 400.
func BadRequest(code, message string) error { return New(http.StatusBadRequest, code, message) }

// InvalidArgument is the BadRequest for which S3 has no closer code.
func InvalidArgument(message string) error { return BadRequest("InvalidArgument", message) }

// NotImplemented refuses a feature of S3 by name.
func NotImplemented(what string) error {
	return New(http.StatusNotImplemented, "NotImplemented", "Baton does not implement "+what+".")
}

// ClientGone is for the logs, since nobody is left to read it.
func ClientGone() *Error {
	return New(http.StatusBadRequest, "RequestTimeout", "The client closed its side of the connection, so the request was dropped.")
}

// NoMemory refuses a request that has found no room in a budget.
func NoMemory() error {
	return New(http.StatusServiceUnavailable, "SlowDown", "This server has too many bytes in flight. Try again.")
}
