package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
)

// No other server was there to note the version. To the members this is TestRebootedMembersBeginWithoutOneServer.
func TestRebootedMembersKeepAVersionThatWasMadeBesideALoneServer(t *testing.T) {
	p := runningPlane(t, 3)
	p.teach(0, 1, 2, 3)
	rollBack := p.save(0, 1, 2)
	for _, s := range p.servers[:3] {
		s.stop()
	}
	p.append(1)
	p.teach(3)
	p.stop(0, 1, 2)
	rollBack()
	p.reboot(0, 1, 2)
	p.servers[3].stop()
	for i := range 3 {
		p.startServer(i)
	}
	p.start(0, 1, 2)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	var broken error
	if v, err := Recover(ctx, p.client, p.addresses(), nil, func(reason string) {
		if strings.Contains(reason, "missing: s4") {
			cancel()
		}
	}); err == nil && v < p.config.Version {
		broken = fmt.Errorf("the members begin at version %d of %d", v, p.config.Version)
	}
	known.Bug(t, broken)
}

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
