package s3

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// deleteListed is delete for one key of a DeleteObjects. Its gateway cannot start again for one key whose reservation
// a write has passed, since the other keys have been deleted. So that key is deleted under the call's date instead,
// as by an SDK's retry: every attempt gives the delete the same name, and finds another's work in the lineage.
func (q *request) deleteListed(write object.Write, version record.VersionRef) (deleted, error) {
	done, err := q.delete(write, version)
	expired := errors.Is(err, coord.ErrReservationExpired) && !errors.Is(err, coord.ErrIndeterminate)
	if !expired || write.Reserved == nil || !q.dates.Dated() {
		return done, err
	}
	reserved := write.Reserved.Ballot
	write.Reserved, write.If = nil, ifLost(reserved)
	write.Call = coord.Call{Name: fmt.Sprint("after ", reserved.Counter, reserved.Write), Whole: true}
	done, failure := q.delete(write, version)
	if errors.Is(failure, coord.ErrLate) {
		return done, err
	}
	return done, failure
}

// ifLost accepts a value that has passed a reserved ballot, and whose lineage shows every value since, none of them that write's.
// It also accepts an older value whose change of tags has passed that ballot. No value comes back, so no attempt has replaced it.
func ifLost(reserved record.Ballot) func(*record.Record) error {
	return func(present *record.Record) error {
		if reserved.Above(present.Origin) && present.Meta.RetaggedAt() >= reserved.Counter {
			return nil
		}
		line := append([]record.Ballot{present.Origin}, present.Lineage...)
		won := slices.ContainsFunc(line, func(b record.Ballot) bool { return b.Write == reserved.Write })
		if won || !line[0].Above(reserved) || line[len(line)-1].Above(reserved) {
			return coord.ErrReservationExpired
		}
		return nil
	}
}
