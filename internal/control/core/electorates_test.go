package core

import (
	"fmt"
	"slices"
	"testing"

	"baton.example/baton/internal/proto/config"
)

func TestElectoratesThatServersMayStillHave(t *testing.T) {
	var servers []*config.Server
	for id := range config.ServerID(7) {
		servers = append(servers, &config.Server{ID: id + 1, Zone: "z", Address: fmt.Sprintf("host%d:1", id)})
	}
	whole := []electorate{{1, nil}, {10, servers[:3]}, {20, servers}}
	type had = map[config.ServerID]config.Version
	for name, c := range map[string]struct {
		kept []electorate
		away had
		want []config.ServerID
	}{
		"most of today's":                 {whole, had{4: 25, 5: 25, 6: 25, 7: 25}, []config.ServerID{4, 5, 6, 7}},
		"most of an earlier one":          {whole, had{1: 19, 2: 0, 3: 25}, []config.ServerID{1, 2}},
		"one of them has moved on":        {whole, had{1: 19, 2: 20}, nil},
		"never most":                      {whole, had{1: 0, 6: 0, 7: 0}, nil},
		"two from before the history":     {whole[2:], had{6: 19, 7: 0}, []config.ServerID{6, 7}},
		"only one from before that point": {whole[2:], had{6: 20, 7: 0}, nil},
	} {
		if got := (&Electorates{kept: c.kept}).MayBeMost(c.away); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v, and not %v", name, got, c.want)
		}
	}
}

func TestASnapshotLeavesEarlierElectoratesUnknown(t *testing.T) {
	var e Electorates
	away := map[config.ServerID]config.Version{1: 1, 2: 1}
	e.Observe(&config.Config{Version: 1})
	e.Observe(&config.Config{Version: 2})
	if got := e.MayBeMost(away); got != nil {
		t.Errorf("with every version: %v", got)
	}
	e.Observe(&config.Config{Version: 9})
	if got := e.MayBeMost(away); len(got) != 2 {
		t.Errorf("after a snapshot: %v", got)
	}
}
