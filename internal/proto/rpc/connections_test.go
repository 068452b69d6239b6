package rpc

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/secret"
)

func TestOneConnectionServesUntilBulkCrowdsIt(t *testing.T) {
	release := make(chan struct{})
	r := newRig(t, func(req *wire.Request) *wire.Reply {
		if req.Payload.Len() > crowdBytes {
			<-release
		}
		return &wire.Reply{}
	})
	for _, req := range []*wire.Request{ping(), {Scan: &wire.Scan{}}, stage(make([]byte, 300_000)), ping()} {
		must(r.call(req, patience))
	}
	r.expectConnections(1)

	outcomes := make(chan outcome, 1)
	r.send(stage(make([]byte, crowdBytes+1)), patience, outcomes)
	must(r.call(ping(), patience))
	r.expectConnections(2)
	close(release)
	must(0, (<-outcomes).err)

	r.client.sweep(r.client.now() + expressIdle)
	r.expectConnections(1)
	r.client.sweep(r.client.now() + mainIdle)
	r.expectConnections(0)
	must(r.call(ping(), patience))
}

func (r *rig) expectConnections(want int64) {
	r.tb.Helper()
	if got := r.client.sessions.Load(); got != want {
		r.tb.Fatalf("the client has %d connections, expected %d", got, want)
	}
}

func TestNoCallAwaitsAHandshakeBesideAFreeConnection(t *testing.T) {
	r := newRig(t, echo)
	limits := defaultLimits()
	limits.Connections = 1 // so the second handshake never ends
	r.address = r.serve(limits, r.config)
	must(r.call(ping(), patience))
	p := r.client.peer(r.address)
	p.mu.Lock()
	p.expressUntil = never
	p.mu.Unlock()
	must(r.call(ping(), patience))
	r.expectConnections(2)
}

// serve starts a further server that echoes, and returns its address.
func (r *rig) serve(limits Limits, config *tls.Config) string {
	l := listen()
	r.tb.Cleanup(limits.Serve(l, config, echo).Close)
	return l.Addr().String()
}

func TestClosingIdleConnectionsFailsNoCall(t *testing.T) {
	r := newRig(t, echo)
	tap := r.tap()
	var all sync.WaitGroup
	for range 2 {
		all.Go(func() {
			for tap.accepted.Load() < 100 && !t.Failed() {
				if _, err := r.call(ping(), patience); err != nil {
					t.Error(err)
				}
				r.client.sweep(never)
			}
		})
	}
	all.Wait()
}

func TestCallInTheMidstOfASweepKeepsItsConnection(t *testing.T) {
	r := newRig(t, echo)
	tap := r.tap()
	must(r.call(ping(), patience))
	idle, outcomes := r.client.peer(r.address).appendIdle(nil)[0], make(chan outcome, 1)
	tap.held.Lock()
	r.send(ping(), patience, outcomes)
	idle.session.endIfUnusedSince(idle.lastID)
	tap.held.Unlock()
	if got := <-outcomes; got.err != nil {
		t.Error(got.err)
	}
}

func TestClientOverItsLimitClosesTheLeastRecentlyUsed(t *testing.T) {
	r, limits := newRig(t, echo), defaultLimits()
	limits.Connections = 2
	r.client = limits.NewClient(r.config)
	defer r.client.Close()
	a, b, c := r.address, r.serve(limits, r.config), r.serve(limits, r.config)
	for _, r.address = range []string{a, b, a, c} {
		must(r.call(ping(), patience))
	}
	r.eventually("one is closed", func() bool { return r.client.sessions.Load() == 2 })
	if len(r.client.peer(b).appendIdle(nil)) > 0 {
		t.Error("a connection that was used later was closed first")
	}
}

func TestSlowPeerKeepsItsConnection(t *testing.T) {
	t.Parallel()
	for name, greeted := range map[string]bool{"in the handshake": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, echo)
			tap := r.tap()
			if greeted {
				must(r.call(ping(), patience))
			}
			tap.held.Lock()
			if _, err := r.call(ping(), patience); !errors.Is(err, errSilent) {
				t.Errorf("the first call: %v", err)
			}
			outcomes := make(chan outcome, 1)
			r.send(ping(), patience, outcomes)
			if len(outcomes) == 0 {
				t.Error("a further call waits for the silent peer")
			}
			tap.held.Unlock()
			r.eventually("the peer answers", func() bool { _, err := r.call(ping(), patience); return err == nil })
			if n := tap.accepted.Load(); n != 1 {
				t.Errorf("the peer was dialled %d times", n)
			}
		})
	}
}

func TestClientThatIsNotListeningHearsNoSilence(t *testing.T) {
	r := newRig(t, echo)
	must(r.call(ping(), patience))
	s := r.client.peer(r.address).appendIdle(nil)[0].session
	busy, outcomes := make(chan struct{}), make(chan outcome, 1)
	r.client.Send(r.address, ping(), patience, func(*wire.Reply, error) {
		busy <- struct{}{} // the reader is held here, as it is by a very large frame
		<-busy
	})
	<-busy
	r.send(ping(), patience, outcomes)
	for range 2 * silentTicks {
		s.check()
	}
	close(busy)
	if got := <-outcomes; got.err != nil {
		t.Error(got.err)
	}
}

func TestFailedHandshakesAreRepeatedEverMoreSlowly(t *testing.T) {
	t.Parallel()
	r := newRig(t, echo)
	r.address = r.serve(defaultLimits(), secret.Generate().TLS())
	tap, began := r.tap(), time.Now()
	r.eventually("it has dialled six times", func() bool { _, _ = r.call(ping(), patience); return tap.accepted.Load() >= 6 })
	if took := time.Since(began); took < (1+2+4+8+16)*redialAfter {
		t.Errorf("six handshakes within %v", took)
	}
}

func TestHandshakesTakeTurnsButNotToWait(t *testing.T) {
	r := newRig(t, echo)
	turns := cap(newTurnstile())
	var computing atomic.Int32
	config := r.config.Clone()
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		defer computing.Add(-1)
		if n := computing.Add(1); int(n) > turns {
			t.Errorf("%d handshakes compute at once", n)
		}
		time.Sleep(5 * time.Millisecond) // it stands for the arithmetic
		return nil, nil
	}
	address := r.serve(defaultLimits(), config)
	for range turns {
		stranger := must(net.Dial("tcp", address))
		defer stranger.Close()
		must(stranger.Write([]byte{22})) // the start of a handshake
	}
	outcomes := make(chan outcome, 8*turns)
	for range cap(outcomes) {
		other := rig{client: NewClient(r.config), address: address}
		defer other.client.Close()
		other.send(ping(), patience, outcomes)
	}
	for range cap(outcomes) {
		must(0, (<-outcomes).err)
	}
}
