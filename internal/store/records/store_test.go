package records

import (
	"errors"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
)

func (r *rig) get(k record.Key) record.Entry {
	r.t.Helper()
	e, err := r.Get(k, true)
	r.must(err)
	return e
}

func expect[T comparable](r *rig, what string, got []T, want ...T) {
	r.t.Helper()
	if !slices.Equal(got, want) {
		r.t.Fatalf("%s: got %+v, want %+v", what, got, want)
	}
}

func TestNothingShowsBeforeItIsSynced(t *testing.T) {
	r := started(t, 1)
	e, head, syncs := inlineEntry(key(1), ballot(1), 10), r.Head(), 0
	first := r.Submit(Batch{Commit: &e, Values: []Value{{"fence", []byte{1}}}})
	barrier := r.Submit(Batch{})
	r.mem.OnSync(func() {
		values, _ := r.Values("")
		syncs++
		if !r.get(e.Key).Record.Ballot.IsZero() || len(values) > 0 || r.Head() != head || first.Done() || barrier.Done() {
			t.Error("a batch shows before its sync")
		}
	})
	r.must(r.wait(barrier))
	if !first.Done() || !sameEntry(r.get(e.Key), e) {
		t.Fatal("the barrier passed an earlier batch")
	}
	r.mem.OnSync(nil)
	if syncs != 1 {
		t.Fatalf("%d syncs, want 1", syncs)
	}
}

func TestWritesShareASync(t *testing.T) {
	r, syncs := started(t, 1, func(r *rig) { r.tuning.SegmentSize = 1 << 20 }), 0
	r.mem.OnSync(func() { syncs++ })
	for i := range 200 {
		e := inlineEntry(key(i), ballot(1), 100)
		r.Submit(Batch{Commit: &e})
	}
	r.must(r.wait(r.Submit(Batch{})))
	if syncs != 1 {
		t.Fatalf("200 writes took %d syncs", syncs)
	}
}

func TestABodyIsMissingUntilItArrives(t *testing.T) {
	r := started(t, 1)
	bare := func(v int) Batch {
		e := inlineEntry(key(1), ballot(v), 5)
		e.Record.Inline = nil
		return Batch{Merge: []record.Entry{e}}
	}
	before := r.Head().Seq
	r.must(r.wait(r.Submit(bare(1))))
	want := collect(r, r.MissingFrom)
	if len(want) != 1 || want[0].Since <= before || want[0].Since > r.Head().Seq {
		t.Fatalf("missing %v after a merge between %d and %d", want, before, r.Head().Seq)
	}
	r.must(r.wait(r.Submit(bare(2))))
	r.must(r.wait(r.Heal(inlineEntry(key(1), ballot(1), 5))))
	expect(r, "missing", collect(r, r.MissingFrom), want...)
	r.must(r.wait(r.Heal(inlineEntry(key(1), ballot(2), 5))))
	expect(r, "missing", collect(r, r.MissingFrom))
}

func (r *rig) forgettableFloors() (floors []record.WindowNum) {
	r.must(r.Tombstones(record.Key{}, func(_ record.Key, floor record.WindowNum) bool {
		floors = append(floors, floor)
		return true
	}))
	return floors
}

func TestLitterNamesTheFloorAtWhichItGoes(t *testing.T) {
	r, e := started(t, 1), tombstone(key(1), record.Ballot{Window: 3})
	e.Promise = record.Ballot{Window: 5}
	r.must(r.wait(r.Submit(Batch{Merge: []record.Entry{e}})))
	for i, want := range [][]record.WindowNum{{4}, {6}, {6}, {}} {
		r.must(r.Forget(e.Key, record.WindowNum(3+i)))
		r.must(r.wait(r.Submit(Batch{})))
		expect(r, "floors", r.forgettableFloors(), want...)
	}
}

func TestManyVoidsHideAtOnceAndAreErasedLater(t *testing.T) {
	r := started(t, 1, func(r *rig) { r.tuning.SegmentSize = 1 << 20 })
	var fill, rangeDelete Batch
	for i := range 5000 {
		k := record.Key{Bucket: record.BucketID(i + 1), Name: "a"}
		bare := inlineEntry(k, ballot(9), 1)
		bare.Record.Inline = nil
		fill.Merge = append(fill.Merge, bare, tombstone(key(i), ballot(9)))
		rangeDelete.RangeDeletes = append(rangeDelete.RangeDeletes, record.Span{Bucket: k.Bucket, To: 1<<64 - 1})
	}
	last := record.Key{Bucket: 5000, Name: "a"}
	r.must(r.wait(r.Submit(fill)))
	rangeDelete.Merge = []record.Entry{inlineEntry(key(7), ballot(1), 5)}
	r.must(r.wait(r.Submit(rangeDelete)))
	for range 2 {
		expect(r, "wants", collect(r, r.MissingFrom))
		expect(r, "tombstones", r.forgettableFloors())
		expect(r, "versions", []record.Ballot{r.get(last).Record.Ballot, r.get(key(7)).Record.Ballot}, record.Ballot{}, ballot(1))
		r.must(r.boot())
	}
	r.idle(time.Minute)
	var err error
	rows := readTable[entryRow](r.Store, entries, func(key []byte) string { return string(key) }, &err)
	r.must(errors.Join(err, audit(r.Store)))
	if len(rows) != 1 || r.view.Load().rangeDeletes.Len() > 0 {
		t.Fatalf("%d rows and %d range deletes are left", len(rows), r.view.Load().rangeDeletes.Len())
	}
}

