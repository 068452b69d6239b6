package peers

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

func TestTheRoundTripIsLongOnlyWhileMostServersAnswerLate(t *testing.T) {
	type servers = []config.ServerID
	const late = 600 * time.Millisecond
	for name, c := range map[string]struct {
		asked, slow, cut     servers
		answerOthers, isLong bool
	}{
		"most are slow":         {asked: servers{2, 3, 4}, slow: servers{2, 3}, isLong: true},
		"most let one time out": {asked: servers{2, 3, 4}, cut: servers{2, 3}, answerOthers: true, isLong: true},
		"half are slow":         {asked: servers{2, 3, 4, 5}, slow: servers{2, 3}},
		"the only one is slow":  {asked: servers{2}, slow: servers{2}},
		"most are silent":       {asked: servers{2, 3, 4}, cut: servers{2, 3}},
	} {
		withLinks(t, func(l *links) {
			l.slow, l.slowBy, l.cut = c.slow, late, c.cut
			queries := map[config.ServerID]wire.Request{}
			for _, id := range c.asked {
				queries[id] = wire.Request{Query: &wire.Query{}}
			}
			await := l.SendEach(queries, late+late/10)
			if c.answerOthers {
				env.Sleep(l.process, late/10)
				l.cut = nil
				l.SendEach(queries, late)(nil)
			}
			await(nil)
			env.Sleep(l.process, late/10) // for the timeouts
			if got := l.RoundTrip(); got >= late != c.isLong {
				t.Errorf("%s: the round trip is %v", name, got)
			}
			env.Sleep(l.process, lately)
			if got := l.RoundTrip(); got != 0 {
				t.Errorf("%s: old answers still make it %v", name, got)
			}
		})
	}
}
