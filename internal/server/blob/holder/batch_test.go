package holder

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func delegations(p *world.Packet) bool { return p.Request.MakeShards != nil }

func TestBatchesFitAMessage(t *testing.T) {
	const half = wire.BatchBytes / 2
	got := batches([]int{1, 1, 1, 1, half, half, half, 3 * half, 1}, 3, 2*half, func(size int) int { return size })
	want := [][]int{{1, 1, 1}, {1, half}, {half, half}, {3 * half}, {1}}
	if !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("got %v", got)
	}
}

func TestABatchIsCodedAndRebuiltWithOneMessageToEachHolder(t *testing.T) {
	r := newWideRig(t, 5, 4, fullSize)
	r.save(wire.BatchPieces)
	r.wait(aWhile)
	r.forgetSent()
	r.saveCoded(0)
	if shards, words := r.messages(putShards), r.messages(codedWords); shards != 8 || words != 2 {
		t.Errorf("coding took %d messages of shards, and %d to drop copies", shards, words)
	}
	r.forgetSent()
	r.destroy(4)
	r.settle()
	if asked, all, own := r.messages(shows), r.messages(fetches), r.messages(from(r.holder(4), fetches)); asked != 8 ||
		all != 5 || own != 1 {
		t.Errorf("the rebuild took %d questions and %d fetches, %d of them by the new holder", asked, all, own)
	}
}

func TestCopiesThatComeSteadilyAreCodedInBatches(t *testing.T) {
	const count = 100
	r := newWideRig(t, 3, 3, fullSize)
	r.codeAfter(time.Minute)
	for range count {
		r.save(1)
		r.wait(tick)
	}
	r.wait(time.Minute + 2*codersPause)
	r.checkTidy(true)
	if n := r.messages(to(r.holder(5), putShards)); n > count/4 {
		t.Errorf("%d blobs took %d batches", count, n)
	}
}

func TestEveryMemberDecodesForAHolderThatIsRefilled(t *testing.T) {
	const count = 64
	r := newWideRig(t, 5, 4, singly)
	r.saveCoded(count)
	r.forgetSent()
	r.wipe(r.holder(4))
	r.boot(r.holder(4))
	r.settle()
	for slot := range r.group().Holders {
		if n := r.count(to(r.holder(slot), delegations)); slot != 4 && n != count/8 {
			t.Errorf("slot %d has rebuilt %d of %d shards", slot, n, count)
		}
	}
	if n := r.count(from(r.holder(4), fetches)); n != count {
		t.Errorf("the holder has received %d pieces for %d shards", n, count)
	}
}

func TestAHolderDecodesForItselfIfNoMemberCan(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.saveCoded(2 * smallPage)
	r.block(func(p *world.Packet) bool { return fetches(p) && p.From != r.spare(0).name })
	r.destroy(4)
	r.settle()
}

// The holder of the last slot has room for only some of a batch.
func TestOnlyTheBlobsOfABatchThatEveryHolderHasTakenLoseTheirCopies(t *testing.T) {
	const count = 40
	r := newWideRig(t, 3, 3, fullSize)
	r.save(count)
	for _, m := range r.holder(5).disks {
		m.SetCapacity(m.FolderSize() + 100<<10)
	}
	r.wait(aWhile)
	r.codeAfter(time.Second)
	r.wait(aWhile)
	r.checkWhole()
	if n := r.coder().holder.Stats().CodedBlobs; n == 0 || n == count {
		t.Errorf("%d of %d blobs are coded", n, count)
	}
}

func TestAPieceThatABatchLeavesOutIsNeverSkipped(t *testing.T) {
	r, a, b, c := newRig(t)
	r.block(announcements)
	r.fill(smallBatch, a, b)
	lift, mend := r.block(from(c, comparisons)), r.diskOf(a).FailReadsOf(r.blobs[1].Data.Bytes()[:32])
	d := r.servers[3]
	r.replace(b, d)
	r.wait(aWhile)
	if n := d.holder.Stats().FetchedPieces; n != smallBatch-1 {
		t.Fatalf("the new holder has got %d pieces", n)
	}
	mend()
	lift()
	r.finish()
}

