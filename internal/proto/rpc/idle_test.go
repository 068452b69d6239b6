package rpc

import "testing"

func TestIdleConnectionIsClosedAndDialledAgain(t *testing.T) {
	r := newRig(t, echo)
	must(r.call(ping(), patience))
	// A lane of the test's own, since only one goroutine may tick a lane.
	var l lane
	s := r.client.peer(r.address).small.current.Load()
	l.current.Store(s)
	for range 2 {
		for range idleTicks {
			l.retireIfIdle(s)
		}
		must(r.call(ping(), patience))
	}
	if l.current.Load() != s {
		t.Fatal("a session that is in use was retired")
	}
	for range idleTicks + 1 {
		l.retireIfIdle(s)
	}
	if l.current.Load() != nil {
		t.Fatal("an idle session still takes calls")
	}
	r.eventually("the connection is closed", func() bool { return s.ending.Load() != nil })
	must(r.call(ping(), patience))
}
