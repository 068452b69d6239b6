package rpc

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/proto/wire"
)

// The rig fails these tests if a buffer is never released.

func TestSendKeepsItsOwnReference(t *testing.T) {
	r := newRig(t, echo)
	tap, want := r.tap(), bytes.Repeat([]byte("file"), 1000)
	tap.held.Lock()
	outcomes := make(chan outcome, 2)
	req := &wire.Request{PutCopy: &wire.PutCopy{}, Payload: r.pool.Copy(want)}
	r.send(req, time.Millisecond, outcomes)
	r.send(req, patience, outcomes)
	req.Payload.Release()
	if got := <-outcomes; !errors.Is(got.err, wire.ErrTimeout) {
		t.Errorf("the hasty call: %v", got.err)
	}
	tap.held.Unlock()
	if got := <-outcomes; got.err != nil || !bytes.Equal(got.reply.Cargo().Bytes(), want) {
		t.Errorf("the bytes changed while they were queued, or %v", got.err)
	}
}

func TestPayloadsThatNobodyWantsAreReleased(t *testing.T) {
	var r *rig
	handling, release := make(chan struct{}, 1), make(chan struct{})
	r = newRig(t, func(*wire.Request) *wire.Reply {
		handling <- struct{}{}
		<-release
		return &wire.Reply{Payload: r.pool.Copy([]byte("late"))}
	})
	outcomes := make(chan outcome, 2)
	r.send(&wire.Request{GetCopy: &wire.GetCopy{}}, patience, outcomes)
	<-handling
	p := r.client.peer(r.address)
	p.mu.Lock()
	s := p.main.current
	s.calls.takeDue(never) // as a timeout does
	s.mute = true          // until the answer has come
	p.mu.Unlock()
	close(release)
	r.eventually("the late answer has come", func() bool { return len(p.appendIdle(nil)) == 1 })

	closed := listen()
	r.address = closed.Addr().String()
	req := &wire.Request{PutCopy: &wire.PutCopy{}, Payload: r.pool.Copy([]byte("unsent"))}
	r.send(req, patience, outcomes)
	req.Payload.Release()
	must(0, closed.Close())
	if got := <-outcomes; got.err == nil {
		t.Error("a closed port answered")
	}
}

func TestSenderNeverWaitsForAFullSocket(t *testing.T) {
	r, listener := newRig(t, echo), listen()
	defer listener.Close()
	r.address = listener.Addr().String()
	accepted := make(chan *link)
	go func() {
		l := newLink(must(listener.Accept()), r.server.endpoint)
		accepted <- must(l, l.greet(serverSide))
	}()
	o := outbox{failed: func(err error) { t.Error(err) }}
	o.open(r.rawLink())
	reader := <-accepted
	defer reader.close()

	const frames, size = 600, 50_001 // far more than the kernel holds, and it will take only a part of one
	for id := range callID(frames) {
		f := outgoing{id: id, payload: r.pool.Copy(bytes.Repeat([]byte{byte(id)}, size))}
		must(0, errors.Join(f.measure(), o.push(f, queueBytes)))
		f.payload.Release()
		o.flushNow(promptBytes)
	}
	for id := range callID(frames) {
		f := must(reader.frames.next())
		if f.id != id || bytes.Count(f.payload.Bytes(), []byte{byte(id)}) != size {
			t.Fatalf("frame %d came as %d, or with other bytes", id, f.id)
		}
		f.payload.Release()
	}
}
