package meter

import (
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func TestTheAttemptsOfACallCountOnce(t *testing.T) {
	type attempt struct {
		follows bool
		sent    int64
	}
	first, cutShort, hedge := attempt{false, 100}, attempt{false, 30}, attempt{true, 100}
	for name, test := range map[string]struct {
		attempts    []attempt
		vouched     bool
		calls, sent int64
	}{
		"the hedge ends last":          {[]attempt{first, hedge}, false, 1, 100},
		"the hedge wins":               {[]attempt{hedge, cutShort}, false, 1, 100},
		"the first is cut short":       {[]attempt{cutShort, hedge}, false, 1, 100},
		"two calls are signed alike":   {[]attempt{first, first}, false, 2, 200},
		"a client calls all a hedge":   {[]attempt{hedge, hedge, hedge, hedge}, false, 2, 200},
		"a gateway tries five servers": {[]attempt{hedge, hedge, cutShort, hedge, hedge}, true, 1, 100},
		"a gateway asks again":         {[]attempt{cutShort, first}, true, 1, 100},
	} {
		var recent attempts
		var metered record.Totals
		var paid config.Limit
		for _, a := range test.attempts {
			charged := config.Limit{Calls: 1, Bytes: a.sent}
			adds, twice := recent.match(wire.Attempt{
				Served: record.Totals{Calls: 1, BytesOut: a.sent}, Charged: charged, Call: 7, Follows: a.follows, Vouched: test.vouched,
			})
			metered = metered.Plus(adds)
			paid = config.Limit{Calls: paid.Calls + charged.Calls - twice.Calls, Bytes: paid.Bytes + charged.Bytes - twice.Bytes}
		}
		if metered != (record.Totals{Calls: test.calls, BytesOut: test.sent}) || paid != (config.Limit{Calls: test.calls, Bytes: test.sent}) {
			t.Errorf("%s: metered %+v, and paid %+v", name, metered, paid)
		}
	}
}
