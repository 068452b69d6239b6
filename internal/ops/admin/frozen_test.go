package admin

import (
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// recital is a network that gives prepared replies, in order.
type recital []wire.Reply

func (r *recital) Send(_ string, _ *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	reply := (*r)[0]
	*r = (*r)[1:]
	done(&reply, nil)
}

func TestAnOrderThatWaitsInAFrozenConfigSaysThatItMayTakeEffect(t *testing.T) {
	frozen := wire.Reply{Status: wire.NotReady, Problem: wire.ConfigFrozen}
	for written, replies := range map[bool]recital{
		false: {frozen},
		true:  {{Status: wire.NotLeader, Problem: wire.WriteInDoubt}, frozen},
	} {
		_, err := NewClient(env.Real(0), &replies, []string{"c1", "c2"}).Move(api.Move{Routes: 1})
		if err == nil || strings.Contains(err.Error(), "takes effect later") != written {
			t.Errorf("the order was written: %v; its error is %v", written, err)
		}
	}
}
