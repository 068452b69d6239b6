package client

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
)

// ErrIndeterminate marks the failure of a write that may have taken effect, or may yet. Test for it with errors.Is.
var ErrIndeterminate = errors.New("baton: the write may or may not have taken effect")

var errExpired = errors.New("baton: the write's reservation expired, and nothing was stored")

const (
	copySourceHeader = "X-Amz-Copy-Source"
	uploadsParam     = "uploads"
	uploadIDParam    = "uploadId"
	partNumberParam  = "partNumber"
)

// uploadParams say which call of a multipart upload a request is.
func uploadParams() []string { return []string{uploadsParam, uploadIDParam, partNumberParam} }

// longUpload is the duration above which an upload whose reservation expired does not get a second one.
const longUpload = time.Minute

// writeState is what all attempts of one write share, also across the SDK's retries, which run one after another.
type writeState struct {
	token     string // its reservation, once it has one
	uncertain bool   // an attempt may have taken effect
	expired   bool   // an earlier reservation has expired
	// unreserved means that a new reservation would probably expire too, or that the cluster gives none for this kind of write.
	// The write is then sent without one, to a single server.
	unreserved bool
	rewindable bool  // the SDK can read the body again
	copied     int64 // the size of a copy's source
}

// writeStateKey finds the *writeState of an SDK call in its context.
type writeStateKey struct{}

// indeterminateError also tells the SDK's retryer whether sending the write again is safe.
type indeterminateError struct {
	cause     error
	retryable bool
}

func (e *indeterminateError) Error() string        { return ErrIndeterminate.Error() + ": " + e.cause.Error() }
func (e *indeterminateError) Unwrap() []error      { return []error{ErrIndeterminate, e.cause} }
func (e *indeterminateError) RetryableError() bool { return e.retryable }

// markIndeterminate marks err as indeterminate if the write is.
func (s *writeState) markIndeterminate(err error) error {
	if err == nil || !s.uncertain || errors.Is(err, ErrIndeterminate) {
		return err
	}
	return &indeterminateError{err, s.token != ""}
}

// reservable reports whether the call is a PUT, DELETE or copy of a file or a part, or creates or completes an upload.
func (k *call) reservable() bool {
	method, ofUpload := k.request.Method, k.query.Has(uploadIDParam)
	known := method == http.MethodPut || method == http.MethodDelete && !ofUpload || method == http.MethodPost && (ofUpload || k.query.Has(uploadsParam))
	return k.key != "" && known && !slices.ContainsFunc(k.query, func(p sigv4.Param) bool {
		return p.Name != "versionId" && !slices.Contains(uploadParams(), p.Name) && !strings.HasPrefix(strings.ToLower(p.Name), "x-")
	})
}

// write sends the request, and again after each of the few times that its reservation may expire.
func (k *call) write() (*http.Response, error) {
	state, retried := k.request.Context().Value(writeStateKey{}).(*writeState)
	if !retried {
		state = new(writeState)
	}
	for {
		// A request that nobody can send a second time has no use for a reservation.
		response, err := k.writeOnce(state, k.reservable() && !state.unreserved && (retried || replayable(k.request)))
		if err != nil || response.StatusCode != extension.StatusExpired || state.token == "" {
			return response, err
		}
		// No attempt is in doubt, or writeOnce would have failed. So the write can start afresh.
		_ = response.Body.Close()
		state.unreserved = state.expired || k.winner.age() > longUpload
		state.token, state.expired = "", true
		if !replayable(k.request) {
			return nil, errExpired // for the SDK, which rewinds the body and retries
		}
		again, signed := k.request.Clone(k.request.Context()), k.signed
		again.Header.Del(extension.ReservationHeader)
		if k, err = k.client.newCall(again); err != nil {
			return nil, err
		}
		k.signed = signed
		if hasBody(again) {
			if k.request.Body, err = again.GetBody(); err != nil {
				return nil, err
			}
		}
	}
}

func (k *call) writeOnce(state *writeState, reserve bool) (*http.Response, error) {
	if reserve && state.token == "" {
		refusal, err := k.reserve(state)
		if state.token == "" && !state.unreserved {
			closeBody(k.request)
			return refusal, err
		}
	}
	reserved := state.token != ""
	if reserved {
		k.request.Header.Set(extension.ReservationHeader, state.token)
		k.repeatable, k.copied = replayable(k.request), state.copied
		k.retried = state.rewindable
	}
	response, err := k.run()
	state.uncertain = state.uncertain || slices.ContainsFunc(k.attempts, (*attempt).uncertain)
	if k.winner != nil && k.winner.final() {
		state.uncertain = false
	}
	if err == nil && response.StatusCode >= 300 && state.uncertain && !k.winner.uncertain() {
		// This attempt changed nothing, but an earlier one may have taken effect.
		_ = response.Body.Close()
		mayPass := response.StatusCode == http.StatusServiceUnavailable
		return nil, &indeterminateError{fmt.Errorf("the last attempt got %s", response.Status), reserved && mayPass}
	}
	// The write has taken effect, and the SDK's call can still fail, if the response's body breaks off.
	state.uncertain = state.uncertain || err == nil && k.winner.succeeded()
	return response, state.markIndeterminate(err)
}

// reserve sets the write's token, or marks it as unreserved. If it does neither, it returns the server's refusal or an error,
// which becomes the write's result. So a write whose condition fails sends no body.
func (k *call) reserve(state *writeState) (*http.Response, error) {
	query, header := extension.ReserveParam, http.Header{}
	for _, name := range uploadParams() {
		if k.query.Has(name) {
			query += "&" + url.Values{name: {k.query.Get(name)}}.Encode()
		}
	}
	for _, name := range [...]string{"If-Match", "If-None-Match", copySourceHeader} {
		if values := k.request.Header[name]; values != nil {
			header[name] = values
		}
	}
	reserving, err := k.client.ownCall(k.request.Context(), http.MethodPost, k.request.URL.Path, query, header)
	if err != nil {
		return nil, err
	}
	response, err := reserving.run()
	if err == nil && response.StatusCode == http.StatusNotImplemented {
		state.unreserved = true // some of the cluster's servers have yet to be upgraded
		return nil, response.Body.Close()
	}
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	_ = response.Body.Close()
	state.token = response.Header.Get(extension.ReservationHeader)
	if state.token == "" {
		return nil, errors.New("baton: the server gave no reservation; is it a Baton server?")
	}
	state.copied, _ = strconv.ParseInt(response.Header.Get(extension.SourceSizeHeader), 10, 64) // zero if it is no copy
	k.first = reserving.winner.server                                                           // it has just shown that it is alive
	return nil, nil
}
