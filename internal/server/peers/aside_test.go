package peers

import (
	"testing"
	"time"
)

func TestStepsAside(t *testing.T) {
	const quick, slow = time.Millisecond, 50 * time.Millisecond
	for name, test := range map[string]struct {
		was        bool
		own, peers lags
		want       bool
	}{
		"two hiccups":               {false, lags{quick, quick, quick, slow, slow}, lags{quick}, false},
		"most of the last are slow": {false, lags{slow, quick, slow, quick, slow}, lags{quick}, true},
		"all are slow":              {false, lags{slow, slow, slow}, lags{slow, slow}, false},
		"half of the peers are too": {false, lags{slow, slow, slow}, lags{quick, slow}, false},
		"a few of the peers are":    {false, lags{slow, slow, slow}, lags{quick, quick, slow}, true},
		"slower by a little":        {false, lags{slow / 3, slow / 3, slow / 3}, lags{quick}, false},
		"no peer answers":           {false, lags{slow, slow, slow}, nil, true},
		"it is mostly quick again":  {true, lags{slow, quick, quick, quick, quick, quick}, lags{quick}, true},
		"it is quick again":         {true, lags{quick, quick, quick}, lags{quick}, false},
		"the peers have slowed too": {true, lags{slow, slow, slow}, lags{slow}, false},
	} {
		if got := stepsAside(test.was, test.own, lagLimit(test.peers)); got != test.want {
			t.Errorf("%s: aside is %t", name, got)
		}
	}
}
