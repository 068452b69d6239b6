package record

import "testing"

func TestARetentionThatHasEndedAddsNothingToAJoin(t *testing.T) {
	now := Moment{Now: 100, Counted: 100}
	ended, inForce := Lock{Retention: Retention{Compliance, 50, 50}}, Lock{Retention: Retention{Governance, 900, 900}}
	for _, joined := range []Lock{ended.Join(inForce, now), inForce.Join(ended, now)} {
		if joined != inForce {
			t.Errorf("the join is %+v, want %+v", joined, inForce)
		}
	}
}
