package client

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
)

// ErrIndeterminate marks the failure of a write that may have taken effect, or may yet. Test for it with errors.Is.
var ErrIndeterminate = errors.New("baton: the write may or may not have taken effect")

var errExpired = errors.New("baton: the write's reservation expired, and nothing was stored")

// longUpload is the duration above which an upload whose reservation expired does not get a second one.
const longUpload = time.Minute

// writeState is what all attempts of one write share, also across the SDK's retries, which run one after another.
type writeState struct {
	token     string // its reservation, once it has one
	uncertain bool   // an attempt may have taken effect
	expired   bool   // an earlier reservation has expired
	// outlastsReservations means that a new reservation would probably expire too. The write is then sent without one, to a single
	// server.
	outlastsReservations bool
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

// reservable reports whether the call is a plain PUT or DELETE of a file. A conditional write has to choose its
// version in the round that tests its condition, so it cannot have one ahead. Attempts at a copy may differ.
func (k *call) reservable() bool {
	r := k.request
	return k.key != "" && (r.Method == http.MethodPut || r.Method == http.MethodDelete) &&
		r.Header["If-Match"] == nil && r.Header["If-None-Match"] == nil && r.Header["X-Amz-Copy-Source"] == nil &&
		!slices.ContainsFunc(k.query, func(p sigv4.Param) bool {
			return p.Name != "versionId" && !strings.HasPrefix(strings.ToLower(p.Name), "x-")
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
		response, err := k.writeOnce(state, k.reservable() && !state.outlastsReservations && (retried || replayable(k.request)))
		if err != nil || response.StatusCode != extension.StatusExpired || state.token == "" {
			return response, err
		}
		// No attempt is in doubt, or writeOnce would have failed. So the write can start afresh.
		_ = response.Body.Close()
		state.outlastsReservations = state.expired || k.winner.age() > longUpload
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

func (k *call) writeOnce(state *writeState, reserved bool) (*http.Response, error) {
	if reserved {
		if state.token == "" {
			refusal, err := k.reserve(state)
			if state.token == "" {
				closeBody(k.request)
				return refusal, err
			}
		}
		k.request.Header.Set(extension.ReservationHeader, state.token)
		k.repeatable = replayable(k.request)
	}
	response, err := k.run()
	state.uncertain = state.uncertain || slices.ContainsFunc(k.attempts, (*attempt).uncertain)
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

// reserve sets the write's token. If it cannot, it returns the server's refusal or an error, which becomes the write's result.
func (k *call) reserve(state *writeState) (*http.Response, error) {
	reserving, err := k.client.ownCall(k.request.Context(), http.MethodPost, k.request.URL.Path, extension.ReserveParam, nil)
	if err != nil {
		return nil, err
	}
	response, err := reserving.run()
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	_ = response.Body.Close()
	state.token = response.Header.Get(extension.ReservationHeader)
	if state.token == "" {
		return nil, errors.New("baton: the server gave no reservation; is it a Baton server?")
	}
	k.first = reserving.winner.server // it has just shown that it is alive
	return nil, nil
}
