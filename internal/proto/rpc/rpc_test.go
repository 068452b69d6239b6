package rpc

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

func TestConcurrentCallsGetTheirOwnAnswers(t *testing.T) {
	r := newRig(t, echo)
	seed := rand.Uint64()
	t.Log("seed", seed)
	var callers sync.WaitGroup
	for caller := range uint64(32) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(seed, caller))
			var requests []*wire.Request
			var replies []*wire.Reply
			for range 100 {
				req := ping()
				if random.IntN(2) == 0 {
					req = stage(bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(1<<random.IntN(21))))
				}
				req.From.Config = config.Version(random.Uint64())
				requests, replies = append(requests, req), append(replies, must(r.call(req, env.Forever)))
			}
			// Comparing afterwards also shows that no buffer was reused.
			for i, req := range requests {
				if replies[i].From != req.From || !bytes.Equal(replies[i].Cargo().Bytes(), req.Payload.Bytes()) {
					t.Errorf("caller %d, call %d: got another's answer", caller, i)
				}
				replies[i].Release()
			}
		})
	}
	callers.Wait()
}

func TestSizeLimits(t *testing.T) {
	big := bytes.Repeat([]byte("0123456"), maxPartBytes/7+1)
	r := newRig(t, func(req *wire.Request) *wire.Reply {
		return &wire.Reply{Watch: &wire.WatchReply{Snapshot: big[:req.Watch.Have]}}
	})
	watch := func(n int) *wire.Reply {
		return must(r.call(&wire.Request{Watch: &wire.Watch{Have: config.Version(n)}}, patience))
	}
	if _, err := r.call(stage(big), patience); err == nil || !strings.Contains(err.Error(), "more than") {
		t.Errorf("an oversized request: %v", err)
	}
	if reply := watch(len(big)); reply.Status != wire.Failed || !strings.Contains(reply.Problem, "more than") {
		t.Errorf("an oversized reply: status %d, %q", reply.Status, reply.Problem)
	}
	if !bytes.Equal(watch(65<<20).Watch.Snapshot, big[:65<<20]) {
		t.Error("a 65 MiB snapshot changed on its way")
	}
}

func TestAHeartbeatShutsOutNoFrameThatIsLargerThanItsQueue(t *testing.T) {
	const limit = 1 << 20
	var o outbox
	defer o.close()
	for i, f := range []struct {
		bytes int64
		want  error
	}{{entryBytes, nil}, {2 * limit, nil}, {2 * limit, ErrBusy}, {entryBytes, ErrBusy}} {
		if err := o.push(outgoing{bytes: f.bytes}, limit); !errors.Is(err, f.want) {
			t.Errorf("frame %d, of %d bytes: %v", i, f.bytes, err)
		}
	}
}

func TestSlowHandlerIsNotSilence(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(*wire.Request) *wire.Reply {
		time.Sleep(2 * silentTicks * tick)
		return &wire.Reply{}
	})
	outcomes := make(chan outcome, 3)
	r.send(ping(), patience, outcomes)
	r.send(ping(), 20*time.Millisecond, outcomes)
	r.send(ping(), 40*time.Millisecond, outcomes)
	for _, want := range []error{wire.ErrTimeout, wire.ErrTimeout, nil} {
		if got := <-outcomes; !errors.Is(got.err, want) {
			t.Errorf("got %v, expected %v", got.err, want)
		}
	}
}

func TestDeadPeerFailsCallsAndIsRedialled(t *testing.T) {
	handling, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	r := newRig(t, func(*wire.Request) *wire.Reply {
		close(handling)
		<-release
		return &wire.Reply{}
	})
	outcomes := make(chan outcome, 1)
	r.send(ping(), env.Forever, outcomes)
	<-handling
	r.server.Close()
	if got := <-outcomes; got.err == nil {
		t.Error("a call in progress outlived its server")
	}
	for range 3 {
		if _, err := r.call(ping(), env.Forever); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("calling a dead peer: %v", err)
		}
	}
	defer Serve(must(net.Listen("tcp", r.address)), r.config, echo).Close()
	r.eventually("the new server answers", func() bool { _, err := r.call(ping(), patience); return err == nil })
}

// Every call times out before the silence is noticed, which must not hide it.
func TestSilentConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	r := newRig(t, echo)
	tap := r.tap()
	must(r.call(ping(), patience))
	tap.cut.Store(1)
	r.eventually("a call gets through", func() bool { _, err := r.call(ping(), time.Millisecond); return err == nil || tap.accepted.Load() > 1 })
	must(r.call(ping(), patience))
}

func TestPausedPeerCostsBoundedMemoryAndGetsNoExpiredRequests(t *testing.T) {
	t.Parallel()
	var handled atomic.Int32
	r := newRig(t, func(req *wire.Request) *wire.Reply {
		if req.Payload.Len() > 0 {
			handled.Add(1)
		}
		return &wire.Reply{}
	})
	tap := r.tap()
	tap.held.Lock()
	const calls, chunkBytes = 1000, 1 << 20
	outcomes, chunk := make(chan outcome, calls), make([]byte, chunkBytes)
	for range calls {
		r.send(stage(chunk), 10*time.Millisecond, outcomes)
	}
	queued := 0
	for range calls {
		if err := (<-outcomes).err; errors.Is(err, wire.ErrTimeout) {
			queued++
		} else if !errors.Is(err, ErrBusy) {
			t.Fatal(err)
		}
	}
	if queued == 0 || queued > queueBytes/chunkBytes {
		t.Errorf("%d MiB were queued", queued)
	}
	tap.held.Unlock()
	r.eventually("the queue has drained", func() bool { _, err := r.call(stage(nil), patience); return err == nil })
	if n := handled.Load(); n > 0 {
		t.Errorf("%d requests were sent after they had timed out", n)
	}
}

