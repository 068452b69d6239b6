package rpc

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
)

// encode returns a whole frame.
func encode(id callID, message msgp.MarshalSizer, payload []byte) []byte {
	f := outgoing{id: id, message: message, payload: buffer.Of(payload)}
	return append(must(f.appendHead(nil)), payload...)
}

func rawFrame(messageBytes, payloadBytes uint32, rest ...byte) []byte {
	b := binary.BigEndian.AppendUint64(nil, 1)
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, messageBytes), payloadBytes), rest...)
}

func TestFalseLengthsAllocateLittle(t *testing.T) {
	millionEntries := msgp.AppendArrayHeader(msgp.AppendString(msgp.AppendMapHeader(nil, 1), "e"), 1<<20)
	for name, c := range map[string]struct {
		input   []byte
		allowed uint64
	}{
		"past the limit":   {rawFrame(1<<32-1, 0), 1 << 20},
		"unsent message":   {rawFrame(maxPartBytes, 0, 1, 2, 3), trustedBytes + 1<<20},
		"unsent payload":   {rawFrame(0, maxPartBytes), trustedBytes + 1<<20},
		"unbacked entries": {rawFrame(uint32(len(millionEntries)), 0, millionEntries...), 1 << 20},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		f, err := (&frameReader{from: bytes.NewReader(c.input)}).next()
		if err == nil {
			err = f.decode(&wire.Reply{})
		}
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; err == nil || allocated > c.allowed {
			t.Errorf("%s: allocated %d bytes, error %v", name, allocated, err)
		}
	}
}

func TestMalformedRequestFailsAlone(t *testing.T) {
	l := newRig(t, echo).rawLink()
	frames := &l.frames
	for _, c := range []struct {
		input msgp.MarshalSizer
		want  wire.Status
	}{{msgp.Raw{0xc1, 0xc1}, wire.Failed}, {ping(), wire.OK}} {
		must(l.Write(encrypted(l, encode(1, c.input, nil))))
		f := must(frames.next())
		for f.id == heartbeatID {
			f = must(frames.next())
		}
		var reply wire.Reply
		if err := f.decode(&reply); err != nil || reply.Status != c.want {
			t.Errorf("got status %d, %v; expected %d", reply.Status, err, c.want)
		}
	}
}

// FuzzFrames checks that no input panics, and that whatever decodes encodes to something stable.
func FuzzFrames(f *testing.F) {
	key := record.Key{Bucket: 1, Name: "k"}
	for _, m := range []msgp.MarshalSizer{
		nil, ping(),
		&wire.Request{Commit: &wire.Commit{Key: key}, Query: &wire.Query{Key: key}, PutCopy: &wire.PutCopy{}},
		&wire.Request{Scan: &wire.Scan{Routes: make([]wire.ScanRoute, 2)}, Collect: &wire.Collect{Keys: []record.Key{key}}},
		&wire.Request{Locate: &wire.Locate{Key: key}, Report: &wire.Report{}, Register: &wire.Register{}},
		&wire.Reply{Entries: make([]record.Entry, 2), Scan: &wire.ScanReply{Digests: make([]record.Digest, 1)}},
		&wire.Reply{Watch: &wire.WatchReply{Deltas: [][]byte{{1}}, Snapshot: []byte{2}}},
	} {
		f.Add(encode(7, m, []byte("abc")))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		frames := frameReader{from: bytes.NewReader(input)}
		for f, err := frames.next(); err == nil; f, err = frames.next() {
			checkStable(t, f, &wire.Request{}, &wire.Request{})
			checkStable(t, f, &wire.Reply{}, &wire.Reply{})
		}
	})
}

func checkStable[M interface {
	msgp.MarshalSizer
	msgp.Unmarshaler
}](t *testing.T, f frame, first, second M) {
	if f.decode(first) != nil {
		return
	}
	encoded := must(first.MarshalMsg(nil))
	if len(encoded) > first.Msgsize() {
		t.Fatalf("%d bytes were estimated at %d", len(encoded), first.Msgsize())
	}
	if err := (frame{message: encoded}).decode(second); err != nil || !bytes.Equal(encoded, must(second.MarshalMsg(nil))) {
		t.Fatalf("%x does not survive a round trip: %v", encoded, err)
	}
}
