package ledger

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/control"
	"baton.example/baton/internal/secret"
	"baton.example/baton/internal/wire"
)

func TestAppendIsCompareAndSwap(t *testing.T) {
	p := runningPlane(t, 3)
	p.append(5)
	p.expectConfig(0, 1, 2)
	for i, m := range p.members {
		for _, v := range []config.Version{0, 1, 6, 8} {
			if err := m.get().Append(v, p.deltas[1]); !errors.Is(err, control.ErrConflict) {
				t.Errorf("member %d: appending version %d after 6: %v", i, v, err)
			}
		}
		if v, err := m.get().Latest(); v != 6 || err != nil {
			t.Errorf("member %d: latest is %d, %v", i, v, err)
		}
	}
}

func TestLargeDeltasAndSnapshots(t *testing.T) {
	p := runningPlane(t, 3)
	for _, name := range "abcdefgh" {
		boot := config.Boot{Name: string(name), Address: p.servers[0].address, Endpoint: strings.Repeat("x", 8<<20)}
		p.appendDelta((&config.Delta{Boots: []config.Boot{boot}}).Encode())
	}
	p.expectConfig(0, 1, 2)
	snapshot := p.config.Encode()
	for _, m := range p.members {
		must(0, m.get().Compact(p.config.Version, snapshot))
	}
	p.append(1)
	if _, got, err := p.members[0].get().Read(3, 0); err != nil || !bytes.Equal(got, snapshot) {
		t.Fatalf("a read behind the snapshot gave %d of its %d bytes, %v", len(got), len(snapshot), err)
	}
	p.stop(2)
	p.wipe(2)
	p.start(2)
	p.expectConfig(2)
}

// Each restart needs the vote of the member that restarted before it. No server is needed while a quorum lasts.
func TestMembersRejoinWhateverTheirDisks(t *testing.T) {
	p := runningPlane(t, 3)
	rollBack := p.save(1)
	for _, s := range p.servers {
		s.stop()
	}
	for i, damage := range []func(){func() { p.wipe(0) }, rollBack, func() {}} {
		p.append(3)
		p.stop(i)
		p.append(3)
		damage()
		p.start(i)
		p.expectConfig(0, 1, 2)
		p.eventually("promoting", func() error {
			if identityOf(p.leader().(*stint).etcd.Server, p.members[i].address).IsLearner {
				return errors.New("it is still a learner")
			}
			return nil
		})
	}
	p.append(1)
}

func TestMemberJoinsAfterRaftHasTrimmedItsLog(t *testing.T) {
	p := runningPlane(t, 3)
	p.stop(1)
	p.append(keptEntries) // each takes several entries
	p.start(1)
	p.expectConfig(1)
	p.stop(0)
	p.append(1)
	p.expectConfig(1, 2)
}

// Two members commit in etcd, but one of them cannot write its archive.
func TestVersionIsHiddenUntilAMajorityHasSyncedIt(t *testing.T) {
	p := runningPlane(t, 3)
	p.stop(2)
	p.append(1)
	p.expectConfig(0, 1)
	healthy, stuck := p.members[0].get(), p.members[1].get().(*stint).archive
	stuck.mu.Lock()
	unstick := sync.OnceFunc(stuck.mu.Unlock)
	defer unstick()
	p.eventually("committing", func() error {
		if err := healthy.Append(3, p.deltas[1]); err == nil {
			t.Fatal("a version on one disk was acknowledged")
		}
		if v, err := healthy.Latest(); v != 3 {
			return fmt.Errorf("the latest version is %d: %w", v, err)
		}
		return nil
	})
	if deltas, _, err := healthy.Read(2, 0); len(deltas) > 0 || err != nil {
		t.Fatalf("a version on one disk was shown, or %v", err)
	}
	unstick()
	if deltas, _, err := healthy.Read(2, time.Minute); len(deltas) != 1 {
		t.Fatalf("the version was never released: %v", err)
	}
}

func TestFiveMembersOutliveTwo(t *testing.T) {
	p := runningPlane(t, 5)
	p.stop(0, 3)
	p.append(3)
	p.wipe(0, 3)
	p.start(0, 3)
	p.append(3)
	p.expectConfig(0, 1, 2, 3, 4)
}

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
	p.servers[2].stop()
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

func TestRebuildNeedsEveryServerOrADeclaration(t *testing.T) {
	p := runningPlane(t, 3)
	p.teach(0)
	p.append(3)
	p.teach(2)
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

func TestRebuildWaitsForAMemberThatMayBeRunning(t *testing.T) {
	p := runningPlane(t, 3)
	p.teach(0)
	p.stop(0, 1, 2)
	p.wipe(1, 2)
	paused := must(net.Listen("tcp", p.members[0].address))
	p.start(1, 2)
	p.expectRefusal("every control member must answer")
	must(0, paused.Close())
	p.expectConfig(1, 2)
}

func TestRolledBackMembersWaitForHalfOfTheServers(t *testing.T) {
	p := runningPlane(t, 3)
	rollBack := p.save(0, 1, 2)
	p.append(3)
	p.teach(1)
	p.stop(0, 1, 2)
	rollBack()
	for _, s := range p.servers[1:] {
		s.stop()
	}
	p.start(0, 1, 2)
	p.expectRefusal("half of the servers")
	for i := 1; i < len(p.servers); i++ {
		p.startServer(i)
	}
	p.expectConfig(0, 1, 2)
}

func TestNoNewHistoryUnderARunningServer(t *testing.T) {
	p := newPlane(t, 3)
	p.start(0, 1)
	p.expectRefusal("a new cluster needs every control member")
	// The only witness is empty, but another server is not.
	reply := must(call(p.client, p.members[1].address, &wire.Request{Watch: &wire.Watch{Have: 7}}, time.Minute))
	if reply.Status != wire.NotLeader {
		t.Fatalf("a waiting member answered a Watch with status %d", reply.Status)
	}
	p.start(2)
	p.expectRefusal("a server has config version 7")
}

func TestRaftPortRefusesOtherClusters(t *testing.T) {
	p := runningPlane(t, 3)
	ask := func(s secret.Secret) error {
		c := s.TLS()
		c.RootCAs = p.secret.TLS().RootCAs
		conn, err := tls.Dial("tcp", raftURL(p.members[0].address).Host, c)
		if err != nil {
			return err
		}
		defer conn.Close()
		if _, err = conn.Write([]byte("GET /version HTTP/1.0\r\n\r\n")); err == nil {
			_, err = conn.Read(make([]byte, 1))
		}
		return err
	}
	if err := ask(p.secret); err != nil {
		t.Errorf("with the secret: %v", err)
	}
	if ask(secret.Generate()) == nil {
		t.Error("etcd answered a client with another secret")
	}
}
