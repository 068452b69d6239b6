package pieces

import (
	"errors"
	"reflect"
	"testing"

	"baton.example/baton/internal/proto/record"
)

func TestRecentArrivalsAreThoseOfTheIndex(t *testing.T) {
	r := started(t, 1)
	random, v := r.world.Rand, r.volumes[0]
	var heads []record.Position
	var fromMemory, fromIndex int
	for n := range uint64(600) {
		r.Drop(piece(1, n-random.Uint64N(min(n+1, 100)), 9).ID)
		if n == 400 {
			r.DropGroup(1)
		}
		r.must(func() error { return errors.Join(r.PutAll([]Piece{piece(1, n+1, 9), piece(1, n+1000, 9)})...) })
		r.put(piece(2, n+1, 9))
		head, _ := r.Head(1)
		heads = append(heads, head)
		if n%7 == 0 {
			r.Drop(piece(1, n+1000, 9).ID) // which is still queued during the comparison
		}
		after, limit := heads[len(heads)-1-random.IntN(min(len(heads), 80))], 1+random.IntN(100)
		got, answered := v.sinceInMemory(1, after, limit)
		if !answered {
			fromIndex++
			continue
		}
		fromMemory++
		if want, err := v.sinceInIndex(1, after, limit); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("after %v memory has %x, and the index %x: %v", after, got.IDs, want.IDs, err)
		}
	}
	if fromMemory < 100 || fromIndex < 100 || len(v.recents) != 2 {
		t.Errorf("memory answered %d times and passed %d, and has %d groups", fromMemory, fromIndex, len(v.recents))
	}
}
