package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/store/records"
)

func TestARevocationIsNotConfirmedWhileMostServersTakeTheKey(t *testing.T) {
	s := scripted(t, 6, time.Hour, "b")
	key := s.makeKey(t, api.CreateKey{Name: "team", Write: []string{"b"}})
	rest := s.nonOwners()[1:]
	s.cutApart(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(rest, n) })...)
	for _, try := range []string{"the command", "its repeat"} {
		var err error
		s.outside.Do(time.Minute, func() { _, err = s.operator().RevokeKey(key.ID.String()) })
		if err == nil || !strings.Contains(err.Error(), "may go on taking it") {
			t.Errorf("%s: %v", try, err)
		}
	}
	if s.config.Key(key.ID) != nil {
		t.Error("the key is not revoked")
	}
}

func TestARevocationIsConfirmedOnlyOnceTheServersOutOfReachRefuseTheKey(t *testing.T) {
	s := scripted(t, 7, time.Hour, "b")
	key := s.makeKey(t, api.CreateKey{Name: "team", Write: []string{"b"}})
	others := s.nonOwners()
	owners := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(others, n) })
	write := func() error { return s.tryFor(owners[0], s.arrive(owners[0], key), putOf("b", "f", 1)) }
	if err := write(); err != nil {
		t.Fatal(err)
	}
	s.cutApart(owners...)
	s.commandAndRun(t, 0, func(c *admin.Client) error { _, err := c.EndKey(key.ID.String()); return err })
	if write() == nil {
		t.Error("the key writes after the command has returned")
	}
}

func TestAServerThatWasReplacedDoesNotCountAmongMostServers(t *testing.T) {
	s := scriptedWith(t, 4, config.Settings{LookBack: time.Second, RenewEvery: time.Hour, Grace: 2 * time.Second, ReplaceAfter: 3 * time.Second, ReplaceRoutes: 8}, "b")
	s.kill(s.nodes[3])
	s.Run(2 * time.Minute)
	s.stopLedger()
	s.kill(s.nodes[2])
	for range 10 {
		s.Run(3 * time.Second)
		s.do(t, s.nodes[0], recent)
	}
}

// inZones has a bucket, and servers that take turns among some zones.
func inZones(t *testing.T, servers, zones int) *sim {
	w := newWorld(t, 1)
	s := newSim(w, profile{servers: servers, zones: zones, controls: 1, syncTime: ms, settings: config.DefaultSettings(),
		tuning: records.Tuning{SegmentSize: 64 << 10, Reserve: 256 << 10}})
	s.startControlPlane()
	s.startNodes()
	s.do(t, s.nodes[0], func(c *session) error { return c.CreateBucket("b") })
	return s
}

// lopsided has four servers in three zones, and returns the two that share one, and the others.
func lopsided(t *testing.T) (s *sim, large, small []*node) {
	s = inZones(t, 4, 3)
	return s, []*node{s.nodes[0], s.nodes[3]}, s.nodes[1:3]
}

func TestTwoZonesOfThreeTakeKeysWithNoControlPlane(t *testing.T) {
	s, large, small := lopsided(t)
	s.stopLedger()
	for _, n := range large {
		s.kill(n)
	}
	for range 20 {
		s.Run(3 * time.Second)
		s.do(t, small[0], recent)
	}
}

func TestARevocationIsNotConfirmedWhileTwoZonesOfThreeTakeTheKey(t *testing.T) {
	s, _, small := lopsided(t)
	key := s.makeKey(t, api.CreateKey{Name: "team", Write: []string{"b"}})
	s.cutApart(small...)
	var err error
	s.outside.Do(time.Minute, func() { _, err = s.operator().RevokeKey(key.ID.String()) })
	if err == nil || !strings.Contains(err.Error(), "may go on taking it") {
		t.Error(err)
	}
}

// revokeBehindACut cuts off four of seven servers, lets the fleet change, and revokes a key. It returns an error if the command
// succeeds, since the four still take the key.
func revokeBehindACut(t *testing.T, change func(*sim)) error {
	s := scripted(t, 7, time.Hour, "b")
	return s.revokeAfter(t, func() {
		s.cutApart(s.nodes[:4]...)
		s.Run(5 * time.Second)
		change(s)
	})
}

