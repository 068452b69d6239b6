package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/known"
)

// The client gives up unseen while its call is still in time.
func TestAWriteThatWasHeldUpBrieflyUndoesNoLaterOne(t *testing.T) {
	for _, held := range []time.Duration{300 * ms, 400 * ms} {
		t.Run(held.String(), func(t *testing.T) {
			s := newScript(t)
			n := s.outsider()
			heal := s.block(queries().from(n))
			old := s.beginPut(n, false)
			s.wait(held)
			want := s.put().Value
			heal()
			s.until("the old put's end", func() bool { return old.Outcome != history.Unknown })
			var undone error
			if s.read() != want {
				undone = errors.New("the abandoned put has undone a later one")
			}
			known.Bug(t, undone)
		})
	}
	t.Run("in its turn", func(t *testing.T) { known.Bug(t, afterSlowCommits(t).createBesideADelete(800*ms, turns)) })
}
