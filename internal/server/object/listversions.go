package object

import (
	"slices"
	"strings"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// VersionSelection is the versions of a Selection's keys. With a delimiter, a page has only one of each folder.
type VersionSelection struct {
	coord.Selection
	// Below, unless it is zero, leaves out that version of the key From, and the newer ones.
	Below record.VersionRef
}

// Version is one entry of a listing of versions.
type Version struct {
	coord.Listed
	Ref    record.VersionRef
	Latest bool
	// Place is the Below of the page that follows it. Ref would not do: null may name another version by then, or none.
	Place record.VersionRef
}

// listedVersion gives a version the Place that markerIn expects under its head. A standby's copy of a file from before
// versioning shows its source's id, though its head does not say that it HasCopies.
func listedVersion(name string, history record.History, r *record.Record, latest bool) Version {
	place := r.VersionID()
	if history.HasCopies {
		place = r.ShownID()
	}
	return Version{coord.Listed{Name: name, Record: *r}, history.RefOf(r), latest, record.VersionRef{ID: place}}
}

// VersionPage has versions in order of key, and then newest first. If there are more, it has at least one.
type VersionPage struct {
	Versions []Version
	More     bool
}

// ListVersions shows each key's versions as they were at one instant (rule V9).
func (s *Service) ListVersions(c access.Caller, bucket string, q VersionSelection) (VersionPage, error) {
	records := s.Gate.PassTo(c, access.List, q.Prefix).Records
	q.Markers = true
	var l versionLister
	err := untilSteady(records, func() error {
		busy := l.busy
		l = versionLister{records: records, VersionSelection: q, oneKey: busy.Name != ""}
		if l.oneKey {
			return records.InTurn(busy, func() error { return l.list(bucket) })
		}
		return l.list(bucket)
	})
	return l.page, err
}

// versionLister makes one try at a page.
type versionLister struct {
	VersionSelection
	records *coord.Coordinator
	bucket  record.BucketID
	page    VersionPage
	keys    int // that the page covers
	// rows is what is left of the last page of them.
	rows coord.Page
	// relied are the heads under which it has read rows.
	relied []coord.Listed
	// busy is set if the page's first key has lost a version under it. The next try is of oneKey, in that key's turn.
	busy   record.Key
	oneKey bool
}

func (l *versionLister) list(bucket string) error {
	q := l.Selection
	if l.oneKey {
		q.Limit = 1
	}
	q.Limit += 2 // the first may have no version left to show, and the last tells whether there are more
	heads, err := l.records.List(bucket, q)
	l.bucket = heads.Bucket
	for i := 0; err == nil && i < len(heads.Files) && !l.page.More; i++ {
		if l.oneKey && len(l.page.Versions) > 0 {
			l.page.More = true
			break
		}
		err = l.addKey(heads.Files[i])
		if len(l.page.Versions) == 0 {
			l.relied = nil // no removal can give the key a version below the marker
		}
	}
	if err != nil {
		return err
	}
	return l.lookAgain()
}

func (l *versionLister) add(v Version) {
	l.page.More = len(l.page.Versions) == l.Limit
	if !l.page.More {
		l.page.Versions = append(l.page.Versions, v)
	}
}

func (l *versionLister) addKey(head coord.Listed) error {
	l.keys++
	history := head.Record.Head()
	below := history.ID
	marker, err := l.markerIn(&head)
	if err != nil {
		return err
	}
	// If the null version has gone, the key starts again. That repeats some versions, and leaves none out.
	if !marker.IsZero() && !marker.Above(below) {
		below = marker
	} else {
		l.add(listedVersion(head.Name, history, &head.Record, true))
	}
	if head.Record.History == nil || l.page.More || record.Folder(head.Name, l.Prefix, l.Delimiter) != "" {
		return nil
	}
	l.relied = append(l.relied, head)
	prefix := record.RowsOf(head.Name)
	for from := (record.Key{Name: head.Name}).Row(below); !l.page.More; {
		row, err := l.rowFrom(from.Next().Name)
		if err != nil || row == nil || !strings.HasPrefix(row.Name, prefix) {
			return err
		}
		if id := row.Record.Origin; history.Covers(id) {
			l.add(listedVersion(head.Name, history, &row.Record, false))
		}
		from.Name = row.Name
	}
	return nil
}

// markerIn returns the id below which a key's versions are listed, or zero.
func (l *versionLister) markerIn(head *coord.Listed) (none record.Ballot, _ error) {
	switch history := head.Record.Head(); {
	case head.Name != l.From:
		return none, nil
	case !history.HasCopies || l.Below.ID.IsZero():
		return history.Resolve(l.Below), nil
	}
	key := record.Key{Bucket: l.bucket, Name: head.Name}
	return ownMarker(l.records, &record.Entry{Key: key, Record: head.Record}, l.Below.ID)
}

// rowFrom returns the first row from a name on, or nil. The names of successive calls rise.
func (l *versionLister) rowFrom(name string) (_ *coord.Listed, err error) {
	for len(l.rows.Files) > 0 && l.rows.Files[0].Name < name {
		l.rows.Files = l.rows.Files[1:]
	}
	if len(l.rows.Files) == 0 && !l.rows.Last {
		q := l.Selection
		q.Prefix, q.From, q.Limit = record.RowsPrefix(l.Prefix), name, l.Limit+1-len(l.page.Versions)
		if strings.ContainsAny(q.Delimiter, "\x00\x01") {
			q.Delimiter = "" // it would be found where a file's name ends
		}
		l.rows, err = l.records.ListByID(l.bucket, q)
	}
	if len(l.rows.Files) == 0 {
		return nil, err
	}
	return &l.rows.Files[0], nil
}

// lookAgain ends the page before the first key that has lost a version since its head was read.
func (l *versionLister) lookAgain() error {
	for left := l.relied; len(left) > 0; {
		q := l.Selection
		q.From, q.Limit = left[0].Name, l.keys
		heads, err := l.records.ListByID(l.bucket, q)
		if err != nil {
			return err
		}
		cuts := make(map[string]record.Ballot, len(heads.Files))
		for i := range heads.Files {
			cuts[heads.Files[i].Name] = heads.Files[i].Record.Head().Cut
		}
		for ; len(left) > 0 && (heads.Last || left[0].Name < heads.Next); left = left[1:] {
			if cuts[left[0].Name] != left[0].Record.History.Cut {
				return l.endBefore(left[0].Name)
			}
		}
	}
	return nil
}

func (l *versionLister) endBefore(name string) error {
	l.page.Versions = slices.DeleteFunc(l.page.Versions, func(v Version) bool { return v.Name >= name })
	l.page.More = true
	if len(l.page.Versions) == 0 {
		l.busy = record.Key{Bucket: l.bucket, Name: name}
		return errHistoryChanged
	}
	return nil
}
