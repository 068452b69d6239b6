package object

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// removalAge keeps a removal that was held up from destroying tags that its client may have set after it gave up
// (rule T5). A call can name a thousand versions, too many to read in time, so this goes by the tags' dates.
type removalAge struct {
	records *coord.Coordinator
	waited  func() time.Duration
	refusal error
}

func ageOfRemoval(p *access.Pass, reserved *coord.Reservation) removalAge {
	if reserved == nil {
		return removalAge{p.Records, p.Waited(), coord.ErrLate}
	}
	waited := func() time.Duration { return p.Records.Now().Sub(reserved.At.Std()) }
	return removalAge{p.Records, waited, coord.ErrReservationExpired}
}

func (a removalAge) isLate() bool { return coord.Late(a.waited()) }

// spare refuses a late call if any of some versions has had its tags changed since the call came.
func (a removalAge) spare(versions ...*record.Record) error {
	waited := a.waited()
	for _, v := range versions {
		if coord.Late(waited) && a.records.Within(waited, config.Time(v.Meta.RetaggedAt())) {
			return a.refusal
		}
	}
	return nil
}

// spareAsOf is spare in a round, for some versions that were read under a head. The round has found present.
func (a removalAge) spareAsOf(present *record.Record, head *record.Entry, versions ...*record.Record) error {
	if !a.isLate() {
		return nil
	}
	var ids []record.Ballot
	for _, v := range versions {
		ids = append(ids, v.VersionID())
	}
	if ids[0] == present.VersionID() {
		return a.spare(present)
	}
	if ids[0] != head.Record.VersionID() && present.Head().Edited == head.Record.Head().Edited {
		return a.spare(versions...)
	}
	rows, err := rowsAmong(a.records, &record.Entry{Key: head.Key, Record: *present}, ids)
	if err != nil {
		return err
	}
	return a.spare(rows...)
}
