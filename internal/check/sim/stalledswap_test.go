package sim

import (
	"testing"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/record"
)

// Nothing fails. One commit is slow, and a plain write then hides whether it took effect.
func TestAConditionalWriteThatStallsLearnsItsOutcome(t *testing.T) {
	s := newScript(t)
	s.keepInline()
	n := s.outsider()
	deliver := s.block(commits().from(n))
	var err error
	ended := false
	swap := s.newWrite(s.key, false, true)
	s.attempt(n, swap, nil, func(v record.Ballot, outcome error) {
		s.answerWrite(swap, v, outcome)
		err, ended = outcome, true
	})
	s.wait(500 * ms)
	s.read()
	s.put()
	deliver()
	s.until("the conditional put's end", func() bool { return ended })
	if swap.Outcome != history.Unknown {
		err = nil
	}
	known.Bug(t, err)
}
