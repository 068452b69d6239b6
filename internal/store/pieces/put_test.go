package pieces

import (
	"errors"
	"slices"
	"testing"
	"time"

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

func TestShardsAndDropsShareTheSyncOfTheNextUpload(t *testing.T) {
	r, n := started(t, 1), uint64(0)
	next := func(size int, shard bool) Piece {
		n++
		p := piece(1, n, size)
		if shard {
			p.Spare = AllSpare
		}
		return p
	}
	// queue returns after a time, with the number of commits until then.
	queue := func(wait time.Duration, all ...Piece) uint64 {
		before := r.volumes[0].state.Applied
		r.must(func() error {
			for _, p := range all {
				r.queuePut(p)
			}
			return nil
		})
		r.world.Run(wait)
		return r.volumes[0].state.Applied - before
	}
	const moment = longestLinger / 2
	old, shard := next(9, false), next(9, true)
	r.put(old)
	var dropped *Ticket
	r.must(func() error { dropped = r.Drop(old.ID); return nil })
	if queue(moment, shard) != 0 || dropped.done.IsOpen() {
		t.Error("a shard and a drop have not waited for an upload")
	}
	if commits := queue(moment/2, next(9, false)); commits != 1 || !dropped.done.IsOpen() {
		t.Errorf("with the upload they took %d commits", commits)
	}
	r.holds(shard)
	if queue(longestLinger+moment, next(9, true)) != 1 {
		t.Error("a shard still waits for an upload that has not come")
	}
	if queue(moment, next(lingeringBytes+1, true)) == 0 {
		t.Error("a large shard waits")
	}
	var many []Piece
	for range lingeringChanges + 1 {
		many = append(many, next(9, true))
	}
	if queue(moment, many...) == 0 {
		t.Error("many shards wait")
	}
	r.world.Run(busyFor)
	if queue(moment, next(9, true)) != 1 {
		t.Error("a shard waits on a disk that takes no uploads")
	}
}
