package ledger

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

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
	p.reboot(0, 1, 2)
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
				_, _, err := note(p.client, s.address, feed.Note{List: list})
				must(0, err)
			}
			if asked {
				p.ask(leader.self, &wire.Request{Watch: &wire.Watch{}, Payload: feed.Note{List: list}.Encode()})
			} else if leader.Append(p.config.Version+1, new(config.Delta).Encode()) == nil {
				t.Fatal("removed members have changed the config")
			}
			if err := context.Cause(leader.ctx); asked && !errors.Is(err, errReplaced) {
				t.Fatalf("its session has not ended for the new list: %v", err)
			}
		})
	}
}

func TestOneMemberRebootsWhileAZoneIsDown(t *testing.T) {
	p := runningPlane(t, 3)
	p.teach(0, 1, 2, 3)
	p.servers[2].stop()
	p.servers[3].stop()
	p.stop(0, 1, 2)
	p.reboot(0)
	p.start(0, 1)
	p.expectConfig(0, 1)
	p.append(1)
}

// As above, but the member that has not rebooted was behind, and the other returns with an old disk.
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
	p.reboot(0)
	p.start(0, 1)
	p.expectRefusal("missing: s3")
	p.startServer(2)
	p.startServer(3)
	p.expectConfig(0, 1)
}

// The absent member and the absent servers could otherwise begin again without the version, beside one old disk.
func TestAVersionThatAMemberLacksWaitsForAQuorumOfServers(t *testing.T) {
	for name, mend := range map[string]func(*plane){"server": func(p *plane) { p.startServer(0) }, "member": func(p *plane) { p.start(2) }} {
		t.Run("until the return of a "+name, func(t *testing.T) {
			p := runningPlane(t, 3)
			p.stop(2)
			p.servers[0].stop()
			p.servers[1].stop()
			delta, before := new(config.Delta).Encode(), p.config.Version
			p.eventually("holding the version back", func() error {
				if p.leader().Append(before+1, delta) == nil {
					t.Fatal("it is shown")
				}
				if s, err := statusCommand().call(p.client, p.members[0].address, nil); !strings.Contains(s.Problem, "most servers must answer") {
					return fmt.Errorf("%+v: %w", s, err)
				}
				return nil
			})
			for _, m := range p.members[:2] {
				if l := m.get(); l != nil {
					if deltas, _, _ := l.Read(before, 0); len(deltas) > 0 {
						t.Fatal("it can be read")
					}
				}
			}
			mend(p)
			next, _, err := p.config.Apply(delta)
			p.config = must(next, err)
			p.expectConfig(0, 1)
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
		for _, m := range p.members[:2] {
			p.ask(m.address, &wire.Request{Watch: &wire.Watch{Name: fmt.Sprint("s", i+1), MovedTo: s.address}})
		}
	}
	p.append(1)
	p.expectConfig(0, 1)
}

func TestAQuorumOfServersWeighsEachZoneTheSame(t *testing.T) {
	// Each letter is a server's zone, and a capital one answers.
	for fleet, want := range map[string]bool{"aBBB": true, "aaaaaBC": true, "AAAAAbc": false, "AAaa": true, "aaAA": false, "AaA": true, "Aaa": false, "AaBbCc": true, "aAbBcC": false} {
		var servers []*config.Server
		for _, zone := range strings.Split(fleet, "") {
			servers = append(servers, &config.Server{Name: zone, Zone: strings.ToUpper(zone)})
		}
		in := func(s *config.Server) bool { return s.Name == s.Zone }
		if isQuorum(servers, in) != want || isQuorum(servers, func(s *config.Server) bool { return !in(s) }) == want {
			t.Errorf("of %s, those that answer must be a quorum: %v, and the others the opposite", fleet, want)
		}
	}
}
