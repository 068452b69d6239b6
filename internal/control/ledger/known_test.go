package ledger

import (
	"errors"
	"slices"
	"testing"

	"baton.example/baton/internal/check/known"
)

// Two servers report to the leader. Two others do not reach it, and so come to a member that all four reach.
func TestALeaderThatHalfOfTheServersReachGivesWay(t *testing.T) {
	p := runningPlane(t, 3)
	leader := p.leader().(*session)
	heir := p.members[slices.IndexFunc(p.members, func(m *testMember) bool { return m.address != leader.self })]
	audiences := []answer[status]{{address: leader.self, value: status{Audience: 2}}, {address: heir.address, value: status{Audience: 2}}}
	var broken error
	if _, found := leader.betterLeader(audiences); !found {
		broken = errors.New("the leader stays, though half of the servers get no answer from it")
	}
	known.Bug(t, broken)
}
