package reclaim

import (
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func TestWhatRowsSayOfABlob(t *testing.T) {
	floor := config.Window{Owners: config.Owners{1, 2, 3}, FixedAt: 1}
	later := wire.Finding{Ballot: record.Ballot{Counter: 9}, Origin: record.Ballot{Counter: 9}, Versioned: true}
	q := inquiry{windows: []config.Window{floor}, confirmed: &later}
	for _, id := range floor.Owners {
		q.answers = append(q.answers, answer{Voter: config.Voter{Server: id}, Finding: later})
	}
	// A write that has lost to that head may send the blob again.
	q.Key.Bucket = 1
	q.judge(new(config.Config), nil)
	if q.verdict != forTheSweep || sweepVerdict(&floor, q.answers) != dead {
		t.Errorf("under a later head, the verdict is %d", q.verdict)
	}
	q.answers[2].RowNames = true
	if got := sweepVerdict(&floor, q.answers); got != live {
		t.Errorf("with a row on one owner, the verdict is %d", got)
	}
}
