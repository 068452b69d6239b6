package ledger

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/proto/wire"
)

func TestAMemberLeavesASlowFounderTheTimeThatItNeeds(t *testing.T) {
	for _, inquiry := range []time.Duration{time.Millisecond, time.Second, 7 * time.Second, time.Minute} {
		// The founder enters after two inquiries, and another member may begin one just before that.
		if isItsTurn(1, 3*inquiry, inquiry) {
			t.Errorf("with inquiries of %v, the second member fences the first one's epoch", inquiry)
		}
		if !isItsTurn(0, inquiry, inquiry) || !isItsTurn(1, turnWait+5*inquiry, inquiry) {
			t.Errorf("with inquiries of %v, a member whose turn has come does not found the epoch", inquiry)
		}
	}
}

func TestAMemberGivesNoOutdatedReasonForARefusal(t *testing.T) {
	leaderless := errors.New("the other members have no leader")
	reason := func(m *member) string { return m.handle(&wire.Request{Latest: &wire.Latest{}}).Problem }

	entered := &member{archive: &archive{}, session: &session{}}
	entered.noteProblem(leaderless)
	if got := reason(entered); got != "" {
		t.Errorf("a member that entered an epoch during its last attempt says %q", got)
	}

	waiting := &member{archive: &archive{}, waiting: 1}
	waiting.noteProblem(leaderless)
	if got := reason(waiting); got != leaderless.Error() {
		t.Errorf("a waiting member says %q", got)
	}
	waiting.archive.due.Store(new(time.Now().Add(-time.Second)))
	if got := reason(waiting); got != errHangs.Error() {
		t.Errorf("a waiting member whose disk hangs says %q", got)
	}
}
