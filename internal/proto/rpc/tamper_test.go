package rpc

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
)

// encrypted returns the records that a link would send next for some bytes.
func encrypted(l *link, plain []byte) []byte {
	o := outbox{link: l, unsent: &writeBuffer{}}
	must(0, o.encrypt(plain))
	return o.unsent.records
}

func TestTamperingEndsTheConnection(t *testing.T) {
	plain := encode(1, stage(nil), []byte("the bytes of a file"))
	put := func(l *link) []byte { return encrypted(l, plain) }
	// Each returns what is sent after a first frame, which was sound.
	for name, tamper := range map[string]func(r *rig, l *link, first []byte) []byte{
		"altered": func(_ *rig, l *link, _ []byte) []byte {
			b := put(l)
			b[len(b)/2] ^= 1
			return b
		},
		"replayed": func(_ *rig, _ *link, first []byte) []byte { return first },
		"dropped":  func(_ *rig, l *link, _ []byte) []byte { put(l); return put(l) },
		"cut short before another": func(_ *rig, l *link, first []byte) []byte {
			return slices.Concat(put(l)[:len(first)/2], put(l))
		},
		"cut short by the end": func(_ *rig, l *link, first []byte) []byte {
			must(l.Write(put(l)[:len(first)-1]))
			return must([]byte(nil), l.tcp.CloseWrite())
		},
		"from another connection": func(r *rig, _ *link, _ []byte) []byte {
			other := r.rawLink()
			put(other)
			return put(other)
		},
		"not encrypted": func(*rig, *link, []byte) []byte { return plain },
	} {
		t.Run(name, func(t *testing.T) {
			var handled atomic.Int32
			r := newRig(t, func(*wire.Request) *wire.Reply { handled.Add(1); return &wire.Reply{} })
			l := r.rawLink()
			must(0, l.SetDeadline(time.Now().Add(patience)))
			first := put(l)
			must(l.Write(first))
			must(0, awaitReply(l))
			must(l.Write(tamper(r, l, first)))
			if err := awaitReply(l); err == nil || errors.Is(err, os.ErrDeadlineExceeded) || handled.Load() != 1 {
				t.Errorf("%d requests were handled, and the connection's error is %v", handled.Load(), err)
			}
		})
	}
}

func TestNoPlainBytesReachTheWire(t *testing.T) {
	r, listener := newRig(t, echo), listen()
	defer listener.Close()
	r.address = listener.Addr().String()
	greeted, received := make(chan struct{}), make(chan []byte)
	text, sent := []byte("a secret"), 0
	go func() {
		l := newLink(must(listener.Accept()), r.server.endpoint)
		defer l.close()
		must(0, l.greet(serverSide))
		close(greeted)
		received <- must(io.ReadAll(l))
	}()
	o := outbox{failed: func(err error) { t.Error(err) }}
	defer o.close()
	o.open(r.rawLink())
	<-greeted
	for _, inPlace := range []int64{0, queueBytes} {
		for _, repeats := range []int{1, stepBytes / 4} {
			plain := bytes.Repeat(text, repeats)
			for _, f := range []outgoing{{message: msgp.Raw(plain)}, {payload: buffer.Of(plain)}} {
				must(0, f.measure())
				must(0, o.push(f, queueBytes))
				o.flushNow(inPlace)
				r.eventually("the frame is written", func() bool { return o.bytes.Load() == 0 })
				sent += len(plain)
			}
		}
	}
	must(0, o.link.tcp.CloseWrite())
	if onWire := <-received; len(onWire) < sent || bytes.Contains(onWire, text) {
		t.Errorf("%d bytes became %d, or show on the wire", sent, len(onWire))
	}
}

func awaitReply(l *link) error {
	for {
		if f, err := l.frames.next(); err != nil || f.id != heartbeatID {
			return err
		}
	}
}

func TestAlteredReplyFailsItsCall(t *testing.T) {
	r, listener := newRig(t, echo), listen()
	defer listener.Close()
	r.address = listener.Addr().String()
	outcomes := make(chan outcome, 1)
	r.send(&wire.Request{GetCopy: &wire.GetCopy{}}, patience, outcomes)
	l := newLink(must(listener.Accept()), r.server.endpoint)
	defer l.close()
	must(0, l.greet(serverSide))
	reply := encrypted(l, encode(must(l.frames.next()).id, &wire.Reply{}, make([]byte, 1000)))
	reply[len(reply)-500] ^= 1
	must(l.Write(reply))
	if got := <-outcomes; got.err == nil || !strings.Contains(got.err.Error(), "bad record MAC") {
		t.Errorf("got %+v, %v", got.reply, got.err)
	}
	r.expectConnections(0)
}
