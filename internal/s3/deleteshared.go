package s3

import (
	"errors"
	"fmt"
	"hash/fnv"
	"net/http"
	"slices"
	"strconv"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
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
	holdsForAll := errors.Is(err, access.ErrNoDestroy) // a lock does not: it may be set or lifted between two attempts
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

// deleteListed is delete for one key of a DeleteObjects. Its gateway cannot start again for one key whose reservation
// a write has passed, since the other keys have been deleted. So that key is deleted under the call's date instead,
// as by an SDK's retry: every attempt gives the delete the same name, and finds another's work in the lineage.
func (q *request) deleteListed(write object.Write, version record.VersionRef) (deleted, error) {
	done, err := q.delete(write, version)
	return q.deleteIfPassed(write, version, done, err)
}

// deleteIfPassed takes the outcome of the delete under its reservation.
func (q *request) deleteIfPassed(write object.Write, version record.VersionRef, done deleted, err error) (deleted, error) {
	expired := errors.Is(err, coord.ErrReservationExpired) && !errors.Is(err, coord.ErrIndeterminate)
	if !expired || write.Reserved == nil || !q.dates.Dated() {
		return done, err
	}
	reserved := write.Reserved.Ballot
	write.Reserved, write.If = nil, ifLost(reserved, !version.IsZero() && !write.Unversioned)
	write.Call = coord.Call{Name: fmt.Sprint("after ", reserved.Counter, reserved.Write), Whole: true}
	done, failure := q.delete(write, version)
	if errors.Is(failure, coord.ErrLate) {
		return done, err
	}
	return done, failure
}

// ifLost accepts a value that has passed a reserved ballot, and whose lineage shows every value since, none of them that write's.
// It also accepts an older value whose change of tags has passed that ballot. No value comes back, so no attempt has replaced it.
// A removal takes no later version: another attempt may have put it just before that, and left no trace.
func ifLost(reserved record.Ballot, isRemoval bool) func(*record.Record) error {
	return func(present *record.Record) error {
		if reserved.Above(present.Origin) && present.Meta.RetaggedAt() >= reserved.Counter {
			return nil
		}
		line := append([]record.Ballot{present.Origin}, present.Lineage...)
		won := slices.ContainsFunc(line, func(b record.Ballot) bool { return b.Write == reserved.Write })
		if isRemoval || won || !line[0].Above(reserved) || line[len(line)-1].Above(reserved) {
			return coord.ErrReservationExpired
		}
		return nil
	}
}
