package changes

import (
	"fmt"
	"testing"

	"baton.example/baton/internal/proto/config"
)

// passOver returns a pass that has judged a config of so many buckets once, and a function that judges it again.
func passOver(t testing.TB, buckets int) (*pass, func(unread map[config.RouteID]bool)) {
	delta := config.Delta{Boots: []config.Boot{
		{Name: "a", Address: "a", Intact: true}, {Name: "b", Address: "b", Intact: true},
		{Name: "c", Address: "c", Intact: true},
	}}
	for i := range buckets {
		bucket := config.NewBucket{Name: fmt.Sprint(i), Owners: config.Owners{1, 2, 3}}
		delta.CreateBuckets = append(delta.CreateBuckets, bucket)
	}
	cfg, _, err := new(config.Config).Apply(delta.Encode())
	if err != nil {
		t.Fatal(err)
	}
	p, heard := &pass{config: cfg}, witness{reach: toHead}
	judge := func(unread map[config.RouteID]bool) {
		p.judge(newJudge(witnesses{heard, heard, heard}, cfg.Version, p.Sent+1), unread)
	}
	judge(nil)
	return p, judge
}

func TestACheckpointGrowsOnlyWithTheRoutesThatAreBehind(t *testing.T) {
	p, judge := passOver(t, 1000)
	judge(map[config.RouteID]bool{500: true})
	if len(p.Stretches) != 3 || p.resolved() != 1 {
		t.Errorf("with one route behind, the stretches are %v", p.Stretches)
	}
	judge(map[config.RouteID]bool{700: true})
	if len(p.Stretches) != 3 || p.resolved() != 2 {
		t.Errorf("with another route behind, the stretches are %v", p.Stretches)
	}
	judge(nil)
	if len(p.Stretches) != 1 || p.resolved() != 4 {
		t.Errorf("with none behind, the stretches are %v", p.Stretches)
	}
}

func BenchmarkJudging40000Buckets(b *testing.B) {
	_, judge := passOver(b, 40_000)
	for b.Loop() {
		judge(nil)
	}
}
