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

// behindACut is the network of a caller that reaches the follower "b", and the controller "a" only once that is healed.
type behindACut struct {
	healed, deaf bool // deaf is a controller whose answers reach nobody
	passedOn     int
}

func (n *behindACut) Send(address string, req *Request, _ time.Duration, done func(*Reply, error)) {
	switch {
	case address == "b":
		onward := &scripted{replies: map[string]*Reply{}}
		if !n.deaf {
			onward.replies["a"] = &Reply{}
		}
		reply := PassOn(env.Real(0), onward, "a", req, "")
		n.passedOn += len(onward.asked)
		done(reply, nil)
	case address == "a" && n.healed:
		done(&Reply{}, nil)
	default:
		done(nil, ErrTimeout)
	}
}

func TestRequestsArePassedOnForAsLongAsTheControllerIsOutOfReach(t *testing.T) {
	net := &behindACut{}
	plane := NewControlPlane(env.Real(0), net, []string{"a", "dead", "b"})
	call := func() {
		if _, err := plane.Call(&Request{}, time.Second, 10*time.Second); err != nil {
			t.Fatal(err)
		}
	}
	call()
	call()
	net.healed = true
	for range 3 {
		call()
	}
	if net.passedOn != 3 {
		t.Errorf("%d requests were passed on: want two during the cut, and one more until the probe", net.passedOn)
	}
}

func TestARequestThatWasPassedOnInVainMayHaveTakenEffect(t *testing.T) {
	net := &behindACut{}
	plane := NewControlPlane(env.Real(0), net, []string{"a", "b"})
	if _, err := plane.Call(&Request{}, time.Second, 10*time.Second); err != nil {
		t.Fatal(err)
	}
	net.deaf = true
	if _, doubt, err := plane.Order(&Request{}, time.Second, 0); err == nil || !doubt {
		t.Errorf("the order is said to have had no effect: %v", err)
	}
}
