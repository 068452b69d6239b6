package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/store/records"
)

// revokeBut revokes a key, and checks that exactly the named servers have not confirmed it.
func (s *sim) revokeBut(t *testing.T, key *config.Key, unconfirmed ...string) (r *api.Revoked) {
	t.Helper()
	var err error
	s.outside.Do(time.Minute, func() { r, err = s.operator().RevokeKey(key.ID.String()) })
	if err != nil || s.config.Key(key.ID) != nil {
		t.Fatalf("the key is not revoked: %v", err)
	}
	if !slices.Equal(slices.Sorted(slices.Values(r.Unconfirmed)), unconfirmed) || r.Everywhere != (len(unconfirmed) == 0) {
		t.Fatalf("%v have not confirmed, and the command says %+v", unconfirmed, r)
	}
	return r
}

func TestARevocationNamesTheServersThatHaveNotConfirmedIt(t *testing.T) {
	for cut := 1; cut <= 4; cut++ {
		s := inZones(t, 6)
		key := s.makeKey(t, api.CreateKey{Name: "team", Write: []string{"b"}})
		for _, n := range s.nodes[:cut] {
			s.kill(n)
		}
		names := []string{"s1", "s2", "s3", "s4", "s5", "s6"}
		if r := s.revokeBut(t, key, names[:cut]...); r.Repeated || !slices.Equal(slices.Sorted(slices.Values(r.Confirmed)), names[cut:]) {
			t.Errorf("with %d down: %+v", cut, r)
		}
		s.revokeBut(t, key, names[:cut]...)
		for _, n := range s.nodes[:cut] {
			s.boot(n)
			s.await("the boot", time.Minute, n.serving)
		}
		if r := s.revokeBut(t, key); !r.Repeated {
			t.Errorf("the repeat: %+v", r)
		}
	}
}

func TestAServerThatAnswersWithAnOldConfigHasNotConfirmedARevocation(t *testing.T) {
	s := inZones(t, 6)
	key := s.makeKey(t, api.CreateKey{Name: "team", Write: []string{"b"}})
	s.net.Meddle = func(p *world.Packet) { p.Reset = p.Reset || p.From == "s1" && p.Request.Watch != nil }
	s.Run(5 * time.Second) // its last watch ends
	if r := s.revokeBut(t, key, "s1"); len(r.Unreachable) > 0 {
		t.Errorf("it was not reached: %+v", r)
	}
}

func TestAKeyLapsesOnAFewServersThatARevocationHasNotReached(t *testing.T) {
	s := scripted(t, 7, time.Hour, "b")
	key := s.makeKey(t, api.CreateKey{Name: "team", Write: []string{"b"}})
	others := s.nonOwners()
	owners := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(others, n) })
	write := func() error { return s.tryFor(owners[0], s.arrive(owners[0], key), putOf("b", "f", 1)) }
	if err := write(); err != nil {
		t.Fatal(err)
	}
	s.cutApart(owners...)
	s.revoke(key)
	s.Run(api.KeysTrustedFor)
	if write() == nil {
		t.Error("the key writes after it should have lapsed")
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

// inZones has a bucket, and servers that take turns among three zones.
func inZones(t *testing.T, servers int) *sim {
	w := newWorld(t, 1)
	s := newSim(w, profile{servers: servers, zones: 3, controls: 1, syncTime: ms, settings: config.DefaultSettings(),
		tuning: records.Tuning{SegmentSize: 64 << 10, Reserve: 256 << 10}})
	s.startControlPlane()
	s.startNodes()
	s.do(t, s.nodes[0], func(c *session) error { return c.CreateBucket("b") })
	return s
}

// lopsided has four servers in three zones, and returns the two that share one, and the others.
func lopsided(t *testing.T) (s *sim, large, small []*node) {
	s = inZones(t, 4)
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

func TestNoChangeOfTheFleetConfirmsARevocationThatMostServersHaveMissed(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *sim){
		"none":                 func(*testing.T, *sim) {},
		"one is to be drained": func(t *testing.T, s *sim) { orderDrain(t, s, "s1", time.Hour) },
		"others join":          addHolders,
		"the zones change":     func(_ *testing.T, s *sim) { s.zones = 7; s.rebootEach(s.nodes[4:]...) },
		"they are written off": writeOff,
		"one is taken back after that": func(t *testing.T, s *sim) {
			writeOff(t, s)
			s.commandAndRun(t, 10*time.Second, func(c *admin.Client) error { return c.Undrain("s4") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := scripted(t, 7, time.Hour, "b")
			key := s.makeKey(t, api.CreateKey{Name: "team", Write: []string{"b"}})
			s.cutApart(s.nodes[:4]...)
			s.Run(5 * time.Second)
			change(t, s)
			s.changeController()
			s.revokeBut(t, key, "s1", "s2", "s3", "s4")
		})
	}
}

func TestARevocationIsNotConfirmedWhileOneServerBehindTheCutKeepsItsName(t *testing.T) {
	s := scripted(t, 7, time.Hour, "b")
	key := s.makeKey(t, api.CreateKey{Name: "team", Write: []string{"b"}})
	cutOff := s.nodes[:4]
	s.cutApart(cutOff...)
	s.Run(5 * time.Second)
	for _, n := range cutOff[:3] {
		s.await("the new machine's boot", time.Minute, s.claimName(n, "new-"+n.name))
	}
	s.revokeBut(t, key, "s4")
}

func TestARevocationNamesADrainedServerAndDoesNotWaitForIt(t *testing.T) {
	s := inZones(t, 6)
	key := s.makeKey(t, api.CreateKey{Name: "team", Write: []string{"b"}})
	orderDrain(t, s, "s6", 0)
	s.Run(2 * time.Minute)
	s.kill(s.nodes[5])
	s.changeController()
	if r := s.revokeBut(t, key); !slices.Equal(r.Drained, []string{"s6"}) || len(r.Confirmed) != 5 {
		t.Errorf("%+v", r)
	}
}

// writeOff gives up on the first four servers, which drains them.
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