func TestSmallCallsPassBlockedBulk(t *testing.T) {
	r := newRig(t, echo)
	tap := r.tap()
	must(r.call(stage(nil), patience))
	tap.cut.Store(1)
	outcomes := make(chan outcome, 1)
	r.send(stage(make([]byte, 1<<20)), patience, outcomes)
	if _, err := r.call(ping(), patience); err != nil {
		t.Error(err)
	}
}

func TestPausedClientCostsBoundedMemory(t *testing.T) {
	chunk := make([]byte, 4<<20)
	var handled atomic.Int32
	r := newRig(t, func(*wire.Request) *wire.Reply { handled.Add(1); return &wire.Reply{Payload: buffer.Of(chunk)} })
	l := r.rawLink()
	const calls = 200
	for id := range callID(calls) {
		must(l.Write(encrypted(l, encode(id+1, ping(), nil))))
	}
	r.eventually("all are handled", func() bool { return handled.Load() == calls && r.server.handledBytes.Load() == 0 })
	delivered, frames := 0, &l.frames
	for answered := 0; answered < calls; {
		if f := must(frames.next()); f.id != heartbeatID {
			answered, delivered = answered+1, delivered+f.payload.Len()
			f.payload.Release()
		}
	}
	if delivered == 0 || delivered > 2*queueBytes { // the kernel holds some too
		t.Errorf("the server kept %d MiB for a client that was not reading", delivered>>20)
	}
}

func (r *rig) rawLink() *link {
	l := newLink(must(net.Dial("tcp", r.address)), r.client.endpoint)
	r.tb.Cleanup(l.close)
	return must(l, l.greet(clientSide))
}

func TestHandlersAreBounded(t *testing.T) {
	release := make(chan struct{})
	r := newRig(t, func(req *wire.Request) *wire.Reply {
		if !req.Urgent() {
			<-release
		}
		return &wire.Reply{}
	})
	const extra = 10
	outcomes := make(chan outcome, maxHandlers+extra)
	for range maxHandlers + extra {
		r.send(&wire.Request{Query: &wire.Query{}}, patience, outcomes)
	}
	expect := func(n int, status wire.Status) {
		for range n {
			if got := <-outcomes; got.err != nil || got.reply.Status != status {
				t.Fatalf("got %+v, %v; expected status %d", got.reply, got.err, status)
			}
		}
	}
	expect(extra, wire.NotReady)
	for _, urgent := range []*wire.Request{{AskTime: &wire.AskTime{}}, {Commit: &wire.Commit{}}, {Scan: &wire.Scan{Pull: true}}} {
		if reply := must(r.call(urgent, patience)); reply.Status != wire.OK {
			t.Errorf("an urgent %v got status %d", urgent.Kind(), reply.Status)
		}
	}
	close(release)
	expect(maxHandlers, wire.OK)
}

func TestCloseFailsEveryCall(t *testing.T) {
	release := make(chan struct{})
	defer close(release)
	r := newRig(t, func(*wire.Request) *wire.Reply { <-release; return &wire.Reply{} })
	outcomes := make(chan outcome, 2)
	r.send(ping(), env.Forever, outcomes)
	r.client.Close()
	r.send(ping(), env.Forever, outcomes)
	for range 2 {
		if got := <-outcomes; !errors.Is(got.err, ErrClosed) {
			t.Error(got.err)
		}
	}
}

func TestOtherClusterIsRefused(t *testing.T) {
	r := newRig(t, func(*wire.Request) *wire.Reply { t.Error("a foreign request was handled"); return &wire.Reply{} })
	foreign, trusting := secret.Generate().TLS(), secret.Generate().TLS()
	trusting.RootCAs = r.config.RootCAs
	for config, problem := range map[*tls.Config]string{foreign: "another secret", trusting: ""} {
		r.client = NewClient(config)
		if _, err := r.call(ping(), env.Forever); err == nil || !strings.Contains(err.Error(), problem) {
			t.Errorf("got %v, expected an error %q", err, problem)
		}
		r.client.Close()
	}
}

func TestFormatRangesMustMeet(t *testing.T) {
	for theirs, compatible := range map[format.Range]bool{
		{Oldest: format.Newest, Newest: format.Newest + 1}:     true,
		{Oldest: 1, Newest: format.OldestPeer}:                 true,
		{Oldest: format.Newest + 1, Newest: format.Newest + 2}: false,
		{Oldest: 2, Newest: 3}:                                 false,
		{Oldest: 1, Newest: 1}:                                 false,
	} {
		r, l := newRig(t, echo), listen()
		r.address = l.Addr().String()
		go func() {
			defer l.Close()
			conn := tls.Server(must(l.Accept()), r.config)
			must(conn.Write(hello(theirs)))
			must(io.ReadFull(conn, hello(theirs)))
			if f, err := (&frameReader{from: conn}).next(); err == nil {
				must(conn.Write(encode(f.id, &wire.Reply{}, nil)))
			}
			_, _ = io.Copy(io.Discard, conn)
		}()
		if _, err := r.call(ping(), patience); compatible != (err == nil) || err != nil && !strings.Contains(err.Error(), "it speaks "+theirs.String()) {
			t.Errorf("with %v: %v", theirs, err)
		}
	}
}
