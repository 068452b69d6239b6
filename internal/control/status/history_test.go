package status

import (
	"errors"
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/config"
)

func TestAnUpgradedClusterTellsThatItHasGoneBack(t *testing.T) {
	upgraded := config.Config{Version: 5, Cluster: config.ClusterID{Random: 1}}
	founded := config.Config{Version: 5, Cluster: config.ClusterID{Random: 1}, Founded: config.FoundedFormat}
	for name, test := range map[string]struct {
		config   *config.Config
		since    config.Point
		wentBack bool
	}{
		"unchanged":        {&upgraded, upgraded.Point(), false},
		"back":             {&upgraded, config.Point{Cluster: 1, Version: 6}, true},
		"to before its id": {&upgraded, config.Point{Cluster: 2, Version: 5}, true},
		"a successor":      {&founded, config.Point{Cluster: 2, Version: 6}, false},
	} {
		if got := historySince(test.config, test.since.String()); got.WentBack != test.wentBack {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestAPointFromBeforeTheClustersIdIsNoRollback(t *testing.T) {
	upgraded := config.Config{Version: 5, Cluster: config.ClusterID{Random: 1}}
	var broken error
	if historySince(&upgraded, config.Point{Version: 4}.String()).WentBack {
		broken = errors.New("it is taken for one")
	}
	known.Bug(t, broken)
}
