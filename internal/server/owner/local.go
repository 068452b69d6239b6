package owner

import (
	"strings"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/records"
)

// This file is what background work may see of the records without passing a fence. It tells what this one server
// holds, and so what to ask others for. It is never the answer to a request.

type (
	// Ticket is a write that has been queued, and can be waited for.
	Ticket = records.Ticket
	// Missing is a key whose record is here without its inline body.
	Missing = records.Missing
)

// ErrFull is the store's.
var ErrFull = records.ErrFull

// LacksOnlyBody reports whether a read has given an entry whole but for its body, which is lost or cannot be read now.
func LacksOnlyBody(e *record.Entry, err error) bool {
	return records.IsBodyFault(err) && e.Record.LacksInline()
}

// LocalEntry returns a key's synced entry, with its inline body if that is asked for.
func (o *Owner) LocalEntry(k record.Key, inline bool) (record.Entry, error) {
	return o.Store.Get(k, inline)
}

// LocalDigests yields the digest of each key's synced entry in turn. It alone lets yield block.
func (o *Owner) LocalDigests(keys []record.Key, yield func(i int, d record.Digest) bool) error {
	return o.Store.DigestEach(keys, yield)
}

// LocalEntries yields a bucket's entries from a key on, without inline bodies.
func (o *Owner) LocalEntries(from record.Key, yield func(*record.Entry) bool) error {
	return o.Store.Entries(from, yield)
}

// Tombstones yields the keys that have a tombstone or a promise, each with the floor from which Forget drops it.
func (o *Owner) Tombstones(from record.Key, yield func(record.Key, record.WindowNum) bool) error {
	return o.Store.Tombstones(from, yield)
}

// MissingFrom yields the keys that lack their bodies, from a key on and across buckets.
func (o *Owner) MissingFrom(from record.Key, yield func(Missing) bool) error {
	return o.Store.MissingFrom(from, yield)
}

// MissingIn yields the keys of one bucket that lack their bodies.
func (o *Owner) MissingIn(b record.BucketID, yield func(Missing) bool) error {
	return o.Store.MissingIn(b, yield)
}

// TakeUnreadable returns the keys whose bodies the device has failed to read since the last call.
func (o *Owner) TakeUnreadable() []record.Key { return o.Store.TakeUnreadable() }

// Heal gives a record its inline body back. It changes no ballot, so no fence applies.
func (o *Owner) Heal(e record.Entry) error { return o.Store.Heal(e).Wait() }

// LogEnd returns the end of this server's change log.
func (o *Owner) LogEnd() record.Seq { return o.Store.Head().Seq }

// LastChange returns a place in the change log after which no entry has changed.
func (o *Owner) LastChange() record.Seq { return o.Store.Changed() }

// ChangedKeys yields the key of each change after a place in the log, and returns the end of the log.
// It reports false if it has not yielded them all.
func (o *Owner) ChangedKeys(after record.Seq, yield func(record.Key) bool) (end record.Seq, all bool) {
	end, all = o.LogEnd(), true
	err := o.Store.Changes(after, end, func(_ record.Seq, d record.Digest) bool {
		all = yield(d.Key)
		return all
	})
	return end, all && err == nil
}

// Full reports whether the disk has reached its reserve.
func (o *Owner) Full() bool { return o.Store.Full() }

// LocalRowsNaming returns a file's rows that name an upload.
func (o *Owner) LocalRowsNaming(k record.Key, id record.UploadID) ([]record.Entry, error) {
	return o.Store.RowsNaming(k, id)
}

// Unfinished yields the keys whose heads are unfinished, from a key on and across buckets.
func (o *Owner) Unfinished(from record.Key, yield func(record.Key) bool) error {
	return o.Store.Unfinished(from, yield)
}

// LocalRows reads the rows here that a head covers.
func (o *Owner) LocalRows(head *record.Entry) record.RowReader {
	history, prefix := head.Record.History, record.RowsOf(head.Key.Name)
	return func(from record.Ballot, _ int, yield func(*record.Record) bool) error {
		if history == nil {
			return nil
		}
		return o.Store.Entries(head.Key.Row(from), func(row *record.Entry) bool {
			kept := row.Record.HasVersion() && history.Covers(row.Record.Origin)
			return strings.HasPrefix(row.Key.Name, prefix) && (!kept || yield(&row.Record))
		})
	}
}
