package ledger

import (
	"testing"
	"time"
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
