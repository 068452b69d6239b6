package holder

import (
	"testing"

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
