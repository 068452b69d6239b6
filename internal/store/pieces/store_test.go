package pieces

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

func TestARangeComesAsWholeBlocksWithTheirSums(t *testing.T) {
	r, p := started(t, 1), piece(1, 1, record.MaxBlobSize-5)
	p.Key.Name = strings.Repeat("n", MaxNameSize)
	r.put(p)
	for _, c := range []struct{ offset, length, blocks int }{
		{0, 1, 1}, {record.BlockSize - 1, 2, 2}, {record.BlockSize, record.BlockSize, 1}, {p.Data.Len() - 1, 9, 1}, {5, math.MaxInt, 32},
	} {
		r.must(func() error {
			b, err := r.Read(p.ID, c.offset, c.length, Asker{})
			length := min(c.length, p.Data.Len()-c.offset)
			if got, _ := b.Slice(c.offset, length); len(b.Sums) != c.blocks || !bytes.Equal(got, p.Data.Bytes()[c.offset:][:length]) {
				t.Errorf("%+v: got %d blocks from %d", c, len(b.Sums), b.First)
			}
			return errors.Join(err, b.Check(p.ID))
		})
	}
}

func TestBadInputIsRefused(t *testing.T) {
	r, p := started(t, 1), piece(1, 1, 100)
	moved, named := p, p
	moved.ID[15]++
	named.Key.Name = strings.Repeat("n", MaxNameSize+1)
	r.fails(record.ErrChecksum, func() error { return r.Put(moved) })
	for _, bad := range []Piece{named, piece(0, 0, 1), piece(1, 2, 0), piece(1, 3, record.MaxBlobSize+1)} {
		r.fails(ErrInvalid, func() error { return r.Put(bad) })
	}
	r.fails(ErrInvalid, func() error { return r.SetValue(1, make([]byte, MaxValueSize+1)) })
	if groups := r.Groups(); len(groups) != 0 {
		t.Fatal(groups)
	}
	r.put(p)
	r.must(func() error { return r.SetValue(1, make([]byte, MaxValueSize)) })
	for _, bad := range [][2]int{{-1, 1}, {0, 0}, {100, 1}} {
		r.fails(ErrInvalid, func() error {
			_, err := r.Read(p.ID, bad[0], bad[1], Asker{})
			return err
		})
	}
}

func TestAPutShowsOnlyOnceSyncedAndADropAtOnce(t *testing.T) {
	r, a, b := started(t, 1), piece(1, 1, 100), piece(2, 2, 100)
	r.put(b)
	r.mems[0].SetSyncTime(time.Second)
	shows := func(want ...Piece) {
		t.Helper()
		r.must(func() error {
			var shown []record.BlobID
			for _, p := range []Piece{a, b} {
				has, hasErr := r.Has(p.ID)
				page, sinceErr := r.Since(p.ID.Group(), record.Position{}, 9)
				list, listErr := r.List(p.ID.Group(), record.BlobID{}, 9)
				if err := errors.Join(hasErr, sinceErr, listErr); err != nil || has != (len(list) == 1) || len(list) != len(page.IDs) {
					t.Errorf("has %v, arrivals %v, list %v: %v", has, page, list, err)
				}
				shown = append(shown, page.IDs...)
			}
			if !slices.EqualFunc(shown, want, func(id record.BlobID, p Piece) bool { return id == p.ID }) {
				t.Errorf("shows %x, want %d pieces", shown, len(want))
			}
			return nil
		})
	}
	r.process.Go(func() { r.failOn(r.Put(a)) })
	r.world.Run(400 * time.Millisecond)
	shows(b)
	r.world.Run(time.Second)
	shows(a, b)
	r.Drop(a.ID)
	shows(b)
	r.DropGroup(2)
	shows()
	r.put(b, a)
	shows(a, b)
}

// What fits under way takes three syncs. Twice as much may wait, and follows in two more such batches.
func TestPutsShareSyncsAndTheQueueIsBounded(t *testing.T) {
	for _, c := range []struct{ fit, puts, stored, syncs int }{{50, 50, 50, 3}, {20, 80, 60, 9}} {
		r := started(t, 1, func(r *rig) { r.tuning.QueueBytes = int64(c.fit) * (pieceWork + 1000) })
		var syncs, stored, refused int
		r.mems[0].OnSync(func() { syncs++ })
		for n := range uint64(c.puts) {
			r.process.Go(func() {
				if err := r.putInTurn(piece(1, n, 1000), Asker{}); errors.Is(err, ErrBusy) {
					refused++
				} else if err == nil {
					stored++
				}
			})
		}
		r.world.Run(time.Second)
		if stored != c.stored || refused != c.puts-c.stored || syncs > c.syncs {
			t.Errorf("%+v: %d stored and %d refused, with %d syncs", c, stored, refused, syncs)
		}
	}
}

func TestPositionsAreVoidOnceTheirHistoryIsGone(t *testing.T) {
	r := started(t, 1)
	head := func() record.Position {
		p, err := r.Head(1)
		must(t, err)
		return p
	}
	void := func(p record.Position) {
		t.Helper()
		r.fails(ErrVoid, func() error {
			_, err := r.Since(1, p, 1)
			return err
		})
	}
	follows := func(p record.Position, want ...record.BlobID) {
		t.Helper()
		r.must(func() error {
			page, err := r.Since(1, p, 9)
			if !slices.Equal(page.IDs, want) || page.Next != head() {
				t.Errorf("got %+v", page)
			}
			return err
		})
	}
	a, b, c, d := piece(1, 1, 9), piece(1, 2, 9), piece(1, 3, 9), piece(1, 4, 9)
	r.put(a)
	early, old := head(), r.mems[0].Clone(r.world.Rand)
	r.put(b)
	late := head()
	must(t, r.boot())
	follows(early, b.ID)
	follows(late)

	r.mems[0] = old
	must(t, r.boot())
	r.put(c, d)
	follows(early, c.ID, d.ID)
	void(late)

	last := head()
	r.must(func() error { return r.DropGroup(1).Wait() })
	void(last)
	r.put(a, b, c, d)
	void(last)
	void(early)
}

func TestDroppingALargeGroupIsOneCommitAndFreesItAll(t *testing.T) {
	r := started(t, 1, func(r *rig) { r.within = time.Second })
	numbers := make([]uint64, 2*reapRows+10)
	for i := range numbers {
		numbers[i] = uint64(i)
	}
	r.must(func() error {
		env.Each(r.process, numbers, 200, func(n uint64) { r.failOn(r.Put(piece(1, n, 10))) })
		return nil
	})
	kept, before := piece(1, 7, 10), r.volumes[0].state.Applied
	r.must(func() error { return r.DropGroup(1).Wait() })
	if commits := r.volumes[0].state.Applied - before; commits != 1 {
		t.Fatalf("it took %d commits", commits)
	}
	r.put(kept)
	r.mems[0].PowerLoss()
	must(t, r.boot())
	r.world.Run(r.within)
	r.must(r.volumes[0].audit)
	r.must(func() error { return groupModel{pieces: []Piece{kept}}.compare(r.Store, 1) })
}

func TestOpeningReadsNoRowsOfPieces(t *testing.T) {
	r := started(t, 1)
	for n := range uint64(2000) {
		r.put(piece(1, n, 10))
	}
	probe := &faults{}
	r.wrap = probe.wrap(r)
	must(t, r.boot())
	if probe.rows > 20 || probe.reads > 5 {
		t.Fatalf("it read %d rows, and the files %d times", probe.rows, probe.reads)
	}
}
