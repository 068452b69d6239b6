package pieces

import (
	"errors"
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/tip"
)

type tipInMemory struct{ mark tip.Mark }

func (t *tipInMemory) Last() tip.Mark    { return t.mark }
func (t *tipInMemory) Set(mark tip.Mark) { t.mark = mark }

func TestACutOfOnlyTheLastSyncedPieceDoesNotPassForATornWrite(t *testing.T) {
	must(t, cutLastPiece(t, func(*tipInMemory) {}))
}

func TestACutOfOnlyTheLastSyncedPieceIsNoticedAfterAReboot(t *testing.T) {
	must(t, cutLastPiece(t, func(machine *tipInMemory) { *machine = tipInMemory{} }))
}

func cutLastPiece(t *testing.T, meanwhile func(*tipInMemory)) error {
	machine, last := new(tipInMemory), piece(1, 2, 9000)
	r := started(t, 1, func(r *rig) { r.tipOf = func(string) Tip { return machine } })
	r.put(piece(1, 1, 9000), last)
	mark := r.Shelves()[0].Mark
	must(t, r.volumes[0].data.files[0].Truncate(r.firstPage(last).bytes()))
	meanwhile(machine)
	must(t, r.boot())
	if r.Shelves()[0].Continues(mark) {
		return errors.New("the disk has lost an acknowledged piece, and passes for whole")
	}
	return nil
}

// The large piece outruns the length that was synced before it.
func TestACutAtAnyPageIsNoticed(t *testing.T) {
	for _, size := range []int{9000, 80_000} {
		for at, end := page(0), page(1); at < end; at++ {
			r, last := started(t, 1), piece(1, 2, size)
			r.put(piece(1, 1, 9000), last)
			mark := r.Shelves()[0].Mark
			end = r.firstPage(last) + pagesFor(size)
			must(t, errors.Join(r.volumes[0].data.files[0].Truncate(at.bytes()), r.boot()))
			if r.Shelves()[0].Continues(mark) {
				t.Fatalf("cut at page %d of %d, the disk passes for whole", at, end)
			}
			r.getFails(ErrNotFound, last)
		}
	}
}

// The small piece fits within the file's length, and the large one makes the file grow.
func TestNoLaterPutHidesACut(t *testing.T) {
	for _, size := range []int{10, 80_000} {
		r, gone := started(t, 1), piece(1, 1, 9000)
		r.put(gone)
		mark := r.Shelves()[0].Mark
		must(t, r.volumes[0].data.files[0].Truncate(r.firstPage(gone).bytes()))
		_ = r.do(func() error { return r.Put(piece(1, 2, size)) }) // it may notice the cut
		must(t, r.boot())
		if r.Shelves()[0].Continues(mark) {
			t.Fatalf("after a put of %d bytes, the disk passes for whole", size)
		}
		r.getFails(ErrNotFound, gone)
	}
}

// The piece is all zeros, so that it reads well however much of it is lacking.
func TestNoPowerLossPassesForACut(t *testing.T) {
	for seed := range uint64(600) {
		r, last := newRig(t, seed, 1), piece(1, 2, int(1+seed/2%30)*pageSize)
		t.Cleanup(r.world.Close)
		must(t, r.boot())
		r.put(piece(1, 1, 9000))
		head, err := r.Head(1)
		clear(last.Data.Bytes())
		last.Sums = record.SumBlob(last.ID, last.Data.Bytes())
		var syncs uint64
		r.mems[0].OnSync(func() {
			syncs++
			if syncs > seed%2 {
				r.mems[0].PowerLoss()
			}
		})
		_ = r.do(func() error { return r.Put(last) }) // the power may go
		r.mems[0].OnSync(nil)
		must(t, errors.Join(err, r.boot(), r.boot()))
		if !r.Continues(1, head) {
			t.Fatalf("seed %d: the disk's history has ended", seed)
		}
	}
}

func TestAWriteThatWasTornUnderFormat4IsNoCut(t *testing.T) {
	first, last := piece(1, 1, 9000), piece(1, 2, 9000)
	clear(last.Data.Bytes())
	last.Sums = record.SumBlob(last.ID, last.Data.Bytes())
	for _, endsIn := range []Piece{first, last} {
		r := started(t, 1)
		r.put(first)
		mark := r.Shelves()[0].Mark
		r.put(last)
		data := &r.volumes[0].data
		frames, err := data.readLog()
		old := lastOf(frames)
		old.LengthSynced = false
		must(t, errors.Join(err, data.writeFrame(old), data.files[0].Truncate((r.firstPage(endsIn)+1).bytes())))
		must(t, errors.Join(r.boot(), r.boot()))
		if whole, torn := r.Shelves()[0].Continues(mark), endsIn.ID == last.ID; whole != torn {
			t.Fatalf("only the last write was torn: %v, and the disk passes for whole: %v", torn, whole)
		}
		r.getFails(ErrNotFound, last)
	}
}

// The disk looks as after a torn write, but its machine has not lost power. So that still has the tip, which 0.4.0 set too.
func TestACutOfTheLastPieceOfFormat4IsNoticed(t *testing.T) {
	if passesForWholeInFormat4(t, func(_, _ *tipInMemory) {}) {
		t.Error("the disk has lost an acknowledged piece, and passes for whole")
	}
}

func TestAFrameOfFormat4ThatTheTipLacksMayBeTorn(t *testing.T) {
	if !passesForWholeInFormat4(t, func(machine, before *tipInMemory) { *machine = *before }) {
		t.Error("a write that was never synced ends the disk's history")
	}
}

func TestACutOfTheLastPieceOfFormat4IsNoticedAfterAReboot(t *testing.T) {
	var broken error
	if passesForWholeInFormat4(t, func(machine, _ *tipInMemory) { *machine = tipInMemory{} }) {
		broken = errors.New("the disk has lost an acknowledged piece, and passes for whole")
	}
	known.Bug(t, broken)
}

// passesForWholeInFormat4 cuts off a disk's last piece. meanwhile also gets the tip from before that piece.
func passesForWholeInFormat4(t *testing.T, meanwhile func(machine, before *tipInMemory)) bool {
	machine, last := new(tipInMemory), piece(1, 2, 9000)
	r := started(t, 1, func(r *rig) { r.tipOf = func(string) Tip { return machine } })
	r.put(piece(1, 1, 9000))
	before, mark := *machine, r.Shelves()[0].Mark
	r.put(last)
	data := &r.volumes[0].data
	frames, err := data.readLog()
	old := lastOf(frames)
	old.LengthSynced = false
	meanwhile(machine, &before)
	must(t, errors.Join(err, data.writeFrame(old), data.files[0].Truncate(r.firstPage(last).bytes()), r.boot()))
	r.getFails(ErrNotFound, last)
	return r.Shelves()[0].Continues(mark)
}
