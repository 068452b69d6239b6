package orders

import (
	"testing"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

func TestAnUpgradedClusterLacksNothingThatItMayHaveRemoved(t *testing.T) {
	export := api.Export{Buckets: []api.Bucket{{Quota: api.Quota{Bucket: "deleted", MaxFiles: 5}}}}
	for name, test := range map[string]struct {
		config *config.Config
		want   bool
	}{
		"new":      {&config.Config{Format: config.FoundedFormat, Founded: config.FoundedFormat}, true},
		"upgraded": {&config.Config{Format: config.FoundedFormat}, false},
	} {
		if lacks, err := Lacks(test.config, export); err != nil || *lacks != test.want {
			t.Errorf("%s: got %v and %v, want %v", name, *lacks, err, test.want)
		}
	}
}
