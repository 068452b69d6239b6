package client

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/aws/smithy-go"

	"baton.example/baton/client/shared/extension"
)

// maxOutcome bounds the body of a late answer. It allows for weeks of spaces.
const maxOutcome = 1 << 20

// awaitsOutcome reports whether a response may be the early 200 of a long copy, which acknowledges nothing.
func awaitsOutcome(r *http.Request, response *http.Response) bool {
	return r.Header[copySourceHeader] != nil && response.StatusCode == http.StatusOK && response.ContentLength < 0
}

// readOutcome waits for the document that ends an early 200, and gives the response the status and headers that it would have had.
func readOutcome(response *http.Response, progress io.Writer) error {
	body, err := io.ReadAll(io.TeeReader(io.LimitReader(response.Body, maxOutcome), progress))
	_ = response.Body.Close()
	var outcome struct {
		XMLName xml.Name
		extension.LateStatus
	}
	if err == nil {
		err = xml.Unmarshal(body, &outcome)
	}
	if err != nil {
		return fmt.Errorf("baton: the answer broke off before its outcome: %w", err)
	}
	for name, values := range response.Trailer {
		if values != nil { // one that was announced may not have come
			response.Header[name] = values
		}
	}
	if outcome.XMLName.Local == "Error" {
		response.StatusCode = outcome.Status
		if outcome.Status < http.StatusBadRequest {
			response.StatusCode = http.StatusInternalServerError
		}
		if outcome.Final {
			response.Header.Set(extension.FinalHeader, "true")
		}
		response.Status = fmt.Sprint(response.StatusCode, " ", http.StatusText(response.StatusCode))
	}
	response.Body, response.ContentLength, response.TransferEncoding = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
	response.Header.Set("Content-Length", strconv.Itoa(len(body)))
	return nil
}

// heartbeat takes each piece of an attempt's early 200 as a sign of progress.
type heartbeat struct{ *attempt }

func (h heartbeat) Write(p []byte) (int, error) {
	h.moved.Store(h.server.pool.instant())
	if h.call.sender != nil {
		h.call.sender.KeepWaiting(h.response.Header)
	}
	return len(p), nil
}

// conflictError tells the SDK's retryer to send a conditional write again, which it would not do after a 409.
type conflictError struct{ error }

func (e conflictError) Unwrap() error        { return e.error }
func (e conflictError) RetryableError() bool { return true }

// retryIfConflict marks the error of a conditional write that lost to a rival and had no effect.
func retryIfConflict(err error) error {
	if e, ok := errors.AsType[smithy.APIError](err); ok && e.ErrorCode() == extension.ConflictCode {
		return conflictError{err}
	}
	return err
}
