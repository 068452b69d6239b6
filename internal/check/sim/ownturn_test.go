package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
)

// The PUT's first bid is held up until its keeper would have taken the key's turn.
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

// A rival gets in line behind the PUT, and passes it. The PUT's next ballot is then above any that its keeper could hold.
func TestALongPutThatLosesItsPlaceWaitsForNoTurnOfItsOwn(t *testing.T) {
	loseAPlaceTo(t, saveK("rival", ifAnything))
	loseAPlaceTo(t, saveK("rival", nil))
}

func loseAPlaceTo(t *testing.T, rival func(*session) error) {
	s := newVersionScene(t)
	s.do(t, s.other, saveK("swap", ifAnything))
	s.block(roundsBeginning().from(s.n))
	began := s.Elapsed()
	s.on(s.other, func(c *session) {
		env.Sleep(s.other.process, 50*ms)
		succeeds(t, rival(c))
	})
	end := s.begin(saving("k", "large", record.MaxBlobSize+1, nil))
	s.Run(500 * ms)
	if err := end(); !errors.Is(err, coord.ErrLate) {
		succeeds(t, err)
	}
	if took := s.Elapsed() - began; took > 2*time.Second {
		t.Errorf("stuck: the PUT takes %v", took)
	}
}
