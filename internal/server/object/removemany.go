package object

import (
	"errors"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// Removals is a request to remove several versions of a key in one round.
type Removals struct {
	Bucket, Key string
	// IDs has at most record.MostGone.
	IDs []record.Ballot
	// Reserved and Place are as in a Removal.
	Reserved *coord.Reservation
	Place    *coord.Place
}

// Removed says of each version that a round has removed whether it was a delete marker.
type Removed map[record.Ballot]bool

// RemoveNoncurrent removes those of some versions that are noncurrent and not locked. It leaves the others to RemoveVersion.
func (s *Service) RemoveNoncurrent(c access.Caller, req Removals) (removed Removed, _ error) {
	p := s.Gate.PassTo(c, access.Write, req.Key)
	if !p.MayDestroy() {
		return nil, access.ErrNoDestroy
	}
	place := placeOf(p, req.Key, req.Reserved, req.Place)
	err := untilRemoved(p.Records, func() error {
		head, err := p.Records.At(place).Get(coord.Named(req.Bucket, req.Key), false)
		if err != nil {
			return err
		}
		rows, err := p.Records.RowsAmong(&head, req.IDs)
		rows = slices.DeleteFunc(rows, func(row *record.Record) bool { return checkLock(p, row) != nil })
		removed = Removed{}
		if len(rows) == 0 {
			return err
		}
		for _, row := range rows {
			removed[row.Origin] = row.IsMarker()
		}
		w := removalBy(p, req.Reserved)
		w.If = func(present *record.Record) error {
			if !present.VersionID().Above(rows[0].Origin) {
				return errHistoryChanged
			}
			return spareTags(p.Records, place, present, &head, rows...)
		}
		if err = s.removeAll(p.Records, head.Key, w, rows); errors.Is(err, record.ErrLocked) && !errors.Is(err, coord.ErrIndeterminate) {
			return errHistoryChanged // one has been locked since, and the others can still go
		}
		return err
	})
	return removed, err
}

// removeAll commits a write as the removal of some versions, none of which has an heir.
func (s *Service) removeAll(records *coord.Coordinator, k record.Key, w coord.Write, versions []*record.Record) error {
	var manifests []*record.Manifest
	w.Removal = new(coord.Removal)
	for _, v := range versions {
		w.Removal.IDs, manifests = append(w.Removal.IDs, v.VersionID()), append(manifests, v.Manifest)
	}
	return s.commitRemoval(records, k, w, manifests...)
}
