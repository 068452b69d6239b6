package rpc

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
)

func testSealer() *sealer { return newSealer(make([]byte, sha256.Size)) }

func TestTamperingEndsTheConnection(t *testing.T) {
	put := func(s *sealer) []byte { return encode(s, 1, stage(nil), []byte("the bytes of a file")) }
	flip := func(at func(length int) int) func(*rig, *link, []byte) []byte {
		return func(_ *rig, l *link, _ []byte) []byte {
			b := put(l.sealer)
			b[at(len(b))] ^= 1
			return b
		}
	}
	// Each returns what is sent after a first frame, which was sound.
	for name, tamper := range map[string]func(r *rig, l *link, first []byte) []byte{
		"a length is altered":    flip(func(int) int { return 13 }),
		"the message is altered": flip(func(int) int { return headerBytes + tagBytes }),
		"the payload is altered": flip(func(n int) int { return n - tagBytes - 1 }),
		"replayed":               func(_ *rig, _ *link, first []byte) []byte { return first },
		"dropped":                func(_ *rig, l *link, _ []byte) []byte { put(l.sealer); return put(l.sealer) },
		"reordered": func(_ *rig, l *link, _ []byte) []byte {
			second, third := put(l.sealer), put(l.sealer)
			return slices.Concat(third, second)
		},
		"cut short before another": func(_ *rig, l *link, first []byte) []byte {
			return slices.Concat(put(l.sealer)[:len(first)-1], put(l.sealer))
		},
		"cut short by the end": func(_ *rig, l *link, first []byte) []byte {
			must(l.Write(put(l.sealer)[:len(first)-tagBytes]))
			return must([]byte(nil), l.tcp.CloseWrite())
		},
		"reflected": func(_ *rig, l *link, _ []byte) []byte {
			servers := *l.frames.sealer
			servers.parts = l.sealer.parts
			return put(&servers)
		},
		"from another connection": func(r *rig, _ *link, _ []byte) []byte {
			other := r.rawLink().sealer
			put(other)
			return put(other)
		},
		"not sealed": func(*rig, *link, []byte) []byte { return put(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			var handled atomic.Int32
			r := newRig(t, func(*wire.Request) *wire.Reply { handled.Add(1); return &wire.Reply{} })
			l := r.rawLink()
			must(0, l.SetDeadline(time.Now().Add(patience)))
			first := put(l.sealer)
			must(l.Write(first))
			must(0, awaitReply(l))
			must(l.Write(tamper(r, l, first)))
			if err := awaitReply(l); err == nil || errors.Is(err, os.ErrDeadlineExceeded) || handled.Load() != 1 {
				t.Errorf("%d requests were handled, and the connection's error is %v", handled.Load(), err)
			}
		})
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
	reply := encode(l.sealer, must(l.frames.next()).id, &wire.Reply{}, make([]byte, 1000))
	reply[len(reply)-500] ^= 1
	must(l.Write(reply))
	if got := <-outcomes; !errors.Is(got.err, errForged) {
		t.Errorf("got %+v, %v", got.reply, got.err)
	}
	r.expectConnections(0)
}

// sampleStream returns some frames, and what they look like on the wire. The key is renewed among them.
func sampleStream() (frames []frame, stream []byte) {
	s := wornSealer()
	for i, size := range [][2]int{{0, 0}, {20, 0}, {20, 40}, {smallBytes, 1}, {0, 30}, {20, 40}} {
		message, payload := bytes.Repeat([]byte{'m'}, size[0]), bytes.Repeat([]byte{'p'}, size[1])
		frames = append(frames, frame{callID(i), message, buffer.Of(payload)})
		var raw msgp.MarshalSizer
		if len(message) > 0 {
			raw = msgp.Raw(message)
		}
		stream = append(stream, encode(s, callID(i), raw, payload)...)
	}
	return frames, stream
}

func wornSealer() *sealer {
	s := testSealer()
	s.wear = keyLife - 5*partWear
	return s
}

// readPrefix returns how many frames a stream yields. Those must be the first ones of what was sent.
func readPrefix(t *testing.T, stream io.Reader, sent []frame) (n int) {
	r := frameReader{from: stream, sealer: wornSealer(), pool: buffer.NewChecked()}
	for f, err := r.next(); err == nil; f, err = r.next() {
		if n == len(sent) || f.id != sent[n].id || !bytes.Equal(f.message, sent[n].message) ||
			!bytes.Equal(f.payload.Bytes(), sent[n].payload.Bytes()) {
			t.Fatalf("frame %d was never sent: %+v", n, f)
		}
		f.payload.Release()
		n++
	}
	r.release()
	if err := r.pool.Leaks(); err != nil {
		t.Fatal(err)
	}
	return n
}

func TestEveryByteIsProtected(t *testing.T) {
	frames, stream := sampleStream()
	if n := readPrefix(t, iotest.OneByteReader(bytes.NewReader(stream)), frames); n != len(frames) {
		t.Fatalf("%d of %d sound frames were read", n, len(frames))
	}
	for _, plain := range []string{"mmmm", "pppp", "\x00\x00\x00\x00"} {
		if bytes.Contains(stream, []byte(plain)) {
			t.Errorf("%q shows on the wire", plain)
		}
	}
	for i := range stream {
		altered := bytes.Clone(stream)
		altered[i] ^= 1 << (i % 8)
		for _, bad := range [][]byte{altered, stream[:i]} {
			if readPrefix(t, bytes.NewReader(bad), frames) == len(frames) {
				t.Fatalf("damage at byte %d went unnoticed", i)
			}
		}
	}
}

// FuzzSealedFrames checks that no input panics, leaks a buffer, or yields anything but the start of what was sealed.
func FuzzSealedFrames(f *testing.F) {
	frames, stream := sampleStream()
	f.Add(stream)
	f.Add(slices.Concat(stream, stream))
	f.Fuzz(func(t *testing.T, input []byte) {
		if whole := readPrefix(t, bytes.NewReader(input), frames) == len(frames); whole != bytes.HasPrefix(input, stream) {
			t.Fatalf("every frame was read: %v", whole)
		}
	})
}

func TestNoNonceRepeatsAndKeysAreRenewed(t *testing.T) {
	sender, receiver, stale := testSealer(), testSealer(), testSealer()
	part, seen := make([]byte, 16), map[string]bool{}
	for key := range 4 {
		for range 300 {
			sealed := sender.seal(nil, part)
			if seen[string(sealed[:len(part)])] {
				t.Fatal("a key and a nonce were used twice")
			}
			seen[string(sealed[:len(part)])] = true
			if opens := stale.open(bytes.Clone(sealed)) == nil; opens != (key == 0) {
				t.Fatalf("the key before key %d opens its frames: %v", key, opens)
			}
			must(0, receiver.open(sealed))
		}
		*stale = *receiver
		stale.parts++
		// A part of this size uses the key up.
		sender.advance(keyLife)
		receiver.advance(keyLife)
	}
}

func TestFramesAreSealedUnlessAPeerIsOld(t *testing.T) {
	for _, ends := range pairings() {
		l := ends.rig(t, echo).rawLink()
		if old := ends.oldClient || ends.oldServer; (l.sealer == nil) != old || (l.stream != nil) != old {
			t.Errorf("%s: sealed %v, inside TLS %v", ends.name, l.sealer != nil, l.stream != nil)
		}
	}
}
