package pieces

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"baton.example/baton/internal/proto/record"
)

// pieceOf returns a small piece with the given id.
func pieceOf(id record.BlobID) Piece {
	p := piece(id.Group(), 1, 9)
	p.ID, p.Sums = id, record.SumBlob(id, p.Data.Bytes())
	return p
}

func TestNewPiecesAreNotLookedUp(t *testing.T) {
	r := started(t, 1, func(r *rig) { r.tuning.Newcomers = 1 << 16 })
	r.put(pieceOf(record.NewBlobID(1, 1, 1)))
	f := r.withFaults()
	r.put(pieceOf(record.NewBlobID(1, 1, 2)))
	f.rows = 0
	for n := range uint64(50) {
		id := record.NewBlobID(1, 2, n)
		r.put(pieceOf(id), pieceOf(id.Piece(3)))
	}
	if f.rows > 0 {
		t.Errorf("100 new pieces took %d lookups", f.rows)
	}
}

// Few ids come again and again, in any order of eras, across restarts, drops and the emptying of the filter.
// One that passed for new would be counted twice, and its first pages would never be freed.
func TestAPieceThatIsPutAgainIsStoredOnce(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed, 1)
		t.Cleanup(r.world.Close)
		must(t, r.boot())
		random, held := r.world.Rand, map[record.BlobID]bool{}
		for step := range 100 {
			var batch []Piece
			for range 4 {
				id := record.NewBlobID(1, record.Era(step/8+random.IntN(3)), random.Uint64N(3))
				batch = append(batch, pieceOf(id.Piece(record.PieceKind(random.IntN(2)))))
			}
			switch random.IntN(20) {
			case 0, 1:
				r.mems[0].PowerLoss()
				must(t, r.boot())
			case 2:
				r.DropGroup(1)
				clear(held)
			case 3, 4, 5:
				r.Drop(batch[0].ID)
			}
			r.must(func() error { return errors.Join(r.PutAll(batch)...) })
			for _, p := range batch {
				held[p.ID] = true
			}
			r.must(func() error {
				found, err := r.LookUp(1, slices.SortedFunc(maps.Keys(held), record.BlobID.Compare))
				if slices.Contains(found, Holding{}) {
					t.Errorf("seed %d, step %d: a piece is held, and not found", seed, step)
				}
				return err
			})
			if info, _ := r.Group(1); info.Pieces != int64(len(held)) {
				t.Fatalf("seed %d, step %d: %d pieces count as %d", seed, step, len(held), info.Pieces)
			}
		}
	}
}