// revokeAfter revokes a key after a cut that leaves the second server among most servers. It returns an error if the command succeeds.
func (s *sim) revokeAfter(t *testing.T, cut func()) error {
	key := s.makeKey(t, api.CreateKey{Name: "team", Write: []string{"b"}})
	s.do(t, s.nodes[0], putOf("b", "f", 50_000))
	s.Run(5 * time.Second)
	cut()
	var err error
	s.outside.Do(time.Minute, func() { _, err = s.operator().RevokeKey(key.ID.String()) })
	s.Run(time.Minute)
	s.do(t, s.nodes[1], recent)
	if err == nil {
		return errors.New("the revocation is confirmed, and most servers take the key")
	}
	if !strings.Contains(err.Error(), "may go on taking it") {
		t.Fatal(err)
	}
	return nil
}

func orderDrain(t *testing.T, s *sim, server string, in time.Duration) {
	s.commandAndRun(t, 10*time.Second, func(c *admin.Client) error {
		_, err := c.Drain(api.Drain{Order: api.Order{In: in}, Server: server})
		return err
	})
}

// addHolders adds servers, which take the slots of one that is within reach.
func addHolders(t *testing.T, s *sim) {
	for range 4 {
		s.addNode()
	}
	orderDrain(t, s, "s7", 0)
}

func TestARevocationCountsTheServersAsThoseThatAreCutOffDo(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *sim){
		"after an order to drain one": func(t *testing.T, s *sim) { orderDrain(t, s, "s1", time.Hour) },
		"after others have joined":    addHolders,
	} {
		t.Run(name, func(t *testing.T) {
			if err := revokeBehindACut(t, func(s *sim) { change(t, s) }); err != nil {
				t.Error(err)
			}
		})
	}
}

func (s *sim) changeController() {
	restart := s.killMember(s.controller())
	restart()
	s.Run(time.Minute)
}

func (s *sim) rebootEach(nodes ...*node) {
	for _, n := range nodes {
		s.kill(n)
		s.boot(n)
		s.await("the boot", time.Minute, n.serving)
	}
}

func TestANewControllerConfirmsNoRevocationThatTheFormerMajorityHasMissed(t *testing.T) {
	if err := revokeBehindACut(t, func(s *sim) {
		addHolders(t, s)
		s.changeController()
	}); err != nil {
		t.Error(err)
	}
}

