package records

import (
	"fmt"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/seglog"
	"baton.example/baton/internal/sys/assert"
)

// maxListLen is the longest list that package record decodes. A longer one could be stored, and never read again.
const maxListLen = 16384

// Batch is a set of changes. They take effect in the order of the fields. An empty batch is a barrier.
type Batch struct {
	// RangeDeletes drops every entry in these spans, at a cost to the caller that does not depend on how many there are.
	RangeDeletes []record.Span
	// BucketDeleted says that those entries live on nowhere else, so each that has blobs leaves a Note.
	BucketDeleted bool
	// Notes adds notes, dated now.
	Notes []record.Note
	// Values sets named values. A nil Data deletes.
	Values []Value
	// Merge keeps the higher record and the higher promise of each key. A record of equal ballot changes nothing.
	// A record that lacks its inline body is kept, and is listed as Missing.
	Merge []record.Entry
	// Floor is that of the scan which brought Merge. A record that was stamped before it leaves no hint (rule F1).
	Floor record.WindowNum
	// Commit is a merge of a record that is refused if its ballot is below the key's promise.
	Commit *record.Entry
	// Essential lets the batch use the reserve, but not compaction's room. It is never for new files.
	Essential bool
	// ForReads lets an essential batch use compaction's room too, down to what the smallest segment needs. It is for
	// records that exist already, and without which reads or a handover would fail.
	ForReads bool
}

// Value is named state that the layers above keep here, in one order with the records.
type Value struct {
	Name string
	Data []byte
}

// Submit queues a batch and never blocks, so a caller can order it under a lock of its own.
// Only a batch that is essential or carries inline bodies (ErrFull, ErrBusy), or has a malformed record, can be
// turned away. Any other failure is fatal. What the batch's entries and values point to must not change afterwards.
func (s *Store) Submit(b Batch) *Ticket {
	if len(b.RangeDeletes)+len(b.Notes)+len(b.Values)+len(b.Merge) == 0 && b.Commit == nil {
		return s.lanes[journalLane].submit(&write{barrier: true})
	}
	w := &write{batch: &journalOp{RangeDeletes: append([]record.Span(nil), b.RangeDeletes...), Commit: b.Commit != nil}}
	w.batch.Notes, w.batch.BucketDeleted, w.batch.Floor = b.Notes, b.BucketDeleted, b.Floor
	for _, v := range b.Values {
		w.batch.Values = append(w.batch.Values, valueOp{v.Name, v.Data, v.Data == nil})
	}
	for i := range b.Merge {
		if err := w.addEntry(s.sealer, b.Merge[i]); err != nil {
			return finished(err)
		}
	}
	if b.Commit != nil {
		if b.Commit.Record.LacksInline() {
			return finished(fmt.Errorf("the commit of %q lacks its inline body", b.Commit.Key.Name))
		}
		if err := w.addEntry(s.sealer, *b.Commit); err != nil {
			return finished(err)
		}
	}
	w.optional = w.frame.DataLen > 0 && !b.Essential
	if w.optional && s.space.refusesInline() || b.Essential && s.space.refusesEssential(b.ForReads) {
		return finished(ErrFull)
	}
	return s.journal(w)
}

func (w *write) addEntry(sealer sealer, e record.Entry) error {
	r := &e.Record
	longest := max(len(r.Blobs), len(r.OldBlobs), len(r.Meta.Headers), len(r.Lineage))
	if r.Manifest != nil {
		longest = max(longest, len(r.Manifest.Parts))
	}
	if longest > maxListLen || len(r.Inline) > record.InlineLimit ||
		len(r.Inline) > 0 && (!r.IsInline() || r.LacksInline()) {
		return fmt.Errorf("the record of %q is malformed: size %d, %d inline bytes, %d blobs, and a longest list of %d",
			e.Key.Name, r.Size, len(r.Inline), len(r.Blobs), longest)
	}
	if r.IsAbridged() {
		return fmt.Errorf("the record of %q lacks the rows that it carries", e.Key.Name)
	}
	body := w.addBody(sealer.seal(useBody, r.Inline))
	if r.Carried() != nil {
		w.batch.CarriedBodies = append(w.batch.CarriedBodies, w.addBody(sealer.seal(useBody, r.CarriedBody())))
		r.SetCarriedBody(nil)
	}
	r.Inline = nil
	w.batch.Entries, w.batch.Bodies = append(w.batch.Entries, e), append(w.batch.Bodies, body)
	return nil
}

