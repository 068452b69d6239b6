package object

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// This file has the versions of a standby (rule S7). A copy has an id of its own site, which orders it, and which every
// rule of versions goes by. Clients see its source's id.

// VersionsBelow lists a key's versions for a worker. One that is missing from its page has been removed.
func (s *Service) VersionsBelow(c access.Caller, bucket, key string, q api.VersionsBelow) (*api.Versions, error) {
	records, page := s.Gate.PassTo(c, access.List, key).Records, new(api.Versions)
	var err error
	page.Intact, err = s.readIntact(Read{Bucket: bucket, Key: key}, q.Trust, func() (bool, error) {
		head, err := records.Get(coord.Named(bucket, key), false)
		if err != nil || !head.Record.HasVersion() {
			return false, err
		}
		add := func(version *record.Record) bool {
			if q.ID.Above(version.VersionID()) {
				page.Versions = append(page.Versions, head.Record.Head().Listed(version))
			}
			return len(page.Versions) < q.Limit
		}
		if !add(&head.Record) {
			return false, nil
		}
		return false, eachRow(records, &head, q.ID, q.Limit+1, add)
	})
	return page, err
}

// EditVersions returns the origin of the last head that it has written. r is from ReserveCopy.
func (s *Service) EditVersions(
	c access.Caller, bucket, key string, r *coord.Reservation, edit api.VersionEdit,
) (origin record.Ballot, err error) {
	if edit.Judged {
		c.Bypass = record.BypassAll
	}
	p, k := s.Gate.PassTo(c, access.Write, key), record.Key{Bucket: r.Bucket, Name: key}
	if edit.Retag != nil {
		return r.Base, asExpired(copyTags(p.Records, k, r, edit.Retag))
	}
	var removed []*record.Record
	if len(edit.Remove) > 0 {
		if origin, removed, err = removeCopies(p, k, r, edit.Remove); err != nil {
			return origin, asExpired(err)
		}
		next, err := p.Records.ReserveCopy(bucket, key)
		if err != nil {
			return origin, err
		}
		if next.Base != origin || next.Ballot.Window != origin.Window {
			return origin, coord.ErrReservationExpired
		}
		r = &next.Reservation
	}
	origin, err = writeHead(p, k, r, new(coord.Removal), edit.Placing) // which also finishes a removal
	for _, version := range removed {
		if m := version.Manifest; m != nil {
			s.FreeParts(k.Bucket, record.Upload{File: k.Name, ID: m.Upload})
		}
	}
	return origin, err
}

// asExpired has a worker start again if another has changed the key.
func asExpired(err error) error {
	if errors.Is(err, errHistoryChanged) || errors.Is(err, ErrNoSuchVersion) {
		return coord.ErrReservationExpired
	}
	return err
}

func writeHead(
	p *access.Pass, k record.Key, r *coord.Reservation, removal *coord.Removal, placing record.Placing,
) (record.Ballot, error) {
	w := coord.Write{Removal: removal, Reserved: r, If: AnyValue, Copy: true, Placing: placing}
	written, err := p.Records.Put(coord.ByID(k), p.Gated(w))
	return written.Record.Origin, err
}

// removeCopies is rule V6 on a reservation, which stands for the condition that the head is unchanged.
func removeCopies(
	p *access.Pass, k record.Key, r *coord.Reservation, ids []record.Ballot,
) (origin record.Ballot, removed []*record.Record, _ error) {
	head, err := p.Records.Get(coord.ByID(k), false)
	if err == nil {
		removed, err = p.Records.RowsAmong(&head, ids)
	}
	removal := new(coord.Removal)
	if err == nil && head.Record.HasVersion() && slices.Contains(ids, head.Record.VersionID()) {
		removed = append(removed, &head.Record)
		removal.Heir, err = heirOf(p.Records, &head, ids...)
	}
	if err != nil {
		return origin, nil, err
	}
	for _, version := range removed {
		removal.IDs = append(removal.IDs, version.VersionID())
	}
	origin, err = writeHead(p, k, r, removal, record.Placing{})
	return origin, removed, err
}

