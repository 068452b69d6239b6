package blob

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/buffer"
)

const (
	codedSize = 300_001
	shardLen  = (codedSize + 2) / 3
	// roundTrip is that of a fakeHolder, and hedge the least that peers allows one.
	roundTrip, hedge = time.Millisecond, 10 * time.Millisecond
)

// wideRig has one blob in a group of 3+3 on servers 1 to 6. The blob is older than code-after, and still in copies.
type wideRig struct {
	*rig
	data []byte
	file record.Record
	id   record.BlobID
}

func newWideRig(t *testing.T) *wideRig {
	r := &wideRig{rig: newRig(t), data: content(codedSize)}
	r.change(config.Delta{Format: config.CodingFormat})
	r.change(config.Delta{CreateGroups: []config.NewGroup{{Holders: []config.ServerID{1, 2, 3, 4, 5, 6}, Code: config.NewCode(3, 3)}}})
	r.file = record.Record{Size: codedSize, Blobs: r.mustStore(r.data), Origin: record.Ballot{Counter: uint64(r.Peers.Now())}}
	r.id = r.file.Blobs[0].ID
	r.world.Run(2 * r.Feed.Current().Settings.CodingAge())
	return r
}

func newCodedRig(t *testing.T) *wideRig {
	r := newWideRig(t)
	r.code()
	return r
}

func (r *wideRig) code() {
	shards, err := r.reader.Codecs.For(config.NewCode(3, 3)).Encode(nil, r.id, record.SumBlob(r.id, r.data), r.data)
	if err != nil {
		r.t.Fatal(err)
	}
	for slot, shard := range shards {
		r.setShard(slot, shard.Data.Bytes())
		delete(r.holder(slot).copies, r.id)
	}
}

func (r *wideRig) holder(slot int) *fakeHolder { return r.servers[config.ServerID(slot+1)] }

func (r *wideRig) shard(slot int) []byte {
	return r.holder(slot).copies[r.id.Shard(slot)].Payload.Bytes()
}

// setShard stores bytes with sound checksums.
func (r *wideRig) setShard(slot int, data []byte) {
	id := r.id.Shard(slot)
	r.holder(slot).copies[id] = wire.Request{PutCopy: &wire.PutCopy{Key: fileKey(), Sums: record.SumBlob(id, data)}, Payload: buffer.Of(data)}
}

// get returns which pieces a read has asked for, and how long it took.
func (r *wideRig) get(from, to int) (asked []record.PieceKind, took time.Duration, err error) {
	r.t.Helper()
	r.asked = nil
	var got buffer.List
	r.do(func() {
		began := r.world.Elapsed()
		got, err = r.fetch(AppendExtents(nil, fileKey(), &r.file, int64(from), int64(to-from))[0]).Wait()
		took = r.world.Elapsed() - began
	})
	defer got.Release()
	if err == nil && !bytes.Equal(joined(got), r.data[from:to]) {
		r.t.Fatalf("bytes %d to %d are wrong", from, to)
	}
	return slices.Sorted(slices.Values(r.asked)), took, err
}

func (r *wideRig) mustGet(from, to int, within time.Duration) []record.PieceKind {
	r.t.Helper()
	asked, took, err := r.get(from, to)
	if err != nil || took > within {
		r.t.Fatalf("bytes %d to %d took %v and calls for %v, with error %v", from, to, took, asked, err)
	}
	return asked
}

func shardKinds(slots ...int) (kinds []record.PieceKind) {
	for _, slot := range slots {
		kinds = append(kinds, record.ShardKind(slot))
	}
	return kinds
}

func TestARangeReadsOnlyItsShardsInOneRoundTrip(t *testing.T) {
	r := newCodedRig(t)
	for _, c := range []struct {
		from, to int
		slots    []int
	}{
		{0, 1, []int{0}}, {0, shardLen, []int{0}}, {shardLen, shardLen + 1, []int{1}}, {codedSize - 1, codedSize, []int{2}},
		{shardLen - 1, shardLen + 1, []int{0, 1}}, {shardLen + 40_000, codedSize, []int{1, 2}},
		{shardLen - 1, 2*shardLen + 1, []int{0, 1, 2}}, {0, codedSize, []int{0, 1, 2}},
	} {
		if asked := r.mustGet(c.from, c.to, roundTrip); !slices.Equal(asked, shardKinds(c.slots...)) {
			t.Errorf("bytes %d to %d asked for %v", c.from, c.to, asked)
		}
	}
}

func TestAnyThreeHoldersSupplyACodedBlobForOneHedge(t *testing.T) {
	for dead := range config.Slots(1 << 6) {
		for _, to := range []int{100, codedSize} {
			r := newCodedRig(t)
			for slot := range dead.All() {
				r.holder(slot).dead = true
			}
			if dead.Count() > 3 && (to > 100 || dead.Has(0)) {
				if _, _, err := r.get(0, to); !errors.Is(err, peers.ErrNoHolder) || errors.Is(err, peers.ErrAbsent) {
					t.Errorf("without slots %06b: %v", dead, err)
				}
				continue
			}
			// Each dead holder costs one hedge in all, whichever read meets it first.
			const reads = 8
			began := r.world.Elapsed()
			for range reads {
				r.mustGet(0, to, time.Second)
			}
			if took := r.world.Elapsed() - began; took > time.Duration(dead.Count())*hedge+reads*roundTrip {
				t.Errorf("without slots %06b, %d reads took %v", dead, reads, took)
			}
		}
	}
}

