package ledger

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"baton.example/baton/internal/control"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/secret"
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

func TestFollowersPointAtTheLeader(t *testing.T) {
	p := runningPlane(t, 3)
	p.eventually("asking the followers", func() error {
		leader := p.leader().(*session).self
		for _, address := range p.addresses() {
			reply := p.ask(address, &wire.Request{Latest: &wire.Latest{}})
			if address != leader && reply.Controller != leader {
				return fmt.Errorf("%s points at %q, not %s", address, reply.Controller, leader)
			}
		}
		return nil
	})
}

func TestLargeDeltasAndSnapshots(t *testing.T) {
	p := runningPlane(t, 3)
	for _, name := range "abcdefgh" {
		boot := config.Boot{Name: string(name), Address: p.addServer(string(name)), Endpoint: strings.Repeat("x", 8<<20)}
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

// Each restart needs the vote of the member that restarted before it. Too few servers run for a new epoch to be founded.
func TestMembersRejoinWhateverTheirDisks(t *testing.T) {
	p := runningPlane(t, 3)
	rollBack := p.save(1)
	for _, s := range p.servers[:2] {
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
			if identityOf(p.leader().(*session).etcd.Server, p.members[i].address).IsLearner {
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
	healthy, stuck := p.members[0].get(), p.members[1].get().(*session).archive
	stuck.mu.Lock()
	unstick := sync.OnceFunc(stuck.mu.Unlock)
	defer unstick()
	p.eventually("committing", func() error {
		if err := healthy.Append(3, p.deltas[1]); err == nil {
			t.Fatal("a version on one disk was acknowledged")
		}
		if v, _, err := healthy.(*session).head(); v != 3 {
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

// A member joins as a learner, which never calls an election and so never forgets its leader.
func TestAJoiningMemberLeavesAnEpochWhoseVotersHaveGone(t *testing.T) {
	for delay := 300 * time.Millisecond; delay < 650*time.Millisecond; delay += 30 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			p := runningPlane(t, 3)
			p.stop(2)
			p.expectConfig(0, 1)
			p.start(2)
			time.Sleep(delay)
			p.stop(0, 1)
			p.start(0, 1)
			p.expectConfig(0, 1, 2)
		})
	}
}
