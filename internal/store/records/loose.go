package records

import "baton.example/baton/internal/proto/record"

// LooseBlob is a blob that its key's present record does not name.
type LooseBlob struct {
	Key record.Key
	ID  record.BlobID
	Tag record.WindowNum
	// NamedBy is the Origin of a record that named it, or zero if the store has seen none.
	NamedBy record.Version
	// Since is where the change log stood when it turned loose.
	Since record.Seq
}

// Loose yields the loose blobs from a key on, in order across buckets.
func (s *Store) Loose(from record.Key, yield func(LooseBlob) bool) error {
	_, err := scan(s, loose.key(from), loose.end(), func(_ *view, key []byte, b *blobRow) bool {
		k, id := parseKey(key)
		return yield(LooseBlob{k, record.BlobID(id), b.Tag, b.NamedBy, b.Since})
	})
	return err
}

// DropBlob drops a blob, unless its tag has risen or its key's record no longer has the version seen.
// A crash may undo it. It is not logged, since a replayed drop could hit a blob that has been relied on since.
func (s *Store) DropBlob(b LooseBlob, seen record.Version) error {
	return s.update(func(t *txn) {
		version := t.entry(b.Key).Record.Version
		old := t.blob(b.Key, b.ID)
		if version == seen && old.Tag <= b.Tag {
			t.dropLoose(b.Key, b.ID, old)
		}
	})
}

// Discard drops a blob that no record will ever name. A crash may undo it.
func (s *Store) Discard(k record.Key, id record.BlobID) error {
	return s.update(func(t *txn) { t.dropLoose(k, id, t.blob(k, id)) })
}

func (t *txn) dropLoose(k record.Key, id record.BlobID, old blobRow) {
	if !old.Loose {
		return
	}
	t.setBlob(k, id, old, blobRow{})
	prefix := chunks.blob(k, id)
	t.check(scanRows(t.rows.Range(prefix, prefixEnd(prefix)), func(key []byte, at *place) bool {
		t.setChunk(k, key, *at, place{})
		return true
	}))
}

// rename turns loose the blobs that only old names, and ties down those that next names.
// It reports whether the store has all of the latter.
func (t *txn) rename(k record.Key, old, next *record.Record, now record.Seq) (whole bool) {
	whole = true
	kept := make(map[record.BlobID]bool)
	for _, b := range next.OldBlobs {
		kept[b.ID] = true
		was := t.blob(k, b.ID)
		t.setBlob(k, b.ID, was, blobRow{Tag: was.Tag, Chunks: was.Chunks, NamedBy: was.NamedBy})
		whole = whole && was.Chunks >= b.Chunks()
	}
	for _, b := range old.OldBlobs {
		if kept[b.ID] {
			continue
		}
		if was := t.blob(k, b.ID); was.Chunks > 0 {
			t.setBlob(k, b.ID, was, blobRow{was.Tag, was.Chunks, true, was.NamedBy.Max(old.Origin), now})
		}
	}
	return whole
}

// noteNamed marks the loose blobs of a record that has lost to a higher one.
func (t *txn) noteNamed(k record.Key, r *record.Record) {
	for _, b := range r.OldBlobs {
		if old := t.blob(k, b.ID); old.Loose {
			next := old
			next.NamedBy = old.NamedBy.Max(r.Origin)
			t.setBlob(k, b.ID, old, next)
		}
	}
}