func TestARepeatedDropWritesNothingButWaitsForTheFirst(t *testing.T) {
	r, a, b, c := newRig(t)
	drop := wire.Request{Drop: &wire.Drop{Blobs: []record.BlobID{r.put(a, b, c).ID}}}
	r.setSyncTime(time.Second, a)
	r.net.From(r.outside).Send(a.name, &drop, time.Minute, func(*wire.Reply, error) {})
	r.wait(10 * ms)
	timed := func() time.Duration {
		began := r.Elapsed()
		r.expect(wire.OK, a, drop)
		return r.Elapsed() - began
	}
	if took := timed(); took < time.Second/2 {
		t.Errorf("unsynced: the second drop was answered after %v", took)
	}
	if took := timed(); took > 10*ms {
		t.Errorf("the third drop took %v", took)
	}
}

func TestBadBatchesAreRefusedAndStoreNothing(t *testing.T) {
	r := newWideRig(t, 3, 3)
	b, epoch, target := r.save(1), r.group().Epoch, r.holder(3)
	shard, stranger := r.shards(b)[3], r.newBlob(2, 100).ID
	head := wire.PieceHead{ID: b.ID.Shard(3), Key: b.Key, Sums: shard.Sums, Size: shard.Data.Len()}
	put := func(edit func(*wire.PieceHead)) wire.Request {
		edited := head
		edit(&edited)
		q := &wire.PutShards{Group: 1, Epoch: epoch, Shards: []wire.PieceHead{edited}}
		return wire.Request{PutShards: q, Payload: shard.Data}
	}
	fetch := func(ids ...record.BlobID) wire.Request {
		return wire.Request{FetchPieces: &wire.FetchPieces{Group: 1, Epoch: epoch, IDs: ids}}
	}
	rebuild := func(kind record.PieceKind, blob record.BlobID, shown ...record.PieceKinds) wire.Request {
		q := &wire.MakeShards{Group: 1, Epoch: epoch, Kind: kind, Blobs: []record.BlobID{blob}}
		q.Showings = []wire.Showing{{Member: r.holder(0).id, Shown: shown}}
		return wire.Request{MakeShards: q}
	}
	for _, req := range []wire.Request{
		{PutShards: &wire.PutShards{Group: 1, Epoch: epoch}},
		put(func(h *wire.PieceHead) { h.Size++ }),
		put(func(h *wire.PieceHead) { h.Size-- }),
		put(func(h *wire.PieceHead) { h.Size = -1 }),
		put(func(h *wire.PieceHead) { h.ID = b.ID }),
		put(func(h *wire.PieceHead) { h.ID = b.ID.Shard(4) }),
		put(func(h *wire.PieceHead) { h.ID = stranger.Shard(3) }),
		fetch(), fetch(b.ID, b.ID), fetch(stranger),
		rebuild(record.ShardKind(4), b.ID),
		rebuild(record.ShardKind(4), b.ID, 0),
		rebuild(record.ShardKind(4), stranger, record.Copy.Set()),
		rebuild(record.ShardKind(6), b.ID, record.Copy.Set()),
		rebuild(record.Copy, b.ID, record.Copy.Set()),
	} {
		r.expect(wire.Failed, target, req)
	}
	damaged := put(func(h *wire.PieceHead) { h.Sums = b.Sums })
	if got := r.expect(wire.OK, target, damaged).Stored; !slices.Equal(got, []wire.Status{wire.Failed}) {
		t.Errorf("a shard with the wrong sums is answered with %v", got)
	}
	if n := target.holder.Stats().Pieces; n > 0 {
		t.Errorf("%d pieces were stored", n)
	}
}

func TestCopiesThatComeSlowlyAreCodedInBatches(t *testing.T) {
	const count, codeAfter = 60, 10 * time.Minute
	r := newWideRig(t, 3, 3, fullSize)
	r.codeAfter(codeAfter)
	for range count {
		r.save(1)
		r.wait(2 * time.Second)
	}
	r.forgetSent()
	r.wait(codeAfter + longestGather)
	r.checkTidy(true)
	batches := r.messages(to(r.holder(5), putShards))
	t.Logf("%d blobs have taken %d batches", count, batches)
	if batches > count/6 || r.count(shows) > 0 {
		t.Errorf("that is too many, or the coder was asked %d times", r.count(shows))
	}
}
