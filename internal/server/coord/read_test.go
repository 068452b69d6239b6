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

// A round has committed the head again on one owner. The next head may have replaced the first copy, and not that one.
func TestAReadOfABusyKeyReturnsNoRewriteThatMayHaveLost(t *testing.T) {
	nth := func(n uint64) record.Ballot { return record.Ballot{Window: 1, Counter: n} }
	var r reader
	for _, head := range []record.Record{
		{Ballot: nth(1), Origin: nth(1)},
		{Ballot: nth(2), Origin: nth(1)},
		{Ballot: nth(3), Origin: nth(3), Lineage: []record.Ballot{nth(1)}},
	} {
		head.History = new(record.History)
		if got := r.decidedSince(&findings{winner: head, promise: head.Ballot}); got != nil && got.Ballot != nth(1) {
			t.Errorf("the read has returned the copy under %v", got.Ballot)
		}
	}
}
