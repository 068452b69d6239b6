package ledger

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/wire"
)

// statuses is a network of members that always say the same. Those that it lacks are stopped.
type statuses map[string]status

func (n statuses) Send(address string, req *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	s, runs := n[address]
	if !runs {
		done(nil, errors.New("stopped"))
		return
	}
	routes := map[string]wire.Handler{}
	statusCommand().route(routes, func([]string) (status, error) { return s, nil })
	done(routes[req.Admin.Command](req), nil)
}

func TestRecoverTrustsNoLeaderWithoutAQuorum(t *testing.T) {
	leader, waiting := status{Leads: true}, status{Waiting: 1}
	for name, c := range map[string]struct {
		members statuses
		serves  bool
	}{
		"the others are stopped":   {statuses{"a": leader}, false},
		"one has restarted":        {statuses{"a": leader, "b": waiting}, false},
		"both have restarted":      {statuses{"a": leader, "b": waiting, "c": waiting}, false},
		"one follows, one is down": {statuses{"a": leader, "b": {}}, true},
		"one follows, one waits":   {statuses{"a": leader, "b": {}, "c": waiting}, true},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		_, err := Recover(ctx, c.members, strings.Fields("a b c"), []string{"s1"}, func(string) { cancel() })
		if (err == nil) != c.serves {
			t.Errorf("%s: %v", name, err)
		}
		cancel()
	}
}
