package object

import (
	"errors"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// removalAge keeps a removal that was held up from destroying tags that its client may have set after it gave up (rule T5).
type removalAge struct {
	records *coord.Coordinator
	waited  func() time.Duration
	// reserved and sight may be nil.
	reserved *coord.Reservation
	sight    *coord.Sight
	// read is the counter of the last head that the call has read in time. Any later change counts past it.
	read uint64
}

func ageOfRemoval(p *access.Pass, reserved *coord.Reservation, sight *coord.Sight) *removalAge {
	return &removalAge{records: p.Records, waited: p.Waited(), reserved: reserved, sight: sight}
}

// isLate is true of a reserved call, which the network may have held back for any time.
func (a *removalAge) isLate() bool { return a.reserved != nil || coord.Late(a.waited()) }

// note takes a confirmed head.
func (a *removalAge) note(head *record.Entry) {
	if !a.isLate() {
		a.read = head.Record.Ballot.Counter
	}
}

// spare refuses a late call unless some versions of a key are known to have had their tags in time.
func (a *removalAge) spare(k record.Key, versions ...*record.Record) (err error) {
	for _, v := range versions {
		switch tagged := v.Meta.RetaggedAt(); {
		case tagged <= a.read, a.reserved != nil && tagged < a.reserved.Ballot.Counter:
			continue
		case a.reserved != nil:
			return coord.ErrReservationExpired
		case a.sight == nil:
			if a.sight, err = a.records.Look(coord.ByID(k), a.waited); err != nil && !errors.Is(err, coord.ErrLate) {
				return err
			}
		}
		if !a.sight.FollowsTags(k, v) {
			return coord.ErrLate
		}
	}
	return nil
}

// spareAsOf is spare in a round, for some versions that were read under a head. The round has found present.
func (a *removalAge) spareAsOf(present *record.Record, head *record.Entry, versions ...*record.Record) error {
	if !a.isLate() {
		return nil
	}
	var ids []record.Ballot
	for _, v := range versions {
		ids = append(ids, v.VersionID())
	}
	if ids[0] == present.VersionID() {
		return a.spare(head.Key, present)
	}
	if ids[0] != head.Record.VersionID() && present.Head().Edited == head.Record.Head().Edited {
		return a.spare(head.Key, versions...)
	}
	rows, err := rowsAmong(a.records, &record.Entry{Key: head.Key, Record: *present}, ids)
	if err != nil {
		return err
	}
	return a.spare(head.Key, rows...)
}
