package coord

import (
	"testing"

	"baton.example/baton/internal/proto/record"
)

// Tidy and the sweep take a read as proof that each round from before it has ended.
func TestAReadOfABusyKeyOutlastsTheRoundThatItMet(t *testing.T) {
	nth := func(n uint64) record.Ballot { return record.Ballot{Window: 1, Counter: n} }
	var r reader
	for n := uint64(1); n <= 3; n++ {
		head := record.Record{Ballot: nth(n), Origin: nth(n), Lineage: []record.Ballot{nth(n - 1)}}
		head.History = new(record.History)
		got := r.decidedSince(&findings{winner: head, promise: nth(n + 1)})
		if (got != nil) != (n == 3) || got != nil && got.Origin != nth(2) {
			t.Errorf("at head %d the read has returned %v", n, got)
		}
	}
}
