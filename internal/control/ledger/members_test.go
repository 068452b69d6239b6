package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/secret"
)

// nameMembers writes the list of members, as a new controller does.
func (p *plane) nameMembers() {
	p.appendDelta((&config.Delta{Controls: slices.Sorted(slices.Values(p.addresses()))}).Encode())
}

// changedPlane has gone from one list to another, which share only their first member. All members are stopped.
func changedPlane(t *testing.T) (p *plane, former, present []*testMember) {
	p, former, present = changedPlaneUntold(t)
	p.teach(0, 1, 2, 3)
	return p, former, present
}

// changedPlaneUntold is changedPlane before any server has the version that names the new list.
func changedPlaneUntold(t *testing.T) (p *plane, former, present []*testMember) {
	p = newPlane(t, 5)
	all := p.members
	t.Cleanup(func() { p.members = all })
	former, present = all[:3], []*testMember{all[0], all[3], all[4]}
	p.members = former
	p.run()
	p.nameMembers()
	p.teach(0, 1, 2, 3)
	p.stop(0, 1, 2)
	p.members = present
	p.start(0, 1, 2)
	p.nameMembers()
	p.eventually("inviting the servers to watch the new members", func() error {
		if slices.ContainsFunc(p.servers, func(s *testServer) bool { return !s.invited.Load() }) {
			return errors.New("some are not")
		}
		return nil
	})
	p.stop(0, 1, 2)
	return p, former, present
}

func TestRemovedMembersFoundNothing(t *testing.T) {
	p, former, present := changedPlane(t)
	p.members = former
	p.start(1, 2)
	p.expectRefusal("has been removed")
	p.stop(1, 2)
	p.wipe(1, 2)
	p.start(1, 2)
	p.expectRefusal("has been removed")

	p.members = present
	p.start(0, 1, 2)
	p.append(1)
	p.expectConfig(0, 1, 2)
}

func TestRemovedMembersReturnBesideAPresentOne(t *testing.T) {
	p, former, _ := changedPlane(t)
	p.members = former
	p.start(0, 1, 2)
	p.append(1)
	p.expectConfig(0, 1, 2)
}

func TestAChangeOfMembersDoesNotWaitForAServerThatHasLeft(t *testing.T) {
	p := runningPlane(t, 5)
	all := p.members
	defer func() { p.members = all }()
	p.appendDelta((&config.Delta{Leave: []config.Leaving{{Server: 4, At: 1}}}).Encode())
	p.expectConfig(0, 1, 2)
	p.servers[3].stop()
	p.stop(0, 1, 2, 3, 4)
	p.members = all[:3]
	p.start(0, 1, 2)
	p.expectConfig(0, 1, 2)
}

// Half of the servers have missed some versions, and confirm the members' old disks.
func TestRolledBackMembersWaitForTheServersWithTheNewerConfig(t *testing.T) {
	p := runningPlane(t, 3)
	p.teach(0, 1, 2, 3)
	rollBack := p.save(0, 1, 2)
	p.stopServers(0, 1)
	p.append(3)
	p.expectConfig(0, 1, 2)
	p.teach(2, 3)
	p.stop(0, 1, 2)
	rollBack()
	p.stopServers(2, 3)
	p.startServer(0)
	p.startServer(1)
	p.start(0, 1, 2)
	p.expectRefusal("most servers must answer")
	p.startServer(2)
	p.expectConfig(0, 1, 2)
}

func TestMembersBeginWithMostServers(t *testing.T) {
	for _, disks := range []string{"whole", "old", "empty"} {
		t.Run(disks, func(t *testing.T) {
			p := newPlane(t, 3)
			p.addServer("s5")
			p.run()
			rollBack := p.save(0, 1)
			p.append(2)
			p.teach(0)
			p.stop(0, 1, 2)
			switch disks {
			case "old":
				rollBack()
			case "empty":
				p.wipe(0, 1)
			}
			p.stopServers(3, 4)
			p.start(0, 1)
			p.expectConfig(0, 1)
			p.append(1)
		})
	}
}

func (p *plane) stopServers(servers ...int) {
	for _, i := range servers {
		p.servers[i].stop()
	}
}

func TestAnArchiveOpensWithTheNewSecretAlone(t *testing.T) {
	both := must(secret.Generate().Extended())
	path := filepath.Join(t.TempDir(), "config")
	for _, s := range []secret.Secret{both.All()[0], both, both.Newest()} {
		a, err := openArchive(path, clusterIDs(s), keyfile.RingOf(s, false), slog.New(slog.DiscardHandler), nil)
		if err != nil {
			t.Fatal(err)
		}
		a.close()
	}
}

