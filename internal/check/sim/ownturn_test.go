package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
)

// The PUT's first bid is held up until its Pulse would have taken the key's turn.
func TestALongPutWaitsForNoTurnOfItsOwn(t *testing.T) {
	s := newVersionScene(t)
	s.do(t, s.other, saveK("swap", ifAnything))
	s.block(roundsBeginning().from(s.n))
	began := s.Elapsed()
	end := s.begin(saving("k", "large", record.MaxBlobSize+1, nil))
	s.Run(500 * ms)
	succeeds(t, end())
	if took := s.Elapsed() - began; took > 2*time.Second {
		t.Errorf("stuck: the PUT takes %v", took)
	}
}
