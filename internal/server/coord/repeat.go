package coord

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"baton.example/baton/internal/proto/record"
)

// Work is what an earlier attempt at a call has written, which is the answer to every repeat of that call.
type Work struct {
	// Origin is zero if no attempt is known to have taken effect.
	Origin record.Ballot
	// Version is as in Written.
	Version record.VersionRef
	// Present is the key's value, which may be a later one.
	Present record.Record
}

// MayBeRetry reports whether an earlier attempt at the call may have taken effect.
func (c Call) MayBeRetry() bool { return c.Name != "" && !c.First }

// WriteID returns the id under which a named call writes a value. The value of a Whole call may be nil.
func (c Call) WriteID(value *record.Record) record.WriteID { return c.id(value) }

// endingOf is the digest of an ETag with which the origin of a Whole call's value ends. Its id leaves the content out,
// and without versions only the origin outlasts the value.
func endingOf(etag string) uint16 { return uint16(xxhash.Sum64String(etag)) }

// IsCopyOf reports whether a Whole call has written a file's bytes under an origin. A file that has replaced the call's
// source passes only if it did so before the copy was committed, and then once in 65,536 times.
func IsCopyOf(origin record.Ballot, source *record.Record) bool {
	return uint16(origin.Counter) == endingOf(source.Meta.ETag) && source.CurrentSince().Counter < origin.Counter
}

// FindWork looks for a write in a key's head, then in its lineage, and then among its newest rows (rule V15).
func (c *Coordinator) FindWork(ref Ref, id record.WriteID) (work Work, err error) {
	read := reader{op: c.newOp(ref)}
	if work.Present, err = read.resolve(); err != nil {
		return Work{}, err
	}
	head, ours := &work.Present, func(b record.Ballot) bool { return b.Write == id && !b.IsZero() }
	known := append([]record.Ballot{head.VersionID()}, successionOf(head)...)
	if !slices.ContainsFunc(known, ours) && head.History != nil && (len(head.Lineage) == keptLineage || !head.History.Rode.IsZero()) {
		first := record.Ballot{Window: read.versionedFrom()}
		if known, err = c.newOp(ByID(read.key)).versionsBetween(first, head.Origin, record.RowsOf(read.key.Name)); err != nil {
			return Work{}, err
		}
	}
	if i := slices.IndexFunc(known, ours); i >= 0 {
		work.Origin, work.Version = known[i], versionOf(known[i], head, read.versionedFrom())
	}
	return work, nil
}

// versionOf names the version that was written under an origin, given that head or a later one.
func versionOf(origin record.Ballot, head *record.Record, versionedFrom record.WindowNum) (none record.VersionRef) {
	switch {
	case head.History == nil:
		return none
	case origin.Window < versionedFrom || origin.Attempt&nullMark != 0:
		return record.VersionRef{Null: true}
	}
	return head.History.Ref(origin)
}
