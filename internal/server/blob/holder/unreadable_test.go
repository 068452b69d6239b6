package holder

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func getCopy(b *blob) wire.Request {
	return wire.Request{GetCopy: &wire.GetCopy{Blob: b.ID, To: int64(b.Data.Len())}}
}

func TestCopiesThatNoHolderCanReadForAWhileAreKept(t *testing.T) {
	r, a, b, c := newRig(t)
	x := r.put(a, b, c)
	var mends []func()
	for _, s := range []*server{a, b, c} {
		mends = append(mends, r.diskOf(s).FailReadsOf(x.Data.Bytes()[:32]))
		r.expect(wire.NotReady, s, getCopy(x))
	}
	r.wait(4 * aWhile)
	if missing := a.holder.Stats().Missing; missing != 1 {
		t.Errorf("%d pieces count as missing", missing)
	}
	for _, mend := range mends {
		mend()
	}
	r.finish()
	if missing := a.holder.Stats().Missing; missing != 0 {
		t.Errorf("%d pieces still count as missing", missing)
	}
}

func TestAPieceOnABadSectorIsReplaced(t *testing.T) {
	r := newWideRig(t, 3, 3)
	coded, whole, a := r.saveCoded(1), r.save(1), r.holder(0)
	r.diskOf(a).FailReadsOf(whole.Data.Bytes()[:32])
	r.diskOf(a).FailReadsOf(r.shards(coded)[0].Data.Bytes()[:32])
	if r.kinds(a, coded)|r.kinds(a, whole) != 0 {
		t.Fatal("the pieces can be read")
	}
	r.wait(2 * aWhile)
	r.checkWhole()
}

// putUnreadable stores a blob of group 1 on some holders, whose disks fail to read it until they are mended.
func (r *rig) putUnreadable(holders ...*server) (_ *blob, mend func()) {
	b := r.put(holders...)
	var mends []func()
	for _, s := range holders {
		mends = append(mends, r.diskOf(s).FailReadsOf(b.Data.Bytes()[:32]))
	}
	return b, func() {
		for _, mend := range mends {
			mend()
		}
	}
}

func TestABlobThatNoHolderCanReadHoldsUpNoOther(t *testing.T) {
	for _, restart := range []bool{false, true} {
		r, a, b, c := newRig(t)
		_, mend := r.putUnreadable(a, b)
		r.fill(3*smallPage, a, b)
		comparison := c.holder.CompareAll()
		r.wait(aWhile + 2*saveEvery)
		for _, later := range r.blobs[1:] {
			if !r.has(c, later) {
				t.Fatalf("stuck: the third holder lacks %s, which both others can read", later.Key.Name)
			}
		}
		if comparison.IsOver(nil) || c.holder.Stats().Missing != 1 {
			t.Fatalf("copies: the holder does not own up to lacking one: %+v", c.holder.Stats())
		}
		if restart {
			r.boot(c)
			r.wait(aWhile)
			if r.group().IsComplete() {
				t.Fatal("copies: the epoch is complete, though a holder lacks one")
			}
		}
		mend()
		r.finish()
	}
}

func TestAShardThatCannotBeRebuiltHoldsUpNoOther(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.saveCoded(3 * smallPage)
	var mends []func()
	for slot := range 3 {
		mends = append(mends, r.diskOf(r.holder(slot)).FailReadsOf(r.shards(r.blobs[0])[slot].Data.Bytes()[:32]))
	}
	r.destroy(5)
	r.wait(2 * aWhile)
	if got := r.holder(5).holder.Stats().Pieces; got != 3*smallPage-1 || r.group().IsComplete() {
		t.Fatalf("stuck: the new holder has %d shards in %+v", got, *r.group())
	}
	for _, mend := range mends {
		mend()
	}
	r.settle()
}

func TestAnAuditsRepairGoesOnPastAGroupThatFails(t *testing.T) {
	r, a, b, c := newRig(t)
	second := r.createGroup(a, b, c)
	r.wait(aWhile)
	r.block(announcements)
	unreadable, _ := r.putUnreadable(a, b)
	sound := r.putIn(second, a, b)
	r.expect(wire.Failed, c, wire.Request{Mend: &wire.Mend{Blobs: []record.BlobID{unreadable.ID, sound.ID}}})
	if !r.has(c, sound) {
		t.Error("the second group's blob was not fetched")
	}
}

func TestABlobThatNoHolderCanReadHoldsUpNoCoding(t *testing.T) {
	for _, restart := range []bool{false, true} {
		r := newWideRig(t, 3, 3)
		unreadable := r.save(1)
		var mends []func()
		for slot := range config.Copies {
			mends = append(mends, r.diskOf(r.holder(slot)).FailReadsOf(unreadable.Data.Bytes()[:32]))
		}
		r.save(2 * smallPage)
		r.codeAfter(time.Second)
		r.wait(ample) // the shards of those blobs now fill the page
		last := r.save(1)
		r.wait(ample + 3*codersPatience)
		if r.has(r.coder(), last) {
			t.Fatal("a later blob, which every holder can read, is still in copies")
		}
		for slot, mend := range mends {
			mend()
			if restart {
				r.boot(r.holder(slot))
			}
		}
		r.wait(ample + codersPatience)
		if r.has(r.coder(), unreadable) {
			t.Errorf("the blob is still in copies, though it can be read again (restart: %v)", restart)
		}
	}
}

func TestVeryManyBlobsThatNoHolderCanReadHoldUpNoOther(t *testing.T) {
	r, a, b, c := newRig(t)
	lift := r.block(from(c, comparisons))
	var mends []func()
	for range maxUnsupplied + 2*smallPage {
		_, mend := r.putUnreadable(a, b)
		mends = append(mends, mend)
	}
	last := r.put(a, b)
	lift()
	if !r.RunUntil(10*time.Minute, func() bool { return c.holder.Stats().FetchedPieces > 0 }) || !r.has(c, last) {
		t.Fatal("the third holder lacks a blob which both others can read")
	}
	for _, mend := range mends {
		mend()
	}
	r.wait(aWhile)
	r.finish()
}
