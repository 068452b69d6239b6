package server

import (
	"strings"
	"testing"

	"baton.example/baton/internal/proto/config"
)

func TestWhatALostDiskWaitsFor(t *testing.T) {
	cfg, owners := new(config.Config), config.Owners{1, 2, 3}
	boot := func(name string, intact bool) config.Delta {
		return config.Delta{Boots: []config.Boot{{Name: name, Intact: intact}}}
	}
	renew := config.Delta{Fix: []config.Fix{{Route: 1, Owners: owners}}}
	second, third := []config.Progress{{Route: 1, Window: 2}}, []config.Progress{{Route: 1, Window: 3}}
	const noRecord = "no record"
	for i, step := range []struct {
		delta   config.Delta
		windows int
		refusal string
	}{
		{boot("s1", true), 0, noRecord},
		{boot("s2", true), 0, noRecord},
		{boot("s3", true), 0, noRecord},
		{config.Delta{CreateBuckets: []config.NewBucket{{Name: "a", Owners: owners}}}, 0, noRecord},
		{boot("s1", false), 0, "not settled"},
		{renew, 0, "not settled"},
		{config.Delta{Settle: second}, 1, ""},
		{config.Delta{AllPulled: second, Complete: second}, 0, ""},
		// A second disk is lost with the first. After the salvage, even a complete route may lack what they held.
		{boot("s1", false), 0, "not settled"},
		{boot("s2", false), 0, "not settled"},
		{config.Delta{WriteOff: []config.WriteOff{{Route: 1, Window: 2}}, Fix: renew.Fix}, 0, "salvage"},
		{config.Delta{Settle: third, AllPulled: third, Complete: third}, 0, "salvage"},
		{boot("s1", true), 0, "salvage"},
	} {
		var err error
		if cfg, _, err = cfg.Apply(step.delta.Encode()); err != nil {
			t.Fatalf("step %d: %v", i, err)
		}
		windows, err := windowsToCover(cfg, cfg.Server(1))
		if len(windows) != step.windows || (err == nil) != (step.refusal == "") || err != nil && !strings.Contains(err.Error(), step.refusal) {
			t.Errorf("step %d gives %v, %v", i, windows, err)
		}
	}
}
