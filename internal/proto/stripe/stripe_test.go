package stripe

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/klauspost/reedsolomon"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/buffer"
)

func codec(k, m int) *Codec { return new(Codecs).For(config.NewCode(k, m)) }

func encode(t testing.TB, c *Codec, size int) (id record.BlobID, blob []byte, pieces [][]byte) {
	id, blob = record.NewBlobID(4, 5, 6), sample(size)
	shards, err := c.Encode(nil, id, record.SumBlob(id, blob), blob)
	if err != nil {
		t.Fatal(err)
	}
	for i, s := range shards {
		if s.Sums.Check(id.Shard(i), s.Data.Bytes()) != nil || s.Sums.Check(id.Shard(i+1), s.Data.Bytes()) == nil || s.Data.Len() != c.PieceSize(size) {
			t.Fatalf("shard %d has the wrong size, or sums that are not bound to its number", i)
		}
		pieces = append(pieces, s.Data.Bytes())
	}
	return id, blob, pieces
}

func TestKnownAnswers(t *testing.T) {
	if err := SelfTest(); err != nil {
		t.Fatal(err)
	}
}

func TestAnyKShardsGiveTheBlobAndItsSums(t *testing.T) {
	for _, c := range []*Codec{codec(3, 3), codec(5, 4), codec(6, 3), codec(2, 5)} {
		for _, size := range []int{1, 4, 17_000, 100_001} {
			id, blob, pieces := encode(t, c, size)
			for set := range uint(1) << c.Width() {
				some := make([][]byte, len(pieces))
				for i := range some {
					if set>>i&1 == 1 {
						some[i] = pieces[i]
					}
				}
				got, sums, err := c.Decode(nil, id, some)
				if bits.OnesCount(set) < c.K {
					if !errors.Is(err, ErrTooFew) {
						t.Fatalf("%s, shards %b: %v", c.Code, set, err)
					}
				} else if err != nil || !bytes.Equal(got.Bytes(), blob) || !slices.Equal(sums, record.SumBlob(id, blob)) {
					t.Fatalf("%s, %d bytes, shards %b: %v", c.Code, size, set, err)
				}
			}
		}
	}
}

func TestTheLargestShardIsAPiece(t *testing.T) {
	if _, _, pieces := encode(t, codec(2, 2), record.MaxBlobSize); len(pieces[0]) > record.MaxBlobSize {
		t.Fatal(len(pieces[0]))
	}
}

func TestAWrongShardNeverGivesWrongBytes(t *testing.T) {
	c := codec(5, 4)
	id, blob, pieces := encode(t, c, 50_000)
	for name, spoil := range map[string]func([]byte) []byte{
		"a bit":      func(p []byte) []byte { p[9] ^= 1; return p },
		"its digest": func(p []byte) []byte { p[len(p)-1] ^= 1; return p },
		"its size":   func(p []byte) []byte { p[len(p)-12] = 0xff; return p },
		"cut short":  func(p []byte) []byte { return p[:3] },
	} {
		some := append([][]byte{nil, nil, nil}, pieces[3:]...)
		some[3] = spoil(slices.Clone(some[3]))
		if got, _, err := c.Decode(nil, id, some); err != nil || !bytes.Equal(got.Bytes(), blob) {
			t.Errorf("%s, with a shard to spare: %v", name, err)
		}
		some[8] = nil
		if _, _, err := c.Decode(nil, id, some); !errors.Is(err, record.ErrChecksum) {
			t.Errorf("%s, with none to spare: %v", name, err)
		}
	}
	if _, _, err := c.Decode(nil, record.NewBlobID(4, 5, 7), pieces); !errors.Is(err, record.ErrChecksum) {
		t.Errorf("as another blob: %v", err)
	}
}

// faulty spoils one shard once it has made the parity.
type faulty struct {
	reedsolomon.Encoder
	shard int
}

func (f faulty) Encode(shards [][]byte) error {
	defer func() { shards[f.shard][0] ^= 1 }()
	return f.Encoder.Encode(shards)
}

func TestEncodeReturnsNoStripeWithAWrongShard(t *testing.T) {
	id, blob := record.NewBlobID(4, 5, 6), sample(20_000)
	for _, c := range []*Codec{codec(3, 3), codec(5, 4), codec(6, 3), codec(2, 5)} {
		for shard := range c.Width() {
			broken := &Codec{c.Code, faulty{c.rs, shard}}
			if _, err := broken.Encode(nil, id, record.SumBlob(id, blob), blob); !errors.Is(err, record.ErrChecksum) {
				t.Errorf("%s, shard %d: %v", c.Code, shard, err)
			}
		}
	}
}

func (f faulty) ReconstructSome(shards [][]byte, required []bool) error {
	if required[f.shard] {
		defer func() { shards[f.shard][len(shards[f.shard])-1] ^= 1 }()
	}
	return f.Encoder.ReconstructSome(shards, required)
}

