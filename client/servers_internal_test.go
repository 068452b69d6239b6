package client

import (
	"fmt"
	"testing"
)

func hundredServers(t *testing.T) *pool {
	var endpoints []string
	for i := range 100 {
		endpoints = append(endpoints, fmt.Sprintf("http://s%d:9000", i))
	}
	p, err := newPool(t.Context(), nil, endpoints)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestSwampedOwnersHaveFewStandIns(t *testing.T) {
	p := hundredServers(t)
	owners := []*server{p.all[7], p.all[40], p.all[99]}
	for _, s := range owners {
		s.suspect.Store(true)
	}
	chosen := map[*server]bool{}
	for range 300 {
		s := p.choose(owners, func(*server) bool { return false })
		s.inFlight.Add(1)
		chosen[s] = true
	}
	if len(chosen) != 3 || chosen[owners[0]] {
		t.Fatalf("the calls went to %d servers", len(chosen))
	}
}

func TestAKeyStaysWithOneOwnerUnlessThatIsBusyOrSick(t *testing.T) {
	p, err := newPool(t.Context(), nil, []string{"http://a:9000", "http://b:9000", "http://c:9000"})
	if err != nil {
		t.Fatal(err)
	}
	choose := func(key string) *server { return p.chooseFor(key, p.all, func(*server) bool { return false }) }
	favourite, used := choose("k"), map[*server]bool{}
	for i := range 100 {
		used[choose(fmt.Sprint(i))] = true
		if choose("k") != favourite {
			t.Fatal("the key changes servers for no reason")
		}
	}
	if len(used) != len(p.all) {
		t.Errorf("the keys use %d servers", len(used))
	}
	favourite.inFlight.Store(favouritesLead + 1)
	if choose("k") == favourite {
		t.Error("it stays with a busy server")
	}
	favourite.inFlight.Store(0)
	favourite.suspect.Store(true)
	if choose("k") == favourite {
		t.Error("it stays with a sick server")
	}
}

func TestAFewOtherServersRelieveSwampedOwners(t *testing.T) {
	p := hundredServers(t)
	owners, chosen := []*server{p.all[7], p.all[40], p.all[99]}, map[*server]bool{}
	for calls := 1; calls <= 3000; calls++ {
		s := p.chooseFor(fmt.Sprint(calls), owners, func(*server) bool { return false })
		s.inFlight.Add(1)
		chosen[s] = true
		if calls <= 48 && len(chosen) > len(owners) {
			t.Fatalf("call %d left its owners", calls)
		}
	}
	if held := owners[0].inFlight.Load(); held > 750 || len(chosen) > 15 {
		t.Errorf("an owner has %d calls, and they went to %d servers", held, len(chosen))
	}
}
