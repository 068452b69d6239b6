package ext

import (
	"encoding/binary"
	"fmt"
	"testing"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
)

// Servers of the last release give out and read tokens too.
func TestATokenKeepsItsLayout(t *testing.T) {
	in := func(window record.WindowNum) record.Ballot { return record.Ballot{Window: window} }
	fields, err := binary.Append(nil, binary.BigEndian, Token{Source: in(7), Reservation: coord.Reservation{
		Second: coord.SharedSecond, Bucket: 1, Ballot: in(2), Floor: 3, At: 4, Config: 5, Swap: true, Base: in(6),
	}})
	if err != nil {
		t.Fatal(err)
	}
	want := fmt.Sprintf("02%016x%08x%040x%08x%016x%016x01%08x%040x%08x%040x", 1, 2, 0, 3, 4, 5, 6, 0, 7, 0)
	if got := fmt.Sprintf("%x", fields); got != want {
		t.Errorf("a token has %s, want %s", got, want)
	}
}