// copyTags needs of the reservation only its window, since it never puts older tags in the place of newer ones.
func copyTags(records *coord.Coordinator, k record.Key, r *coord.Reservation, original *record.Listed) error {
	return untilSteady(records, func() error {
		v, err := findVersion(records, coord.ByID(k), record.VersionRef{ID: original.ID}, false)
		if err := cmp.Or(err, v.requireFile()); err != nil || v.Record.Source().Tagged >= original.Source.Tagged {
			return err
		}
		change := &coord.Retag{Key: k, Tags: original.Tags, Seen: &v.Record, Allowed: func() error { return nil }}
		if original.Lock != v.Record.Meta.Lock() {
			change.Lock = &original.Lock
		}
		change.Copy = record.Ballot{Window: r.Ballot.Window, Counter: original.Source.Tagged}
		head, err := records.RetagHead(change)
		if err == nil && head.Head().Covers(v.Record.VersionID()) {
			_, err = records.RetagRow(change, head.Ballot)
		}
		return cmp.Or(err, errHistoryChanged) // another worker's older tags may have come first
	})
}

// ownID returns the id that a version has at this site. It returns any id that is not a copy's source as it is.
func ownID(records *coord.Coordinator, head *record.Entry, shown record.Ballot) (record.Ballot, error) {
	if shown == head.Record.ShownID() || shown == head.Record.VersionID() {
		return head.Record.VersionID(), nil
	}
	if row, err := records.Get(coord.ByID(head.Key.Row(shown)), false); err != nil || row.Record.HasVersion() {
		return shown, err
	}
	found, err := newestBefore(records, head, shown.Date()+1)
	if err != nil || found == nil || found.ShownID() != shown {
		return shown, err
	}
	return found.VersionID(), nil
}

// RowShownAs returns the key of the row that clients know by the id in another's name. It is that one, but for a copy.
func (s *Service) RowShownAs(row record.Key) (record.Key, error) {
	head, err := s.Records.Get(coord.ByID(row.OfBytes()), false)
	if err != nil || !head.Record.Head().HasCopies {
		return row, err
	}
	id, err := ownID(s.Records, &head, record.ParseName(row.Name).Version().ID)
	return head.Key.Row(id), err
}

// ownMarker returns a ballot below which are the ids of the versions that are older than one, which may have gone.
func ownMarker(records *coord.Coordinator, head *record.Entry, shown record.Ballot) (marker record.Ballot, _ error) {
	next, err := newestBefore(records, head, shown.Date())
	if next != nil {
		marker = next.VersionID()
	}
	return record.Ballot{Window: marker.Window, Counter: marker.Counter + 1}, err
}

// rowsBeforeBisecting is how many rows take about as long to list as a bisection does.
const rowsBeforeBisecting = 512

// newestBefore returns the newest version whose shown id is from before a date, or nil. Those dates rise with the ids,
// so the rows are their own index.
func newestBefore(records *coord.Coordinator, head *record.Entry, date int64) (found *record.Record, err error) {
	if head.Record.ShownID().Date() < date {
		return &head.Record, nil
	}
	// allLater reports whether so many rows from an id down are all from the date on.
	allLater := func(from record.Ballot, rows int) bool {
		found, from.Write, from.Attempt = nil, math.MaxUint64, math.MaxUint32
		if err == nil {
			err = eachRow(records, head, from, min(rows, rowsBeforeBisecting/4), func(row *record.Record) bool {
				if row.ShownID().Date() < date {
					found = row
					return false
				}
				rows--
				return rows > 0
			})
		}
		return rows == 0
	}
	top := head.Record.VersionID()
	if !allLater(top, rowsBeforeBisecting) {
		return found, err
	}
	window := record.WindowNum(sort.Search(int(top.Window), func(window int) bool {
		return allLater(record.Ballot{Window: record.WindowNum(window), Counter: math.MaxUint64}, 1)
	}))
	counter := sort.Search(int(top.Counter), func(counter int) bool {
		return allLater(record.Ballot{Window: window, Counter: uint64(counter)}, 1)
	})
	allLater(record.Ballot{Window: window, Counter: uint64(counter)}, math.MaxInt)
	return found, err
}
