package wire

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/sys/env"
)

// scripted is a Network whose members always give the same reply. The others time out.
type scripted struct {
	replies map[string]*Reply
	asked   []string
}

func (s *scripted) Send(address string, _ *Request, _ time.Duration, done func(*Reply, error)) {
	s.asked = append(s.asked, address)
	if s.replies[address] == nil {
		done(nil, ErrTimeout)
		return
	}
	done(s.replies[address], nil)
}

func TestControlPlaneFollowsHintsAndOutlivesStaleOnes(t *testing.T) {
	net := &scripted{replies: map[string]*Reply{
		"a": {Status: NotLeader, Controller: "stale"}, "stale": {Status: NotLeader, Controller: "a"},
		"b": {Status: NotLeader, Controller: "dead"}, "c": {Status: NotLeader, Controller: "new"}, "new": {},
	}}
	plane := NewControlPlane(env.Real(0), net, []string{"a", "b", "c"})
	for range 2 {
		if _, err := plane.Call(&Request{}, time.Second, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	if want := []string{"a", "stale", "b", "dead", "c", "new", "new"}; !slices.Equal(net.asked, want) {
		t.Errorf("asked %v, expected %v", net.asked, want)
	}
}
