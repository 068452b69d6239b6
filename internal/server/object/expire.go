package object

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// historyPage is the most rows that are listed at a time.
const historyPage = 256

// ReadHistory yields a key's confirmed head, and then its noncurrent versions, newest first, but for those in a gap.
func (s *Service) ReadHistory(k record.Key, gap record.Gap, yield func(*record.Record) bool) error {
	head, err := s.Records.Get(coord.ByID(k), false)
	if err != nil {
		return err
	}
	return gap.Walk(&head.Record, yield, func(from record.Ballot, most int, yield func(*record.Record) bool) error {
		return eachRow(s.Records, &head, from, min(most, historyPage), yield)
	})
}

// RemoveExpired removes some versions that ReadHistory has shown under a head: noncurrent ones, or a lone delete
// marker. It fails if the choice may no longer hold (rule V12).
func (s *Service) RemoveExpired(c access.Caller, k record.Key, head *record.Record, versions []*record.Record) error {
	p := s.Gate.Pass(c)
	lone := slices.Contains(versions, head)
	if lone { // the read may have left rows out
		if heir, err := heirOf(s.Records, &record.Entry{Key: k, Record: *head}); err != nil || heir != nil {
			return cmp.Or(err, errHistoryChanged)
		}
	}
	unchanged := func(present *record.Record) error {
		if present.Head().Cut != head.Head().Cut || lone && present.Origin != head.Origin {
			return errHistoryChanged
		}
		return nil
	}
	return s.removeAll(p.Records, k, p.Gated(coord.Write{If: unchanged}), versions)
}

// DeleteExpired deletes a file as a client would, unless it is no longer current.
func (s *Service) DeleteExpired(c access.Caller, k record.Key, head *record.Record) error {
	p := s.Gate.Pass(c)
	_, err := s.Put(p, coord.ByID(k), p.Gated(coord.Write{
		Expects: coord.Expectation{ETag: head.Meta.ETag},
		If: func(present *record.Record) error {
			if present.VersionID() != head.VersionID() {
				return errHistoryChanged
			}
			return nil
		},
	}))
	return err
}

// Uncover puts a delete marker on a key that has rows and no current version (rule V16). It reports whether it has.
func (s *Service) Uncover(k record.Key) (marked bool, _ error) {
	head, err := s.Records.Glance(k, coord.Patience)
	if err != nil || head.HasVersion() {
		return false, err
	}
	if r := s.Config().RouteOf(k); r == nil || r.IsRestoring() || head.IsUnfinished() {
		return false, errHistoryChanged // its head may be missing, or its rows about to go
	}
	rows, err := s.Records.ListByID(k.Bucket, coord.Selection{Prefix: record.RowsOf(k.Name), Limit: 1})
	if err != nil || len(rows.Files) == 0 {
		return false, err
	}
	_, err = s.Records.Put(coord.ByID(k), coord.Write{KeepsNull: true, If: func(present *record.Record) error {
		if present.Origin != head.Origin {
			return errHistoryChanged
		}
		return nil
	}})
	return err == nil, err
}

// refuseHiddenVersions follows a listing that has found no key of a bucket with a version. The owners may have yet to
// search for rows under such keys (rule V16). It uncovers the first that it finds, so that a listing shows them.
func (s *Service) refuseHiddenVersions(bucket record.BucketID) error {
	cfg := s.Config()
	if b := cfg.Bucket(bucket); b == nil || b.Versioning == record.Unversioned || cfg.Site.Standby {
		return nil
	}
	for q := (coord.Selection{Prefix: record.RowsPrefix(""), Limit: 1}); ; {
		rows, err := s.Records.ListByID(bucket, q)
		if err != nil || len(rows.Files) == 0 {
			return err
		}
		row := record.Key{Bucket: bucket, Name: rows.Files[0].Name}
		marked := false
		err = untilSteady(s.Records, func() (err error) {
			if marked, err = s.Uncover(row.OfBytes()); errors.Is(err, errHistoryChanged) {
				return cmp.Or(s.Finish(row.OfBytes()), err)
			}
			return err
		})
		switch {
		case marked:
			return coord.ErrBucketNotEmpty
		case errors.Is(err, coord.ErrIndeterminate): // the bucket stays, whatever has become of the marker
			return fmt.Errorf("%w: %s", coord.ErrUnavailable, err.Error())
		case err != nil:
			return err
		}
		// The row has gone with its removal, or the key has a version by now, which the deletion's listing will see.
		q.From = row.Next().Name
	}
}
