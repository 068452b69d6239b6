package ledger

import (
	"errors"
	"testing"
)

// An operator stops the next member as soon as one serves. If that one had no vote yet, the other two would be no quorum.
func TestAMemberServesOnlyOnceItVotes(t *testing.T) {
	p := runningPlane(t, 3)
	for i := range 3 {
		p.stop(i)
		p.append(1)
		p.start(i)
		p.eventually("joining", func() error {
			if p.members[i].get() == nil {
				return errors.New("it does not serve")
			}
			return nil
		})
		if p.members[i].get().(*session).etcd.Server.IsLearner() {
			t.Errorf("member %d serves without a vote", i)
		}
	}
}