func TestNoChangeOfTheFleetConfirmsARevocationThatMostServersHaveMissed(t *testing.T) {
	for name, fleet := range map[string]func(*testing.T) (s *sim, cut func()){
		"a drained server returns": func(t *testing.T) (*sim, func()) {
			s := inZones(t, 6, 1)
			return s, func() {
				orderDrain(t, s, "s6", 0)
				s.Run(2 * time.Minute)
				s.cutApart(s.nodes[:3]...)
				s.commandAndRun(t, 10*time.Second, func(c *admin.Client) error { return c.Undrain("s6") })
				s.Run(time.Minute)
			}
		},
		"the zones change": func(t *testing.T) (*sim, func()) {
			s := inZones(t, 5, 1)
			return s, func() {
				s.cutApart(s.nodes[:3]...)
				s.zones = 7
				s.rebootEach(s.nodes[3:]...)
			}
		},
		"the cut comes as servers join": func(t *testing.T) (*sim, func()) {
			s := scripted(t, 7, time.Hour, "b")
			return s, func() {
				for range 4 {
					s.addNode()
				}
				s.cutApart(s.nodes[:4]...)
				orderDrain(t, s, "s7", 0)
			}
		},
	} {
		for suffix, then := range map[string]func(*sim){"": func(*sim) {}, ", and then the controller": (*sim).changeController} {
			t.Run(name+suffix, func(t *testing.T) {
				s, cut := fleet(t)
				if err := s.revokeAfter(t, func() { cut(); then(s) }); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestARevocationIsConfirmedWhileTooFewServersAreDownToTakeTheKey(t *testing.T) {
	for name, fault := range map[string]func(*testing.T, *sim){
		"one, and nobody remembers it": func(_ *testing.T, s *sim) {
			s.kill(s.nodes[0])
			s.rebootEach(s.nodes[1:]...)
			s.changeController()
		},
		"a zone, with the controller": func(_ *testing.T, s *sim) {
			s.kill(s.nodes[0])
			s.kill(s.nodes[3])
			s.changeController()
		},
		"a zone, and then the fleet grows": func(t *testing.T, s *sim) {
			s.kill(s.nodes[0])
			s.kill(s.nodes[3])
			s.addNode()
			s.addNode()
			orderDrain(t, s, "s5", 0)
			s.changeController()
		},
		"one, beside one that was drained": func(t *testing.T, s *sim) {
			orderDrain(t, s, "s2", 0)
			s.Run(2 * time.Minute)
			s.kill(s.nodes[0])
			s.kill(s.nodes[1])
			s.rebootEach(s.nodes[2:]...)
			s.changeController()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := inZones(t, 6, 3)
			key := s.makeKey(t, api.CreateKey{Name: "team", Write: []string{"b"}})
			s.do(t, s.nodes[0], putOf("b", "f", 50_000))
			s.Run(10 * time.Second)
			fault(t, s)
			s.revoke(key)
			if err := s.Err(); err != nil || s.config.Key(key.ID) != nil {
				t.Errorf("the key is not revoked: %v", err)
			}
		})
	}
}

// The servers that died first may still have a config in which they are most, and every process that knew better has ended.
func TestARevocationWaitsForTheDrainOfServersThatNobodyRemembers(t *testing.T) {
	s := inZones(t, 6, 3)
	first, second := s.makeKey(t, api.CreateKey{Name: "first", Admin: true}), s.makeKey(t, api.CreateKey{Name: "second", Admin: true})
	s.kill(s.nodes[0])
	s.kill(s.nodes[3])
	s.rebootEach(s.nodes[1], s.nodes[2], s.nodes[4], s.nodes[5])
	s.changeController()
	var err error
	s.outside.Do(time.Minute, func() { _, err = s.operator().RevokeKey(first.ID.String()) })
	if err == nil || !strings.Contains(err.Error(), "reconnect s1, s4,") {
		t.Errorf("before the drain: %v", err)
	}
	orderDrain(t, s, "s1", 0)
	s.Run(2 * time.Minute)
	s.revoke(second)
	if err := s.Err(); err != nil {
		t.Errorf("after the drain: %v", err)
	}
}

// writeOff gives up on the four servers of revokeBehindACut, which drains them.
func writeOff(t *testing.T, s *sim) {
	names := []string{"s1", "s2", "s3", "s4"}
	s.commandAndRun(t, 10*time.Second, func(c *admin.Client) error {
		_, err := c.Salvage(api.Salvage{Servers: names, Confirm: true})
		return err
	})
	s.Run(2 * time.Minute)
	s.commandAndRun(t, 0, func(c *admin.Client) error {
		status, err := c.Status()
		if err == nil && len(status.Servers) != len(s.nodes)-len(names) {
			return fmt.Errorf("the salvage has left %d servers", len(status.Servers))
		}
		return err
	})
}

func TestARevocationCountsAServerThatWasDrainedBehindTheCut(t *testing.T) {
	if err := revokeBehindACut(t, func(s *sim) {
		writeOff(t, s)
		s.commandAndRun(t, 10*time.Second, func(c *admin.Client) error { return c.Undrain("s4") })
		s.changeController()
	}); err != nil {
		t.Error(err)
	}
}

// takeNames gives new machines the names of servers that are cut off, and that they cannot reach either.
func takeNames(s *sim, cutOff []*node, taken int) {
	for _, n := range cutOff[:taken] {
		for _, other := range cutOff {
			s.net.Cut("new-"+n.name, other.name)
			s.net.Cut(other.name, "new-"+n.name)
		}
		s.await("the new machine's boot", time.Minute, s.claimName(n, "new-"+n.name))
	}
}

func TestARevocationCountsAProcessWhoseNameWasTakenBehindTheCut(t *testing.T) {
	for _, taken := range []int{1, 3} {
		if err := revokeBehindACut(t, func(s *sim) { takeNames(s, s.nodes[:4], taken) }); err != nil {
			t.Errorf("with %d names taken: %v", taken, err)
		}
	}
}
