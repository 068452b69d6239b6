package admin

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// recital is a network that gives prepared replies in order, and then repeats the last.
type recital []wire.Reply

func (r *recital) Send(_ string, _ *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	reply := (*r)[0]
	if len(*r) > 1 {
		*r = (*r)[1:]
	}
	done(&reply, nil)
}

func TestAnOrderThatMayHaveBeenRecordedIsReportedAsInDoubt(t *testing.T) {
	frozen := wire.Reply{Status: wire.NotReady, Problem: wire.ConfigFrozen}
	noLeader, unconfirmed := wire.Reply{Status: wire.NotLeader}, wire.Reply{Status: wire.NotLeader, Problem: wire.WriteInDoubt}
	for _, last := range []wire.Reply{frozen, noLeader} {
		for written, replies := range map[bool]recital{false: {last}, true: {unconfirmed, last}} {
			synctest.Test(t, func(t *testing.T) {
				client := func() *Client { return NewClient(env.Real(0), new(replies), []string{"c1", "c2"}) }
				_, err := client().Move(api.Move{Routes: 1})
				if err == nil || strings.Contains(err.Error(), "take effect later") != written {
					t.Errorf("the order was written: %v; its error is %v", written, err)
				}
				if _, err := client().Status(); err == nil || strings.Contains(err.Error(), "effect") {
					t.Errorf("a question's error is %v", err)
				}
			})
		}
	}
}
