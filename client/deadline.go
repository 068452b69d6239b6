package client

import (
	"context"
	"errors"
	"net/http"
	"time"
)

// longestMargin is the most by which a write ends before the Timeout of its http.Client.
const longestMargin = 200 * time.Millisecond

// writeWithinTimeout is write for a request of an http.Client that has a Timeout. Once that has passed, net/http replaces the
// error with its own, which is not ErrIndeterminate. So the write ends a little earlier. If it is too late even so,
// its doubt is given as a server's would be, by status 500, which net/http leaves alone.
func (k *call) writeWithinTimeout() (*http.Response, error) {
	r := k.request
	deadline, ok := r.Context().Deadline()
	if !ok || r.Cancel == nil { //nolint:staticcheck // it is the only sign of such a client
		return k.write()
	}
	margin := min(time.Until(deadline)/10, longestMargin)
	ctx, cancel := context.WithCancelCause(r.Context()) // the deadline ends it at the latest
	early := time.AfterFunc(time.Until(deadline)-margin, func() { cancel(context.DeadlineExceeded) })
	defer early.Stop()
	k.request = r.WithContext(ctx)
	response, err := k.write()
	if errors.Is(err, ErrIndeterminate) && time.Until(deadline) < margin/4 {
		return ownAnswer(r, http.StatusInternalServerError, "InternalError", "The write may or may not have taken effect."), nil
	}
	return response, err
}
