package records

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/proto/record"
)

func (r *entryRow) entry(k record.Key) record.Entry {
	return record.Entry{Key: k, Record: r.Record, Promise: r.Promise}
}

func (r *entryRow) isZero() bool { return r.Record.Ballot.IsZero() && r.Promise.IsZero() }

func (r *entryRow) lostBody() bool { return r.Record.LacksInline() && r.Body.Len == 0 }

// Get returns a key's entry, which is zero but for its Key if there is none.
// If the inline body is asked for and is damaged or lost, it returns the rest of the entry with ErrCorrupt.
func (s *Store) Get(k record.Key, withBody bool) (record.Entry, error) {
	r, err := s.entryRow(k)
	if err != nil || !withBody {
		return r.entry(k), err
	}
	return s.withBody(k, r)
}

// withBody returns a row's entry with its inline body. It reads the row again if the body has moved since.
func (s *Store) withBody(k record.Key, r *entryRow) (_ record.Entry, err error) {
	for {
		e := r.entry(k)
		if err != nil || !e.Record.LacksInline() {
			return e, err
		}
		if r.lostBody() {
			return e, fmt.Errorf("%w: the body of %q awaits repair", ErrCorrupt, k.Name)
		}
		var stored []byte
		if stored, err = s.readBody(body{k, r.Body, inline{}}); err == nil {
			e.Record.Inline, err = s.sealer.open(useBody, stored)
		}
		if !errors.Is(err, errMoved) {
			return e, err
		}
		r, err = s.entryRow(k)
	}
}

func (s *Store) entryRow(k record.Key) (*entryRow, error) {
	r := new(entryRow)
	s.viewMu.RLock()
	v := s.view.Load()
	_, err := getRow(s.index, entries.key(k), r)
	s.viewMu.RUnlock()
	if err != nil || v.hides(k, r.Seq) {
		*r = entryRow{}
	}
	return r, s.checked(err)
}

// Entries yields the bucket's entries from a key on, in order and without inline bodies, until yield returns false.
// Like every yield in this package, it must not block.
func (s *Store) Entries(from record.Key, yield func(*record.Entry) bool) error {
	_, err := scan(s, entries.key(from), entries.bucketEnd(from.Bucket), func(v *view, key []byte, r *entryRow) bool {
		k, _ := parseKey(key)
		e := r.entry(k)
		return v.hides(k, r.Seq) || yield(&e)
	})
	return err
}

// entry returns a key's row, or a zero one. It deletes a range-deleted row first, so that nothing is built on one.
func (t *txn) entry(k record.Key) *entryRow {
	r := new(entryRow)
	if !t.absent[k] && t.get(entries.key(k), r) && t.view.hides(k, r.Seq) {
		t.delete(entries.key(k))
		t.dropped(k, r)
		*r = entryRow{}
	}
	return r
}

// dropped accounts for the deletion of a row that a range delete hides.
func (t *txn) dropped(k record.Key, r *entryRow) {
	if t.view.bucketDeleted(k.Bucket) {
		t.noteDisplaced(k, &r.Record, &record.Record{})
	}
	t.replaced(k, r, &entryRow{}, t.s.state.Head)
}

func (t *txn) merge(old *entryRow, e *record.Entry, body place, seq record.Seq, floor record.WindowNum) {
	next := *old
	next.Promise = old.Promise.Max(e.Promise)
	switch order := e.Record.Ballot.Compare(old.Record.Ballot); {
	case order > 0:
		next.Record, next.Body = e.Record, body
		t.noteDisplaced(e.Key, &old.Record, &e.Record)
	case order < 0:
		t.noteDisplaced(e.Key, &e.Record, &old.Record)
		if e.Record.Live {
			t.s.noteDrop() // it was replaced before it arrived
		}
	case old.lostBody():
		next.Body = body
	}
	if next.Promise != old.Promise || next.Record.Ballot != old.Record.Ballot {
		next.Seq = seq
		digest := record.Digest{Key: e.Key, Ballot: next.Record.Ballot, Promise: next.Promise}
		t.logChange(seq, changeRow{digest, !isHint(e.Key, &old.Record, &next.Record, floor), next.Record.Stamp})
	} else if next.Body == old.Body {
		return
	}
	t.replace(e.Key, old, &next, seq)
}

// replace writes an entry row. now is the seq from which a key lacks its body.
func (t *txn) replace(k record.Key, old, next *entryRow, now record.Seq) {
	delete(t.absent, k)
	if next.isZero() {
		t.delete(entries.key(k))
	} else {
		t.put(entries.key(k), next)
	}
	t.replaced(k, old, next, now)
}

// replaced follows every change of an entry row. It keeps up everything that is derived from them.
func (t *txn) replaced(k record.Key, old, next *entryRow, now record.Seq) {
	if next.isZero() || !old.Record.Ballot.IsZero() && old.Record.Ballot != next.Record.Ballot {
		t.s.noteDrop()
	}
	t.repoint(k, old.Body, next.Body)
	t.resize(k.Bucket, sizeOf(k, &old.Record), sizeOf(k, &next.Record))
	t.reslice(k, old, next)
	if floor := next.forgettableFrom(); floor > 0 {
		t.put(tombstones.key(k), &tombstoneRow{floor, next.Seq})
	} else if old.forgettableFrom() > 0 {
		t.delete(tombstones.key(k))
	}
	t.indexVersions(k, old, next)
	if next.Record.Lost {
		t.put(lostFiles.key(k), &missingRow{next.Seq})
	} else if old.Record.Lost {
		t.delete(lostFiles.key(k))
	}
	// Format 1 also noted the keys that lacked chunks.
	if old.lostBody() != next.lostBody() || len(old.Record.OldBlobs) > 0 {
		t.setMissing(k, next.lostBody(), now)
	}
}

// setBody points a key's inline record at another copy of its body, or at none.
func (t *txn) setBody(k record.Key, old *entryRow, body place) {
	next := *old
	next.Body = body
	t.replace(k, old, &next, t.s.state.Head)
}
