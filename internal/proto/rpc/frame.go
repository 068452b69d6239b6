// Package rpc carries wire messages over mutual TLS.
//
// Each end of a connection starts with the bytes "baton", then the oldest and the newest format.Level that it
// speaks, each a uint32. Frames follow:
//
//	call id: uint64 | message length: uint32 | payload length: uint32 | msgp message | payload
//
// Numbers are big-endian. A reply repeats its request's id, and replies come in any order. A server also sends
// frames with no message: with id 0 to show that it is alive, and with a call's id to say that it dropped the reply.
package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/tinylib/msgp/msgp"
)

const (
	headerBytes = 16
	// maxPartBytes bounds a message, and a payload. A config snapshot can reach half of it.
	maxPartBytes = 128 << 20
	// A length up to trustedBytes is allocated at once. Beyond it, memory grows as the bytes arrive.
	trustedBytes = 8 << 20
)

type callID uint64

const heartbeatID callID = 0

// frame is a received frame. Its buffers are never reused, because decoded messages point into them.
type frame struct {
	id               callID
	message, payload []byte
}

// appendFrame appends all of a frame but its payload. message may be nil.
func appendFrame(b []byte, id callID, message msgp.Marshaler, payloadBytes int) (_ []byte, err error) {
	start := len(b)
	b = append(b, make([]byte, headerBytes)...)
	if message != nil {
		if b, err = message.MarshalMsg(b); err != nil {
			return nil, err
		}
	}
	binary.BigEndian.PutUint64(b[start:], uint64(id))
	binary.BigEndian.PutUint32(b[start+8:], uint32(len(b)-start-headerBytes))
	binary.BigEndian.PutUint32(b[start+12:], uint32(payloadBytes))
	return b, nil
}

type frameReader struct {
	from   io.Reader
	header [headerBytes]byte
	// arriving is the length of the message that is being read.
	arriving atomic.Int64
}

func (r *frameReader) next() (f frame, err error) {
	if _, err = io.ReadFull(r.from, r.header[:]); err != nil {
		return f, err
	}
	f.id = callID(binary.BigEndian.Uint64(r.header[:]))
	messageBytes, payloadBytes := binary.BigEndian.Uint32(r.header[8:]), binary.BigEndian.Uint32(r.header[12:])
	if n := max(messageBytes, payloadBytes); n > maxPartBytes {
		return f, tooLarge(int(n))
	}
	r.arriving.Store(int64(messageBytes))
	defer r.arriving.Store(0)
	if f.message, err = r.read(int(messageBytes)); err != nil {
		return f, err
	}
	f.payload, err = r.read(int(payloadBytes))
	return f, err
}

func (r *frameReader) read(n int) ([]byte, error) {
	if n == 0 {
		return nil, nil
	}
	b := make([]byte, min(n, trustedBytes))
	_, err := io.ReadFull(r.from, b)
	for have := len(b); err == nil && have < n; have = len(b) {
		more := min(have, n-have)
		b = slices.Grow(b, more)[:have+more]
		_, err = io.ReadFull(r.from, b[have:])
	}
	return b, err
}

func tooLarge(n int) error {
	return fmt.Errorf("%d bytes are more than the %d that a frame can carry", n, maxPartBytes)
}

func (f frame) decode(into msgp.Unmarshaler) error {
	// Skipping first proves that every length in the message is backed by bytes, before anything is allocated for it.
	rest, err := msgp.Skip(f.message)
	if err == nil && len(rest) > 0 {
		err = errors.New("bytes follow its end")
	}
	if err == nil {
		_, err = into.UnmarshalMsg(f.message)
	}
	if err != nil {
		return fmt.Errorf("malformed message: %w", err)
	}
	return nil
}