func TestALeaderWhoseDiskHangsGivesWay(t *testing.T) {
	p := runningPlane(t, 3)
	hung := p.leader().(*session)
	returned := make(chan struct{})
	mend := sync.OnceFunc(func() { close(returned) })
	defer mend()
	go func() { _ = hung.archive.change(func(*contents) error { <-returned; return nil }) }()
	p.eventually("giving way", func() error {
		if !errors.Is(context.Cause(hung.ctx), errHangs) {
			return errors.New("it has not left")
		}
		return nil
	})
	p.append(2)
	if reply := p.ask(hung.self, &wire.Request{Latest: &wire.Latest{}}); reply.Problem != errHangs.Error() {
		t.Errorf("to `baton status` it answers %+v", reply)
	}

	// The other two need no word from it to begin again.
	others := slices.DeleteFunc([]int{0, 1, 2}, func(i int) bool { return p.members[i].address == hung.self })
	p.stop(others...)
	p.start(others...)
	p.append(1)
	mend()
	p.expectConfig(0, 1, 2)
}

func TestAMemberWithAnOldArchiveJoinsARebuiltEpoch(t *testing.T) {
	p := runningPlane(t, 3)
	for range 2 {
		p.stop(0, 1, 2)
		p.start(0, 1, 2)
		p.expectConfig(0, 1, 2)
	}
	p.stop(2)
	p.append(1)
	p.teach(0, 1, 2, 3)
	p.stop(0, 1)
	p.wipe(0, 1)
	p.start(0, 1)
	p.append(1)
	p.teach(0, 1, 2, 3)
	p.servers[3].stop()
	p.start(2)
	p.expectConfig(2, 0, 1)
	p.append(1)
}

// The time is synctest's, so a claim lapses exactly when it should, however the machine stalls.
func TestADeclarationDoesNotSilenceAServerWithANewerConfig(t *testing.T) {
	log := slog.New(slog.DiscardHandler)
	a := must(openArchive(filepath.Join(t.TempDir(), "config"), clusterIDs(secret.Generate()), keyfile.Ring{Plain: true}, log, nil))
	defer a.close()
	synctest.Test(t, func(t *testing.T) {
		m := &member{Options: Options{Log: log}, archive: a}
		m.wait()
		m.handle(&wire.Request{Watch: &wire.Watch{Have: 7}})
		for _, step := range []struct {
			after time.Duration
			heard config.Version
		}{{0, 7}, {relistenFor, 7}, {time.Nanosecond, 0}} {
			time.Sleep(step.after)
			if s := must(m.status([]string{"s2"})); s.Heard != step.heard {
				t.Fatalf("after another %v it has heard of version %d, not %d", step.after, s.Heard, step.heard)
			}
		}
	})
}

// The old addresses take connections and never answer, as is usual for those of another network.
func TestEveryProcessMayGetANewAddress(t *testing.T) {
	p := runningPlane(t, 3)
	p.nameMembers()
	p.teach(0, 1, 2, 3)
	p.stop(0, 1, 2)
	port, release, err := local.FreePorts(2*len(p.members) + len(p.servers))
	must(0, err)
	defer release()
	for i, m := range p.members {
		defer must(net.Listen("tcp", m.address)).Close()
		m.address = fmt.Sprintf("127.0.0.1:%d", port+2*i)
	}
	for i, s := range p.servers {
		s.stop()
		s.address = fmt.Sprintf("127.0.0.1:%d", port+2*len(p.members)+i)
		p.startServer(i)
	}
	p.start(0, 1, 2)
	callIn := func(i int) {
		p.eventually("calling in", func() error {
			watch := &wire.Watch{Have: p.config.Version, Name: fmt.Sprint("s", i+1), MovedTo: p.servers[i].address}
			_, err := call(p.client, p.members[i%3].address, &wire.Request{Watch: watch}, time.Minute)
			return err
		})
	}
	for i := range 3 {
		callIn(i)
	}
	p.expectRefusal("former members must be stopped")
	callIn(3)
	p.append(1)
	p.expectConfig(0, 1, 2)
}

// The first member reaches no server, since it knows only of one that is down.
func TestAnotherMemberFoundsIfTheFirstReachesNoServer(t *testing.T) {
	p := newPlane(t, 3)
	p.servers[3].stop()
	first := slices.MinFunc(p.members, func(a, b *testMember) int { return strings.Compare(a.address, b.address) })
	first.witness = p.servers[3].address
	p.start(0, 1, 2)
	p.append(1)
	p.expectConfig(0, 1, 2)
}
