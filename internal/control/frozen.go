package control

import (
	"errors"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// probe finds out whether the config can still change, when a server goes down and most are silent.
//
// A version that too few servers note stays in the ledger, and takes effect when they return. The ledger refuses all
// later ones. So the controller spends that one version on an empty change, before an order can. Heartbeats alone
// cannot tell: servers that are starting note versions too, and the ledger does without those that were declared lost.
func (t *controller) probe() {
	if !t.mustProbe {
		return
	}
	health := *t.Health.Load()
	heard := func(s *config.Server) bool { return core.DescribeHealth(health, s.ID) != api.Down }
	if config.Weigh(t.Config.Voters(), heard) < 0 {
		t.Frozen.CompareAndSwap(nil, new(wire.ConfigFrozen+wire.FrozenUntil))
		err := t.member.write(new(config.Delta).Encode())
		if frozen, is := errors.AsType[FrozenError](err); is {
			t.Frozen.Store(new(frozen.Error()))
		}
		if err != nil {
			return
		}
	}
	t.mustProbe = false
	t.Frozen.Store(nil)
}
