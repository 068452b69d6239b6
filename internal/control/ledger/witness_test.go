package ledger

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// Three of five members are a quorum of the old list, while two are already a majority of the new.
func TestMembersChangeOnlyOnceTheOldOnesHaveStopped(t *testing.T) {
	p := runningPlane(t, 5)
	all := p.members
	defer func() { p.members = all }()
	p.stop(0, 1)
	p.append(3)
	p.expectConfig(2)
	p.members = all[:3]
	p.start(0, 1)
	p.eventually("refusing", func() error {
		if s, err := statusCommand().call(p.client, all[0].address, nil); !strings.Contains(s.Problem, "disagree") {
			return fmt.Errorf("%+v: %w", s, err)
		}
		return nil
	})
	p.stop(2)
	p.start(2)
	p.expectRefusal("former members must be stopped")
	all[3].stop()
	all[4].stop()
	p.expectConfig(0, 1, 2)
	p.append(3)

	p.stop(0, 1, 2)
	p.members = all
	p.start(0, 1, 2, 3, 4)
	p.append(1)
	p.expectConfig(0, 1, 2, 3, 4)
}

func TestRestartOfAllKeepsWhatNoServerHasSeen(t *testing.T) {
	p := runningPlane(t, 3)
	p.stop(0)
	p.append(3)
	p.stop(1, 2)
	p.servers[3].stop()
	p.start(0, 2)
	p.expectConfig(0, 2)
	p.append(1)
	p.start(1)
	p.expectConfig(0, 1, 2)
}

func TestSurvivorFoundsAgainWithARestartedMember(t *testing.T) {
	p := runningPlane(t, 3)
	p.append(3)
	p.expectConfig(2)
	p.stop(0, 1)
	p.wipe(0)
	p.start(0)
	p.expectConfig(0, 2)
	p.append(1)
}

// A and B commit while C is down. Both stop, and B returns without those commits, together with C.
func TestMajorityWithoutTheCommitsCatchesUpFromServers(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			p := runningPlane(t, 3)
			damage := p.save(1)
			if disk == "empty" {
				damage = func() { p.wipe(1) }
			}
			p.stop(2)
			p.append(10)
			p.teach(0, 1, 2, 3)
			p.append(10)
			p.teach(3)
			p.stop(0, 1)
			damage()

			p.servers[3].stop()
			p.start(1, 2)
			p.expectRefusal("missing: s4")
			p.startServer(3)
			p.expectConfig(1, 2)
			p.append(2)
			p.start(0)
			p.expectConfig(0, 1, 2)
		})
	}
}

// The versions that only A held are dropped, although they outnumber those of the later epoch.
func TestLaterEpochBeatsLongerTail(t *testing.T) {
	p := runningPlane(t, 3)
	rollBack, common := p.save(1, 2), p.config
	p.append(10)
	p.expectConfig(0)
	p.stop(0, 1, 2)
	rollBack()
	p.config, p.deltas = common, p.deltas[:1]
	p.start(1, 2)
	p.append(2)
	p.stop(1, 2)
	p.start(0, 1)
	p.expectConfig(0, 1)
}

// All three disks return to a history that the servers have since left for another.
func TestServersBeatAForkedArchive(t *testing.T) {
	p := runningPlane(t, 3)
	toCommon, common := p.save(0, 1, 2), p.config
	p.append(10)
	p.expectConfig(0, 1, 2)
	toFork := p.save(0, 1, 2)
	p.stop(0, 1, 2)
	toCommon()
	p.config, p.deltas = common, p.deltas[:1]
	p.start(0, 1, 2)
	p.append(2)
	p.teach(1)
	p.stop(0, 1, 2)
	toFork()
	p.start(0, 1, 2)
	p.expectConfig(0, 1, 2)
}

// The last version is noted, and no server that answers has it.
func TestRebuildNeedsEveryServerOrADeclaration(t *testing.T) {
	p := runningPlane(t, 3)
	p.teach(0)
	p.append(3)
	p.teach(2)
	p.appendUnfetched()
	p.stop(0, 1, 2)
	p.wipe(0, 1, 2)
	p.servers[0].stop()
	p.servers[1].stop()
	p.start(0, 1, 2)
	p.expectRefusal("no server answers", p.servers[0].address)
	p.startServer(0)
	p.expectRefusal("missing: s2")

	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if v, err := Recover(ctx, p.client, p.addresses(), []string{"s2"}, func(string) {}); v != p.config.Version || err != nil {
		t.Fatalf("recovered version %d of %d: %v", v, p.config.Version, err)
	}
	p.append(1)
	p.expectConfig(0, 1, 2)
}

// appendUnfetched shows a version that is expected to be lost with the members' disks.
func (p *plane) appendUnfetched() {
	kept := p.config
	p.append(1)
	p.config, p.deltas = kept, p.deltas[:kept.Version]
}

func TestRebuildWaitsForAMemberThatMayBeRunning(t *testing.T) {
	p := runningPlane(t, 3)
	p.teach(0)
	p.appendUnfetched()
	p.stop(0, 1, 2)
	p.wipe(1, 2)
	paused := must(net.Listen("tcp", p.members[0].address))
	p.start(1, 2)
	p.expectRefusal("every control member must answer")
	must(0, paused.Close())
	p.expectConfig(1, 2)
}

func TestRolledBackMembersWaitForAVersionThatAServerHasNoted(t *testing.T) {
	p := runningPlane(t, 3)
	rollBack := p.save(0, 1, 2)
	p.append(3)
	p.teach(1)
	p.stop(0, 1, 2)
	rollBack()
	p.stopServers(1)
	p.start(0, 1, 2)
	p.expectRefusal("have lost a version")
	p.startServer(1)
	p.expectConfig(0, 1, 2)
}

func TestNoNewHistoryUnderARunningServer(t *testing.T) {
	p := newPlane(t, 3)
	p.start(0, 1)
	p.expectRefusal("a new cluster needs every control member")
	// The only witness is empty, but another server is not.
	reply := p.ask(p.members[1].address, &wire.Request{Watch: &wire.Watch{Have: 7}})
	if reply.Status != wire.NotLeader {
		t.Fatalf("a waiting member answered a Watch with status %d", reply.Status)
	}
	p.start(2)
	p.expectRefusal("a server has config version 7")
}

// Of four servers, three have been drained and destroyed, as happens to a fleet that is replaced a few times.
func TestServersThatHaveLeftDoNotHoldUpARestart(t *testing.T) {
	p := runningPlane(t, 3)
	p.appendDelta((&config.Delta{
		CreateBuckets: []config.NewBucket{{Name: "b", Owners: config.Owners{2, 3, 4}}},
		Leave:         []config.Leaving{{Server: 2, At: 1}, {Server: 3, At: 1}, {Server: 4, At: 1}},
	}).Encode())
	loseAVersion := func() { // so that every server is awaited
		p.teach(0)
		p.appendUnfetched()
		p.stop(0, 1, 2)
		p.wipe(0, 1, 2)
		p.stopServers(1, 2, 3)
		p.start(0, 1, 2)
	}
	loseAVersion()
	p.expectRefusal("missing: s2") // they still have a route

	for i := 1; i < len(p.servers); i++ {
		p.startServer(i)
	}
	p.appendDelta((&config.Delta{DeleteBuckets: []record.BucketID{1}}).Encode())
	loseAVersion()
	p.expectConfig(0, 1, 2)
}
