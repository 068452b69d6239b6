package server

import (
	"slices"
	"strconv"
	"testing"

	"baton.example/baton/internal/proto/config"
)

func TestTheDiskCheckAsksEveryoneOrItsKeepersAndThoseWhoShareARoute(t *testing.T) {
	for servers, want := range map[int]int{askAllUpTo: askAllUpTo - 1, askAllUpTo + 1: 3 + mostKeepers} { // server 2 is both
		d := config.Delta{
			CreateBuckets: []config.NewBucket{{Name: "a", Owners: config.Owners{1, 2, 3}}, {Name: "b", Owners: config.Owners{4, 5, 6}}},
			Fix:           []config.Fix{{Route: 1, Owners: config.Owners{3, 7, 8}}},
		}
		for i := range servers {
			d.Boots = append(d.Boots, config.Boot{Name: strconv.Itoa(i)})
		}
		cfg, _, err := new(config.Config).Apply(d.Encode())
		if err != nil {
			t.Fatal(err)
		}
		asked := witnesses(cfg, 1)
		for _, id := range []config.ServerID{2, 3, 7, 8, 14, 89} {
			if len(asked) != want || !slices.Contains(asked, cfg.Server(id)) {
				t.Errorf("of %d servers it asks %d, and must ask %d with server %d among them", servers, len(asked), want, id)
			}
		}
	}
}
