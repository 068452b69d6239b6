package status

import (
	"testing"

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
		"unchanged":         {&upgraded, upgraded.Point(), false},
		"back":              {&upgraded, config.Point{Cluster: 1, Version: 6}, true},
		"to before its id":  {&upgraded, config.Point{Cluster: 2, Version: 5}, true},
		"before it had one": {&upgraded, config.Point{Version: 4}, false},
		"a successor":       {&founded, config.Point{Cluster: 2, Version: 6}, false},
	} {
		if got := historySince(test.config, test.since.String()); got.WentBack != test.wentBack {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