// addBody returns a place whose Pos counts from the start of the frame's data.
func (w *write) addBody(data []byte) place {
	if len(data) == 0 {
		return place{}
	}
	f := &w.frame
	body := place{journalLane, seglog.Pos(f.DataLen), uint32(len(data)), seglog.Sum(0, data)}
	if f.DataLen == 0 {
		f.DataSum = body.Sum
	} else {
		f.DataSum = seglog.Sum(f.DataSum, data)
	}
	f.Data, f.DataLen = append(f.Data, data), f.DataLen+len(data)
	return body
}

func (s *Store) journal(w *write) *Ticket {
	w.batch.Clock = s.clock()
	meta, err := w.batch.MarshalMsg(nil)
	if err != nil {
		return finished(err)
	}
	w.frame.Meta = s.sealer.seal(useMeta, meta)
	if w.size() > seglog.MaxFrame {
		return finished(fmt.Errorf("a batch of %d bytes is over the limit of %d", w.size(), seglog.MaxFrame))
	}
	return s.lanes[journalLane].submit(w)
}

// body returns the place of the inline body of an entry in the frame f.
func (op *journalOp) body(entry int, f *seglog.Frame) place { return op.Bodies[entry].in(f) }

// in undoes addBody's counting.
func (p place) in(f *seglog.Frame) place {
	if p.Len > 0 {
		p.Pos += f.DataPos()
	}
	return p
}

// applyBatch reports whether the batch's commit was refused. Every seq comes from the frame's place in the journal,
// so replay gives the same ones: the frame's start for its range deletes, the numbers after that for its entries, and its
// end for the head.
func (t *txn) applyBatch(op *journalOp, f *seglog.Frame) (refused bool) {
	seq := record.Seq(f.Pos)
	t.markTime(op.Clock)
	if op.Run != 0 {
		t.beginRun(op.Run)
	}
	for i, span := range op.RangeDeletes {
		t.addRangeDelete(rangeDelete{rangeDeleteRow{span, seq, op.BucketDeleted}, uint64(seq) + uint64(i)})
	}
	for i := range op.Notes {
		t.addNote(&op.Notes[i])
	}
	for _, v := range op.Values {
		if v.Delete {
			t.delete(valueKey(v.Name))
		} else {
			t.set(valueKey(v.Name), v.Data)
		}
	}
	carried := op.CarriedBodies
	t.noteAbsent(op.Entries)
	for i := range op.Entries {
		e, rowBody := &op.Entries[i], place{}
		if e.Record.Carried() != nil {
			rowBody, carried = carried[0].in(f), carried[1:]
		}
		seq++
		old := t.entry(e.Key)
		refused = op.Commit && i == len(op.Entries)-1 && old.Promise.Above(e.Record.Ballot)
		if refused {
			continue
		}
		if e.Record.History != nil && e.Record.Ballot.Above(old.Record.Ballot) {
			seq = t.mergeCarry(e, rowBody, seq)
		}
		t.merge(old, e, op.body(i, f), seq, op.Floor)
		if record.IsRow(e.Key.Name) && e.Record.HasVersion() {
			t.noteLoneRow(e.Key)
			if bringsLoneTags(&old.Record, &e.Record, op.Floor) {
				t.noteLoneTags(e)
			}
		}
	}
	if op.Forget != nil {
		t.forget(op.Forget.Key, op.Forget.Floor)
	}
	assert.That(record.Seq(f.End()) >= t.s.state.Head, "the log's head falls from %d to %d", t.s.state.Head, record.Seq(f.End()))
	t.s.state.Head = record.Seq(f.End())
	return refused
}

// Values returns the values whose names have the prefix, in order of name.
func (s *Store) Values(prefix string) ([]Value, error) {
	var found []Value
	err := s.index.Range(valueKey(prefix), prefixEnd(valueKey(prefix)))(func(key, data []byte) bool {
		found = append(found, Value{string(key[1:]), append([]byte{}, data...)})
		return true
	})
	return found, s.checked(err)
}