func TestOneShardIsThatOfTheWholeStripeOrAnError(t *testing.T) {
	for _, c := range []*Codec{codec(3, 3), codec(5, 4), codec(12, 6), codec(2, 5)} {
		for _, size := range []int{1, 7, 20_000, 300_001} {
			id, blob, want := encode(t, c, size)
			sums := record.SumBlob(id, blob)
			for n := range c.Width() {
				got, err := c.EncodeOne(nil, id, sums, c.Cut(blob), n)
				if err != nil || !bytes.Equal(got.Data.Bytes(), want[n]) || got.Sums.Check(id.Shard(n), want[n]) != nil {
					t.Fatalf("%s, shard %d of %d bytes differs: %v", c.Code, n, size, err)
				}
				broken, given := &Codec{c.Code, faulty{c.rs, n}}, slices.Clone(blob)
				if n < c.K {
					given[size-1] ^= 1
				}
				if _, err := broken.EncodeOne(nil, id, sums, c.Cut(given), n); !errors.Is(err, record.ErrChecksum) {
					t.Errorf("%s, a wrong shard %d of %d bytes gives %v", c.Code, n, size, err)
				}
			}
		}
	}
}

func TestARangeComesFromTheSameRangeOfOtherShards(t *testing.T) {
	c := codec(5, 4)
	_, blob, pieces := encode(t, c, 300_000)
	ranges := make([][]byte, c.Width())
	for i := 3; i < 8; i++ {
		ranges[i] = pieces[i][100:200]
	}
	if err := c.Reconstruct(ranges); err != nil || !bytes.Equal(ranges[1], blob[c.ShardLen(len(blob))+100:][:100]) {
		t.Fatal(err)
	}
}

func TestSmallBlobsDoNotGain(t *testing.T) {
	for _, c := range []*Codec{codec(3, 3), codec(5, 4), codec(6, 3)} {
		if c.Gains(1) || c.Gains(3000) || !c.Gains(40_000) || !c.Gains(record.MaxBlobSize) {
			t.Error(c.Code)
		}
	}
}

// A reader must agree with every coder that there has ever been.
func TestTheSizesThatGainNeverChange(t *testing.T) {
	for c, want := range map[*Codec][]int{
		codec(3, 3): {7681, 10705, 15873, 22993, 24065}, codec(5, 4): {11777, 17841, 24065}, codec(12, 6): {24065, 42817, 52737},
	} {
		var turns []int
		for size := 2; size <= record.MaxBlobSize; size++ {
			if c.Gains(size) != c.Gains(size-1) {
				turns = append(turns, size)
			}
		}
		if !slices.Equal(turns, want) {
			t.Errorf("%s begins or ceases to gain at %v, and stored blobs need %v", c.Code, turns, want)
		}
	}
}

func TestAShardHasAnIDOfItsOwn(t *testing.T) {
	id := record.NewBlobID(record.MaxGroupID, record.MaxEra, 1<<64-1)
	for number := range config.MaxSlots {
		shard := id.Shard(number)
		if shard.Blob() != id || shard.Kind().Number() != number || shard.Era() != id.Era() || shard.Group() != id.Group() ||
			id.IsShard() || !shard.IsShard() || shard.Compare(id) <= 0 {
			t.Errorf("shard %d: %x", number, shard)
		}
	}
}

func BenchmarkCodec(b *testing.B) {
	for _, c := range []*Codec{codec(3, 3), codec(5, 4)} {
		id, blob, pieces := encode(b, c, 300_000)
		sums := record.SumBlob(id, blob)
		clear(pieces[:c.M])
		b.Run(fmt.Sprint("encode and prove ", c.Code), func(b *testing.B) {
			for b.Loop() {
				_, _ = c.Encode(nil, id, sums, blob)
			}
		})
		b.Run(fmt.Sprint("encode and prove one parity shard ", c.Code), func(b *testing.B) {
			for b.Loop() {
				_, _ = c.EncodeOne(nil, id, sums, c.Cut(blob), c.K+1)
			}
		})
		b.Run(fmt.Sprint("decode ", c.Code), func(b *testing.B) {
			for b.Loop() {
				_, _, _ = c.Decode(nil, id, pieces)
			}
		})
	}
}

func TestShardsDoNotDependOnWhatTheirMemoryHeld(t *testing.T) {
	c, dirty := codec(5, 4), buffer.NewChecked()
	for _, size := range []int{1, 7, 20_001} {
		id, blob, want := encode(t, c, size)
		shards, err := c.Encode(dirty, id, record.SumBlob(id, blob), blob)
		if err != nil {
			t.Fatal(err)
		}
		for i, shard := range shards {
			if !bytes.Equal(shard.Data.Bytes(), want[i]) {
				t.Errorf("shard %d of %d bytes differs", i, size)
			}
		}
		shards.Release()
		want[0][0], want[1] = ^want[0][0], nil
		got, _, err := c.Decode(dirty, id, want)
		if err != nil || !bytes.Equal(got.Bytes(), blob) {
			t.Errorf("the decoded blob of %d bytes differs: %v", size, err)
		}
		got.Release()
	}
	if err := dirty.Leaks(); err != nil {
		t.Error(err)
	}
}