func TestARottenShardIsNotServed(t *testing.T) {
	r := newCodedRig(t)
	r.shard(1)[5] ^= 1
	r.mustGet(0, codedSize, 2*roundTrip)
	r.mustGet(shardLen, shardLen+10, 3*roundTrip)
}

func TestAWrongShardWithSoundChecksumsIsNotDecodedAndIsReplaced(t *testing.T) {
	r := newCodedRig(t)
	right := r.shard(3)
	wrong := slices.Clone(right)
	wrong[5] ^= 1
	r.setShard(3, wrong)
	r.holder(0).dead = true
	r.mustGet(0, 10, hedge+2*roundTrip)
	r.world.Run(time.Second)
	if !bytes.Equal(r.shard(3), right) {
		t.Error("the wrong shard is still there")
	}
}

func TestAShardIsReadFromItsFormerHolder(t *testing.T) {
	r := newCodedRig(t)
	r.change(config.Delta{MoveSlots: []config.SlotMove{{Group: r.id.Group(), Slot: 3, To: 5}}})
	r.holder(0).dead, r.holder(1).dead, r.holder(5).dead = true, true, true
	r.mustGet(0, codedSize, 3*hedge+2*roundTrip)
}

func TestAWrongGuessCostsOneRoundTripOnce(t *testing.T) {
	r := newWideRig(t)
	r.mustGet(0, codedSize, 2*roundTrip)
	r.world.Run(time.Minute)
	if asked := r.mustGet(0, codedSize, roundTrip); !slices.Equal(asked, []record.PieceKind{record.Copy}) {
		t.Errorf("a blob that is still in copies asked for %v", asked)
	}
	r.code()
	r.mustGet(0, codedSize, 2*roundTrip)
	if asked := r.mustGet(0, codedSize, roundTrip); len(asked) != 3 || slices.Contains(asked, record.Copy) {
		t.Errorf("a coded blob asked for %v", asked)
	}
}

func TestASmallBlobIsGuessedToBeInCopiesUntilOneIsFoundCoded(t *testing.T) {
	r := newWideRig(t)
	codeAbove := func(size int64) {
		settings := config.DefaultSettings()
		settings.CodeAbove = size
		r.change(config.Delta{Settings: &settings})
	}
	codeAbove(codedSize)
	if asked := r.mustGet(0, codedSize, roundTrip); !slices.Equal(asked, []record.PieceKind{record.Copy}) {
		t.Errorf("an old blob that keeps its copies asked for %v", asked)
	}
	codeAbove(codedSize - 1)
	r.mustGet(0, codedSize, 2*roundTrip) // the large blobs of this age are in copies
	codeAbove(codedSize)
	r.code()
	r.mustGet(0, codedSize, 2*roundTrip)
	if asked := r.mustGet(0, codedSize, roundTrip); slices.Contains(asked, record.Copy) {
		t.Errorf("a small blob that is coded asked for %v", asked)
	}
	codeAbove(codedSize - 1)
	if asked := r.mustGet(0, codedSize, 2*roundTrip); !slices.Contains(asked, record.Copy) {
		t.Errorf("what small blobs showed has changed the guess for large ones, which asked for %v", asked)
	}
}

func TestTooFewShardsAreAbsent(t *testing.T) {
	r := newCodedRig(t)
	for slot := range 4 {
		clear(r.holder(slot).copies)
	}
	if _, _, err := r.get(0, codedSize); !errors.Is(err, peers.ErrAbsent) {
		t.Error(err)
	}
}

func TestAPopularCodedBlobIsCachedWhole(t *testing.T) {
	r := newCodedRig(t)
	r.cache = newCache(8 << 20)
	for range popularAfter {
		if asked := r.mustGet(0, 10, roundTrip); len(asked) != 1 {
			t.Errorf("an early range asked for %v", asked)
		}
	}
	r.mustGet(0, 10, roundTrip)
	if asked := r.mustGet(shardLen, codedSize, 0); len(asked) > 0 {
		t.Errorf("a popular blob asked for %v", asked)
	}
}

func (r *wideRig) count() (count Count) {
	r.do(func() {
		count = (&Census{Client: r.Client}).Take(AppendExtents(nil, fileKey(), &r.file, 0, codedSize))[0]
	})
	return count
}

func TestACodedBlobIsNowhereOnlyBelowKShardsWithEveryHolderHeard(t *testing.T) {
	for wiped := range config.Slots(1 << 6) {
		r := newCodedRig(t)
		for slot := range wiped.All() {
			clear(r.holder(slot).copies)
		}
		c, gone := r.count(), wiped.Count()
		if c.Nowhere != (gone > 3) || c.Readable() != (gone <= 3) || c.Short() != (gone > 0) || c.Mendable() != (gone > 0 && gone <= 3) {
			t.Errorf("verdict: without slots %06b the count is %+v", wiped, c)
		}
		r.holder(5).dead = true
		if r.count().Nowhere {
			t.Errorf("verdict: without slots %06b the blob is nowhere, though a holder is silent", wiped)
		}
	}
}

// The holders of the last three slots answer before it is coded, and those of the copies afterwards.
func TestABlobThatIsCodedDuringACensusIsNotLost(t *testing.T) {
	r := newWideRig(t)
	for slot := range config.Copies {
		r.holder(slot).delay = 100 * time.Millisecond
	}
	r.world.After(50*time.Millisecond, func() {
		r.code()
		clear(r.holder(0).copies) // and one disk rots
	})
	if c := r.count(); c.Nowhere || !c.Readable() {
		t.Errorf("verdict: the count is %+v", c)
	}
}
