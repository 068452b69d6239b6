package changes

import (
	"testing"

	"baton.example/baton/internal/proto/record"
)

func TestAForgottenDeleteHasASequencerAfterAnAbandonedWrite(t *testing.T) {
	r := read{hints: []record.Hint{{Ballot: record.Ballot{Window: 1, Counter: 5}, Stamp: 1}}, floor: 2}
	forgotten := r.change()
	r.found.Ballot = record.Ballot{Window: 2, Counter: 9} // a round has committed the absence again
	if got := r.change(); got != forgotten || got.Sequencer == "" {
		t.Errorf("the change is %+v, want %+v", got, forgotten)
	}
}
