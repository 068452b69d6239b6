package s3

import (
	"errors"
	"fmt"
	"hash/fnv"
	"net/http"
	"strconv"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// sharedRefusal is this attempt's refusal of a delete that another attempt may have made.
type sharedRefusal struct{ cause error }

func (e *sharedRefusal) Error() string {
	return coord.ErrIndeterminate.Error() + ": " + e.cause.Error()
}
func (e *sharedRefusal) Unwrap() []error { return []error{coord.ErrIndeterminate, e.cause} }

// sharesDeletion reports whether a DeleteObjects may be one of several attempts.
func (q *request) sharesDeletion() bool { return q.R.Header[extension.ReservationHeader] != nil }

// doubtIfShared is for the outcome of one delete in a DeleteObjects.
func (q *request) doubtIfShared(err error) error {
	holdsForAll := errors.Is(err, access.ErrNoDestroy)
	if err != nil && q.sharesDeletion() && !holdsForAll {
		return &sharedRefusal{err}
	}
	return err
}

// speakForThisAttempt takes the doubt out of the refusals that no other server would spare a client, if that has sent
// extension.SoleHeader. The answer's header sums up their places.
func (q *request) speakForThisAttempt(failures []error) {
	if q.R.Header[extension.SoleHeader] == nil {
		return
	}
	places := fnv.New64a()
	for i, failure := range failures {
		refusal, shared := errors.AsType[*sharedRefusal](failure)
		switch {
		case !shared, errors.Is(refusal.cause, coord.ErrIndeterminate), errors.Is(refusal.cause, coord.ErrAbandoned):
			continue
		case errors.Is(refusal.cause, coord.ErrReservationExpired):
			failures[i] = coord.ErrLate // deleteListed has found the call too old to pass the rival
		case errors.Is(refusal.cause, coord.ErrLate), errors.Is(refusal.cause, coord.ErrFull),
			q.explain(refusal.cause).Status < http.StatusInternalServerError:
			failures[i] = refusal.cause
		default:
			continue
		}
		_, _ = fmt.Fprintln(places, i) // a hash takes everything
		q.Set(extension.SoleHeader, strconv.FormatUint(places.Sum64(), 16))
	}
}
