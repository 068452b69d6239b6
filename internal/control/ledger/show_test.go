package ledger

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"baton.example/baton/internal/control"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/wire"
)

func TestRebootedMembersKeepAVersionThatOnlyADeadServerHas(t *testing.T) {
	p := runningPlane(t, 3)
	p.teach(0, 1, 2, 3)
	rollBack := p.save(0, 1, 2)
	p.append(1)
	p.teach(3)
	p.stop(0, 1, 2)
	rollBack()
	p.servers[3].stop()
	p.start(0, 1, 2)
	p.expectRefusal("missing: s4")
	p.startServer(3)
	p.expectConfig(0, 1, 2)
}

// The member that both lists share is down, and no server has fetched anything from the new members.
func TestRemovedMembersFoundNothingBeforeAServerKnowsTheNewList(t *testing.T) {
	p, former, present := changedPlaneUntold(t)
	p.members = former
	p.start(1, 2)
	p.expectRefusal("has been removed")

	p.stop(1, 2)
	p.members = present
	p.start(0, 1, 2)
	p.expectConfig(0, 1, 2)
}

// The members were declared lost, but were only cut off. They learn of it from a server that they ask, or one that asks them.
func TestRunningMembersStopOnceTheyHearOfANewList(t *testing.T) {
	for _, asked := range []bool{false, true} {
		t.Run(fmt.Sprint("asked by a server: ", asked), func(t *testing.T) {
			p := runningPlane(t, 3)
			p.teach(0, 1, 2, 3)
			leader := p.leader().(*session)
			list := feed.List{Controls: config.Controls{Members: p.addresses()}.Then([]string{"a:1", "b:1", "c:1"}), Epoch: 1_000_000, After: p.config.Version}
			for _, s := range p.servers {
				_, _, err := askReceipt(p.client, s.address, feed.Receipt{List: list})
				must(0, err)
			}
			if asked {
				p.ask(leader.self, &wire.Request{Watch: &wire.Watch{}, Attachment: feed.Receipt{List: list}.Encode()})
			} else if leader.Append(p.config.Version+1, new(config.Delta).Encode()) == nil {
				t.Fatal("removed members have changed the config")
			}
			if err := context.Cause(leader.ctx); asked && !errors.Is(err, errReplaced) {
				t.Fatalf("its session has not ended for the new list: %v", err)
			}
		})
	}
}

// Members of format 4 may have shown a version that only the two silent servers have noted.
func TestMostServersAreNotEnoughUntilAnUpgradeHasEnded(t *testing.T) {
	p := newPlane(t, 3)
	p.format = quorumFormat - 1
	p.addServer("s5")
	p.run()
	p.stop(0, 1, 2)
	p.stopServers(3, 4)
	p.start(0, 1, 2)
	p.expectRefusal("the upgrade has not ended")
	p.startServer(3)
	p.expectConfig(0, 1, 2)
}

// One member was behind, and the other returns with an old disk.
func TestAMemberThatWasBehindVouchesForNoOldDisk(t *testing.T) {
	p := runningPlane(t, 3)
	p.teach(0, 1, 2, 3)
	rollBack := p.save(0)
	p.stop(1)
	p.append(1)
	p.teach(2, 3)
	p.servers[2].stop()
	p.servers[3].stop()
	p.stop(0, 2)
	rollBack()
	p.start(0, 1)
	p.expectRefusal("missing: s3")
	p.startServer(2)
	p.startServer(3)
	p.expectConfig(0, 1)
}

// holdBack writes a version that must not be shown, and returns once the members say why.
func (p *plane) holdBack() {
	p.t.Helper()
	delta, before := new(config.Delta).Encode(), p.config.Version
	p.eventually("holding the version back", func() error {
		err := p.leader().Append(before+1, delta)
		if err == nil {
			p.t.Fatal("it is shown")
		}
		if _, frozen := errors.AsType[control.FrozenError](err); frozen {
			return nil
		}
		return err
	})
	for _, m := range p.members {
		if l := m.get(); l != nil {
			if deltas, _, _ := l.Read(before, 0); len(deltas) > 0 {
				p.t.Fatal("it is shown to a reader")
			}
			if v, err := l.Latest(); err == nil && v != before {
				p.t.Fatalf("questions wait for version %d", v)
			}
		}
	}
	next, _, err := p.config.Apply(delta)
	p.config, p.deltas = must(next, err), append(p.deltas, delta)
}

