package pieces

import (
	"errors"
	"slices"
	"testing"

	"baton.example/baton/internal/proto/record"
)

func TestABatchSharesOneCommitAndEachPieceHasItsOwnOutcome(t *testing.T) {
	r := started(t, 1)
	var batch []Piece
	for n := range uint64(20) {
		batch = append(batch, piece(record.GroupID(n%3), n+1, 10_000))
	}
	const spoiled = 7
	batch[spoiled].Sums[0]++
	before := r.volumes[0].state.Applied
	r.must(func() error {
		errs := r.PutAll(batch)
		if !errors.Is(errs[spoiled], record.ErrChecksum) {
			t.Errorf("a piece with a wrong sum got %v", errs[spoiled])
		}
		return errors.Join(slices.Delete(errs, spoiled, spoiled+1)...)
	})
	if commits := r.volumes[0].state.Applied - before; commits != 1 {
		t.Errorf("the batch took %d commits", commits)
	}
	r.getFails(ErrNotFound, batch[spoiled])
	r.holds(slices.Delete(batch, spoiled, spoiled+1)...)
}

func TestDroppingWhatIsNotHeldTakesNoSync(t *testing.T) {
	r, held := started(t, 1), piece(1, 1, 9)
	r.put(held)
	r.must(func() error { return r.Drop(held.ID).Wait() })
	r.mems[0].OnSync(func() { t.Error("the disk was synced") })
	r.must(func() error { return r.Drop(held.ID, piece(1, 2, 9).ID).Wait() })
}

func TestADropThatSharesAFrameWithItsPutTakesEffect(t *testing.T) {
	r, p := started(t, 1), piece(1, 1, 9)
	r.must(func() error {
		_, _, stored := r.queuePut(p)
		return errors.Join(r.Drop(p.ID).Wait(), stored.Wait())
	})
	r.getFails(ErrNotFound, p)
}
