package s3

import (
	"encoding/binary"
	"fmt"
	"testing"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
)

// Servers of the last release give out and read the first two formats.
func TestATokenKeepsTheLayoutOfEachFormat(t *testing.T) {
	in := func(window record.WindowNum) record.Ballot { return record.Ballot{Window: window} }
	fields, err := binary.Append(nil, binary.BigEndian, token{Source: in(7), Reservation: coord.Reservation{
		Second: coord.SharedSecond, Bucket: 1, Ballot: in(2), Floor: 3, At: 4, Config: 5, Swap: true, Base: in(6),
	}})
	if err != nil {
		t.Fatal(err)
	}
	plain := fmt.Sprintf("%016x%08x%040x%08x%016x%016x", 1, 2, 0, 3, 4, 5)
	swap := plain + fmt.Sprintf("01%08x%040x%08x%040x", 6, 0, 7, 0)
	for tokenFormat, want := range map[byte]string{plainFormat: plain, swapFormat: swap, wholeFormat: "02" + swap} {
		if got := fmt.Sprintf("%x", carried(tokenFormat, fields)); got != want {
			t.Errorf("format %d has %s, want %s", tokenFormat, got, want)
		}
	}
}
