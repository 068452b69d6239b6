package object

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
)

// rowReaders is how many of a key's rows are read at once.
const rowReaders = 32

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

// RemoveNoncurrent removes those of some versions that are noncurrent. It leaves the others to RemoveVersion.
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
		rows, err := rowsAmong(p.Records, &head, req.IDs)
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
		return s.removeAll(p.Records, head.Key, w, rows)
	})
	return removed, err
}

// rowsAmong returns those noncurrent versions of a head that have any of some ids, newest first.
func rowsAmong(records *coord.Coordinator, head *record.Entry, ids []record.Ballot) (rows []*record.Record, _ error) {
	type reading struct {
		record.Entry
		err error
	}
	var readings []*reading
	for _, id := range slices.Compact(slices.SortedFunc(slices.Values(ids), record.Ballot.Compare)) {
		if head.Record.History != nil && head.Record.History.Covers(id) {
			readings = append(readings, &reading{Entry: record.Entry{Key: head.Key.Row(id)}})
		}
	}
	var err error
	for batch := range slices.Chunk(readings, rowReaders) {
		env.Each(records.Runtime, batch, rowReaders, func(r *reading) {
			r.Entry, r.err = records.Get(coord.ByID(r.Key), false)
		})
		for _, r := range batch {
			err = cmp.Or(err, r.err)
			if r.Record.HasVersion() {
				rows = append(rows, &r.Record)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	slices.Reverse(rows)
	return rows, nil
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