func TestARolledBackLogDoesNotContinue(t *testing.T) {
	r := started(t, 1)
	r.commit(tombstone(key(1), ballot(1)))
	early, old := r.Head(), r.fork()
	defer old.end()
	r.commit(tombstone(key(2), ballot(1)))
	late := r.Head()
	r.must(r.boot())
	r.must(old.boot())
	for i := range 10 {
		old.commit(tombstone(key(i), ballot(2))) // so that its seq passes late's
	}
	expect(r, "after a restart", []bool{r.Continues(early), r.Continues(late), r.Continues(r.Head())}, true, true, true)
	expect(r, "after a rollback", []bool{old.Continues(early), old.Continues(late), old.Continues(r.Head())}, true, false, false)
	expect(r, "elsewhere", []bool{started(t, 2).Continues(early), r.Continues(record.Position{})}, false, false)
}

func TestTheChangeLogKnowsTheTimeAndIsTrimmed(t *testing.T) {
	r := started(t, 1, func(r *rig) { r.tuning.Retention = 30 * time.Second })
	var heads []record.Seq
	for i := range 10 {
		r.commit(tombstone(key(i), ballot(1)))
		heads = append(heads, r.Head().Seq)
		r.idle(10 * time.Second)
		r.process.Skew -= time.Hour
	}
	expect(r, "seqs", []record.Seq{r.SeqBefore(time.Second), r.SeqBefore(15 * time.Second), r.SeqBefore(time.Hour), r.Trimmed()},
		heads[9], heads[8], heads[6], heads[6])
	var changed []record.Key
	note := func(_ record.Seq, d record.Digest) bool {
		changed = append(changed, d.Key)
		return true
	}
	if err := r.Changes(heads[5], heads[9], note); !errors.Is(err, ErrTrimmed) {
		t.Fatalf("reading past the trim gives %v", err)
	}
	r.must(r.Changes(heads[6], heads[8], note))
	expect(r, "changes", changed, key(7), key(8))
}

func TestTheChangeLogDoesNotOutgrowTheFiles(t *testing.T) {
	const files = 300
	r := started(t, 1)
	for v := range 3 {
		for n := range files {
			r.commit(inlineEntry(key(n), ballot(v+1), 1))
			r.idle(10 * time.Millisecond)
		}
	}
	r.idle(time.Second)
	kept := 0
	r.must(r.Changes(r.Trimmed(), r.Head().Seq, func(record.Seq, record.Digest) bool {
		kept++
		return true
	}))
	if kept > files || kept < files*9/10 {
		t.Fatalf("%d changes are kept for %d files", kept, files)
	}
}

func TestMalformedWritesAreRefused(t *testing.T) {
	r := started(t, 1)
	long, bare := inlineEntry(key(1), ballot(1), record.InlineLimit+1), inlineEntry(key(1), ballot(1), 5)
	bare.Record.Inline = nil
	with := func(r record.Record) Batch {
		r.Ballot = ballot(1)
		return Batch{Commit: &record.Entry{Key: key(2), Record: r}}
	}
	for name, ticket := range map[string]*Ticket{
		"too many parts": r.Submit(with(record.Record{Manifest: &record.Manifest{Parts: make([]record.Part, maxListLen+1)}})),
		"long lineage":   r.Submit(with(record.Record{Lineage: make([]record.Ballot, maxListLen+1)})),
		"body and parts": r.Submit(with(record.Record{Size: 1, Inline: []byte{1}, Manifest: &record.Manifest{}})),
		"long body":      r.Submit(Batch{Merge: []record.Entry{long}}),
		"no body":        r.Submit(Batch{Commit: &bare}),
		"no healing":     r.Heal(bare),
		"too many blobs": r.Submit(Batch{Merge: []record.Entry{blobEntry(key(1), ballot(1), make([]record.Blob, maxListLen+1)...)}}),
	} {
		if r.wait(ticket) == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	r.commit(blobEntry(key(1), ballot(1), make([]record.Blob, maxListLen)...))
	r.must(r.boot())
	expect(r, "blobs", []int{len(r.get(key(1)).Record.Blobs)}, maxListLen)
}

func TestCloseFinishesQueuedWrites(t *testing.T) {
	r, e := started(t, 1), inlineEntry(key(1), ballot(1), 10)
	queued := r.Submit(Batch{Commit: &e})
	r.must(r.do(r.Close))
	r.must(r.wait(queued))
	if err := r.wait(r.Submit(Batch{Commit: &e})); !errors.Is(err, ErrClosed) {
		t.Fatalf("a write after Close gives %v", err)
	}
}
