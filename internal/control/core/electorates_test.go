package core

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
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

// observeBoots has five servers boot in version 1, and then each of the later boots in a version of its own.
func observeBoots(t *testing.T, later ...config.Boot) *Electorates {
	deltas := make([]config.Delta, 1)
	for id := 1; id <= 5; id++ {
		deltas[0].Boots = append(deltas[0].Boots, bootAt(id, "host", format.Newest))
	}
	for _, b := range later {
		deltas = append(deltas, config.Delta{Boots: []config.Boot{b}})
	}
	e, c := &Electorates{}, &config.Config{}
	for _, d := range deltas {
		var err error
		if c, _, err = c.Apply(d.Encode()); err != nil {
			t.Fatal(err)
		}
		e.Observe(c)
	}
	return e
}

func bootAt(id int, host string, speaks format.Level) config.Boot {
	return config.Boot{Name: fmt.Sprint("s", id), Address: fmt.Sprintf("%s%d:1", host, id), Formats: format.Range{Oldest: format.OldestPeer, Newest: speaks}}
}

func TestServersThatMayGoOnTakingKeys(t *testing.T) {
	type had = map[config.ServerID]config.Version
	older, moved := bootAt(1, "host", lapsingFormat-1), bootAt(1, "other", format.Newest)
	otherPort := bootAt(1, "host", format.Newest)
	otherPort.Address += "0"
	for name, c := range map[string]struct {
		boot config.Boot
		away had
		want []config.ServerID
	}{
		"an older program and one more":    {older, had{1: 2, 2: 2}, []config.ServerID{1, 2}},
		"an older program alone":           {older, had{1: 2}, nil},
		"an older program is within reach": {older, had{2: 2, 3: 2}, nil},
		"most with a displaced process":    {moved, had{2: 1, 3: 1}, []config.ServerID{2, 3}},
		"displaced on its own host":        {otherPort, had{2: 1, 3: 1}, []config.ServerID{2, 3}},
		"too few with a displaced process": {moved, had{2: 1}, nil},
		"one knows of its successor":       {moved, had{2: 1, 3: 2}, nil},
	} {
		if got := observeBoots(t, c.boot).MayBeMost(c.away); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v, and not %v", name, got, c.want)
		}
	}
}

func TestADisplacedProcessOfAnOlderProgramMayGoOnTakingKeys(t *testing.T) {
	e := observeBoots(t, bootAt(1, "host", lapsingFormat-1), bootAt(1, "other", format.Newest))
	var broken error
	if e.MayBeMost(map[config.ServerID]config.Version{2: 2}) == nil {
		broken = errors.New("the server that is cut off with it is not named")
	}
	known.Bug(t, broken)
}

func TestALoneServerOfAnOlderProgramIsNotMostAfterAnotherHasMoved(t *testing.T) {
	e := observeBoots(t, bootAt(1, "host", lapsingFormat-1), bootAt(3, "other", format.Newest))
	var broken error
	if named := e.MayBeMost(map[config.ServerID]config.Version{1: 3}); named != nil {
		broken = fmt.Errorf("%v may be most", named)
	}
	known.Bug(t, broken)
}