// The absent servers could otherwise begin again without the version, beside members with old disks.
func TestAVersionWaitsForHalfOfTheServers(t *testing.T) {
	for name, mend := range map[string]func(*plane){
		"one returns": func(p *plane) { p.startServer(2) },
		"they are declared lost": func(p *plane) {
			must(Recover(p.t.Context(), p.client, p.addresses(), []string{"s1", "s2", "s3"}, func(string) {}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := runningPlane(t, 3)
			p.stopServers(0, 1, 2)
			p.holdBack()
			p.expectRefusal("missing: s3", "s1", "s2")
			mend(p)
			p.expectConfig(0, 1, 2)
			p.append(1)
		})
	}
}

func TestAServerNotesNothingForAnotherWhoseAddressItHas(t *testing.T) {
	p := runningPlane(t, 3)
	p.stopServers(0, 1, 2)
	p.ask(p.members[0].address, &wire.Request{Watch: &wire.Watch{Name: "s1", MovedTo: p.servers[3].address}})
	p.holdBack()
}

// A founder has read the servers' receipts, and will begin without whatever this epoch has them note from now on.
func TestAnEpochShowsNothingOnceTheNextIsAnnounced(t *testing.T) {
	p := runningPlane(t, 3)
	leader := p.leader().(*session)
	q := &inquiry{net: p.client, members: leader.members}
	must(q.fence(leader.archive.contents().history, p.config, leader.epoch+1))
	if leader.Append(p.config.Version+1, new(config.Delta).Encode()) == nil {
		t.Fatal("it is shown")
	}
	// That founder never begins, so the members must.
	p.eventually("founding again", func() error {
		if e := p.leader().(*session).epoch; e <= leader.epoch+1 {
			return fmt.Errorf("the epoch is %d", e)
		}
		return nil
	})
}

// BenchmarkChange times one change of the config. The servers are in this process, and have no disks.
func BenchmarkChange(b *testing.B) {
	for _, servers := range []int{6, 60, 250, 1000} {
		b.Run(fmt.Sprint(servers, " servers"), func(b *testing.B) {
			p := newPlaneOf(b, 3, servers)
			p.run()
			p.append(3)
			for _, s := range p.servers {
				s.asked.Store(0)
			}
			for b.Loop() {
				p.append(1)
			}
			var asked int64
			for _, s := range p.servers {
				asked += s.asked.Load()
			}
			b.ReportMetric(float64(asked)/float64(b.N), "receipts/op")
		})
	}
}

func TestServersMayMoveWhileAMemberIsDown(t *testing.T) {
	p := runningPlane(t, 3)
	p.stop(2)
	port, release, err := local.FreePorts(len(p.servers))
	must(0, err)
	defer release()
	for i, s := range p.servers {
		s.stop()
		s.address = fmt.Sprintf("127.0.0.1:%d", port+i)
		p.startServer(i)
		p.ask(p.members[i%2].address, &wire.Request{Watch: &wire.Watch{Name: fmt.Sprint("s", i+1), MovedTo: s.address}})
	}
	p.append(1)
	p.expectConfig(0, 1)
}

func TestAQuorumOfServersWeighsEachZoneTheSame(t *testing.T) {
	// Each letter is a server's zone, and a capital one answers.
	for fleet, want := range map[string]struct{ shows, starts bool }{
		"aBBB": {true, true}, "aaaaaBC": {true, true}, "AAAAAbc": {}, "AaA": {true, true}, "Aaa": {},
		"aaaBBBCCc": {true, true}, "aaBBCc": {shows: true}, "aaBbCc": {}, // a zone and one more, or two
		"AAbb": {shows: true}, "aaBB": {shows: true}, "aaaBB": {}, "AAAbb": {true, true}, // one of two zones
	} {
		var servers []*config.Server
		for _, zone := range strings.Split(fleet, "") {
			servers = append(servers, &config.Server{Name: zone, Zone: strings.ToUpper(zone), Address: "host:1"})
		}
		in := func(s *config.Server) bool { return s.Name == s.Zone }
		if (electorate{voters: servers}).canShow(in) != want.shows || (electorate{voters: servers}).canStart(in) != want.starts {
			t.Errorf("%s: want %+v", fleet, want)
		}
	}
}
