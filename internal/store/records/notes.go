package records

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/record"
)

// NoteID names a stored note. Notes sort by it, and so by age.
type NoteID struct {
	// Written is by the store's clock, which runs only while the store is open.
	Written time.Duration
	First   record.BlobID
}

// Note is a stored note. A merge that displaces a record with blobs, or loses with one, writes it in the same step.
// Range deletes leave notes alone, so they outlive the route's stay on this server.
type Note struct {
	ID NoteID
	record.Note
}

func (id NoteID) key() []byte { return append(notes.number(uint64(id.Written)), id.First[:]...) }

// Clock returns the time by which notes are dated.
func (s *Store) Clock() time.Duration { return s.clock() }

// Notes yields the notes after one, in order, that were written before a time.
func (s *Store) Notes(after NoteID, before time.Duration, yield func(Note) bool) error {
	if before <= after.Written {
		return nil
	}
	_, err := scan(s, append(after.key(), 0), notes.number(uint64(before)), func(_ *view, key []byte, n *record.Note) bool {
		id := NoteID{time.Duration(numberOf(key)), record.BlobID(key[len(key)-len(record.BlobID{}):])}
		return yield(Note{id, *n})
	})
	return err
}

// UpdateNotes deletes some notes and writes others, in one step. It is not logged: a crash may undo it, which only repeats work.
func (s *Store) UpdateNotes(deleted []NoteID, written []Note) error {
	return s.update(func(t *txn) {
		s.noteDrop() // a note has its key's name
		for _, id := range deleted {
			t.delete(id.key())
		}
		for i := range written {
			t.put(written[i].ID.key(), &written[i].Note)
		}
	})
}

func (t *txn) addNote(n *record.Note) {
	t.put(NoteID{t.s.state.Clock, n.Blobs[0]}.key(), n)
}

// noteDisplaced notes the blobs of a record that has lost, unless they are the winner's too.
func (t *txn) noteDisplaced(k record.Key, loser, winner *record.Record) {
	if len(loser.Blobs) == 0 || slices.Equal(loser.Blobs, winner.Blobs) || winner.Live && record.IsRow(k.Name) {
		return
	}
	if row := winner.Carried(); row != nil && slices.Equal(loser.Blobs, row.Blobs) {
		return
	}
	n := record.Note{State: record.Displaced, Key: k, Origin: loser.VersionID(), Bytes: loser.Size, Blobs: make([]record.BlobID, len(loser.Blobs))}
	for i, b := range loser.Blobs {
		n.Blobs[i] = b.ID
	}
	if record.IsRow(k.Name) {
		n.Key = k.OfBytes()
	}
	if winner.IsBurial() { // only a removal that is decided buries a row (rule V10). A voided rider may use its blobs again.
		n.State = record.Swept
	}
	t.addNote(&n)
}

// bucketDeleted reports whether a bucket's entries are being erased because it has been deleted.
func (v *view) bucketDeleted(b record.BucketID) bool {
	list, _ := v.rangeDeletes.Get(b)
	return slices.ContainsFunc(list, func(d rangeDelete) bool { return d.BucketDeleted })
}
