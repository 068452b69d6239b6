package record

import (
	"errors"
	"math"
	"slices"
	"testing"
)

func TestBlobIDsSortByGroupAndEra(t *testing.T) {
	ids := []BlobID{NewBlobID(1, 2, math.MaxUint64), NewBlobID(1, MaxEra, 0), NewBlobID(MaxGroupID, 0, 0)}
	if !slices.IsSortedFunc(ids, BlobID.Compare) || ids[1].Group() != 1 || ids[1].Era() != MaxEra || ids[2].Group() != MaxGroupID {
		t.Fatalf("%x", ids)
	}
}

func TestSumsAreBoundToTheBlobAndThePlace(t *testing.T) {
	id, data := NewBlobID(1, 2, 3), make([]byte, 2*BlockSize+5)
	sums := SumBlob(id, data)
	sound := Blocks{Size: len(data), First: 1, Sums: sums[1:2], Data: data[:BlockSize]}
	if err := errors.Join(sums.Check(id, data), sound.Check(id)); err != nil {
		t.Fatal(err)
	}
	with := func(change func(*Blocks)) error {
		b := sound
		change(&b)
		return b.Check(id)
	}
	for name, err := range map[string]error{
		"another blob":  sound.Check(NewBlobID(1, 2, 4)),
		"another block": with(func(b *Blocks) { b.First = 0 }),
		"another size":  with(func(b *Blocks) { b.Size++ }),
		"a changed bit": with(func(b *Blocks) { b.Data = append([]byte{1}, b.Data[1:]...) }),
		"a huge number": with(func(b *Blocks) { b.First = math.MaxInt }),
		"no sums":       Sums{}.Check(id, data),
		"a prefix":      sums[:2].Check(id, data[:2*BlockSize]),
		"nothing":       Sums{}.Check(id, nil),
	} {
		if !errors.Is(err, ErrChecksum) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
