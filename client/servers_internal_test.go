package client

import (
	"fmt"
	"testing"
)

func TestSwampedOwnersHaveFewStandIns(t *testing.T) {
	var endpoints []string
	for i := range 100 {
		endpoints = append(endpoints, fmt.Sprintf("http://s%d:9000", i))
	}
	p, err := newPool(t.Context(), nil, endpoints)
	if err != nil {
		t.Fatal(err)
	}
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
