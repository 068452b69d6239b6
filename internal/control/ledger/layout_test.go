package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/proto/config"
)

// eachFleet yields every way to put five servers in up to three zones and on up to three hosts. A host may span zones.
func eachFleet(yield func([]*config.Server) bool) {
	const size, places = 5, 9
	var grow func(servers []*config.Server, least int) bool
	grow = func(servers []*config.Server, least int) bool {
		if len(servers) == size {
			return yield(servers)
		}
		for place := least; place < places; place++ {
			s := &config.Server{ID: config.ServerID(len(servers)), Zone: fmt.Sprint("z", place/3), Address: fmt.Sprintf("h%d:%d", place%3, len(servers))}
			if !grow(append(servers, s), place) {
				return false
			}
		}
		return true
	}
	grow(nil, 0)
}

func describeFleet(servers []*config.Server) (text string) {
	for _, s := range servers {
		text += s.Zone + "/" + s.Address + " "
	}
	return text
}

func TestNoSingleFaultHoldsAVersionBack(t *testing.T) {
	faults := []struct {
		placeOf func(*config.Server) string
		among   int
	}{{func(s *config.Server) string { return s.Address }, 3}, {(*config.Server).Host, 2}, {(*config.Server).ZoneKey, 3}}
	for servers := range eachFleet {
		for _, fault := range faults {
			places := map[string]bool{}
			for _, s := range servers {
				places[fault.placeOf(s)] = true
			}
			for down := range places {
				if len(places) >= fault.among && !(electorate{voters: servers}).canShow(func(s *config.Server) bool { return fault.placeOf(s) != down }) {
					t.Fatalf("%swithout %s", describeFleet(servers), down)
				}
			}
		}
	}
}

func TestServersThatVouchIncludeOneThatHasNotedEachVersion(t *testing.T) {
	for servers := range eachFleet {
		var showing, vouching []int
		for set := range 1 << len(servers) {
			in := func(s *config.Server) bool { return set>>s.ID&1 != 0 }
			if (electorate{voters: servers}).canShow(in) {
				showing = append(showing, set)
			}
			if (electorate{voters: servers}).canStart(in) {
				vouching = append(vouching, set)
			}
		}
		for _, set := range vouching {
			if slices.ContainsFunc(showing, func(noted int) bool { return noted&set == 0 }) {
				t.Fatalf("%s: the set %b vouches", describeFleet(servers), set)
			}
		}
	}
}

func TestTwoHostsOfThreeVouchHoweverLargeTheThirdIs(t *testing.T) {
	var servers []*config.Server
	for _, host := range strings.Split("aaabc", "") {
		servers = append(servers, &config.Server{Address: host + ":1"})
	}
	if !(electorate{voters: servers}).canStart(func(s *config.Server) bool { return s.Host() != "a" }) {
		t.Error("they do not")
	}
}

func TestTheConfigChangesWithoutAMachineThatHasAMemberAndHalfOfTheServers(t *testing.T) {
	p := newPlane(t, 3)
	for _, s := range p.servers[:2] {
		s.address = strings.Replace(s.address, "127.0.0.1", "localhost", 1)
	}
	p.run()
	p.stop(2)
	p.servers[0].stop()
	p.servers[1].stop()
	p.append(1)
	p.expectConfig(0, 1)
}

func TestAMemberRestartsWhileTheLargestZoneIsDown(t *testing.T) {
	p := runningPlane(t, 3)
	// Three more servers, of which none runs, make the first zone four of seven.
	var d config.Delta
	for i, zone := range strings.Split("abccaaa", "") {
		d.Boots = append(d.Boots, config.Boot{Name: fmt.Sprint("s", i+1), Zone: zone, Address: fmt.Sprint("127.0.0.1:no port ", i)})
		if i < len(p.servers) {
			d.Boots[i].Address = p.servers[i].address
		}
	}
	p.appendDelta(d.Encode())
	p.expectConfig(0, 1, 2)
	p.teach(0, 1, 2, 3)
	p.servers[0].stop()
	p.stop(1, 2)
	p.start(1)
	p.append(1)
	p.expectConfig(0, 1)
}

func TestRebootedMembersWaitForNoServerThatWasReplaced(t *testing.T) {
	p := runningPlane(t, 3)
	// A fifth server, which never runs, is replaced by the third. Then the fourth fails to come back.
	p.appendDelta((&config.Delta{Boots: []config.Boot{{Name: "s5", Address: "no port"}}}).Encode())
	p.appendDelta((&config.Delta{CreateGroups: []config.NewGroup{{Holders: []config.ServerID{1, 2, 5}}}}).Encode())
	g := slices.Collect(p.config.Groups())[0].ID
	p.appendDelta((&config.Delta{MoveSlots: []config.SlotMove{{Group: g, Slot: 2, To: 3}}, GiveUpMembers: []config.GroupMember{{Group: g, Server: 5}}}).Encode())
	p.appendDelta((&config.Delta{CompleteGroups: []config.GroupEpoch{{Group: g, Epoch: p.config.Group(g).Epoch}}}).Encode())
	p.expectConfig(0, 1, 2)
	p.stop(0, 1, 2)
	p.servers[3].stop()
	p.start(0, 1, 2)
	p.expectConfig(0, 1, 2)
}

func TestAMemberJoinsWhileAVersionWaitsForNotes(t *testing.T) {
	p := runningPlane(t, 3)
	p.stop(2)
	p.stopServers(0, 1, 2)
	shown := p.config
	p.holdBack()
	p.config = shown
	p.start(2)
	p.expectConfig(0, 1, 2)
}

// The first zone has s1 and s4, and so s2 and s3 outweigh it.
func TestTheConfigChangesWithOneFaultBesideAServerThatARedeployHasStopped(t *testing.T) {
	p := runningPlane(t, 3)
	d := config.Delta{Redeploy: &config.Redeploy{Driver: 1, Turns: []config.Turn{{Server: 2, Stage: config.Stopping, Excused: true}}}}
	for i, zone := range strings.Split("abca", "") {
		d.Boots = append(d.Boots, config.Boot{Name: fmt.Sprint("s", i+1), Zone: zone, Address: p.servers[i].address})
	}
	p.appendDelta(d.Encode())
	p.expectConfig(0, 1, 2)
	p.teach(0, 1, 2, 3)
	rollBack := p.save(0, 1, 2)
	p.stopServers(1, 2)
	p.append(1)
	p.expectConfig(0, 1, 2)
	p.teach(0, 3)

	// The other two know nothing of that version, so they cannot vouch for members with old disks.
	p.stop(0, 1, 2)
	rollBack()
	p.stopServers(0, 3)
	p.startServer(1)
	p.startServer(2)
	p.start(0, 1, 2)
	p.expectRefusal("most servers must answer")
	p.startServer(0)
	p.expectConfig(0, 1, 2)
}
