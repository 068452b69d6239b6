package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/sys/buffer"
)

const (
	headerBytes = 16
	// maxPartBytes bounds a message, and a payload. A config snapshot can reach half of it.
	maxPartBytes = 128 << 20
	// A length up to trustedBytes is allocated at once. Beyond it, memory grows as the bytes arrive.
	trustedBytes = 8 << 20
	// A connection has room of its own for a message of up to smallBytes, which nearly all are.
	smallBytes = 512
)

type callID uint64

const heartbeatID callID = 0

// outgoing is a frame to be sent. It is encoded only when its turn comes, straight into the write buffer.
type outgoing struct {
	id      callID
	message msgp.MarshalSizer // may be nil
	payload buffer.Buffer
	ended   *atomic.Bool // if it is set by then, the frame is not sent; may be nil
	bytes   int64        // at least what it takes on the wire
}

// measure sets bytes, or says that the frame is too large.
func (f *outgoing) measure() error {
	messageBytes := 0
	if f.message != nil {
		messageBytes = f.message.Msgsize()
	}
	if n := max(messageBytes, f.payload.Len()); n > maxPartBytes {
		return tooLarge(n)
	}
	f.bytes = int64(entryBytes + messageBytes + f.payload.Len())
	return nil
}

func tooLarge(n int) error {
	return fmt.Errorf("%d bytes are more than the %d that a frame can carry", n, maxPartBytes)
}

// appendHead appends all of the frame but its payload.
func (f *outgoing) appendHead(b []byte) (_ []byte, err error) {
	header := len(b)
	b = append(b, make([]byte, headerBytes)...)
	message := len(b)
	if f.message != nil {
		if b, err = f.message.MarshalMsg(b); err != nil {
			return nil, err
		}
	}
	binary.BigEndian.PutUint64(b[header:], uint64(f.id))
	binary.BigEndian.PutUint32(b[header+8:], uint32(len(b)-message))
	binary.BigEndian.PutUint32(b[header+12:], uint32(f.payload.Len()))
	return b, nil
}

// frame is a received frame. Its message is good until the next is read. Its payload is given to the receiver.
type frame struct {
	id      callID
	message []byte
	payload buffer.Buffer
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

// frameReader yields a frame only once all of it has arrived. It must not be used after an error.
type frameReader struct {
	from io.Reader
	pool *buffer.Pool
	// arriving is the length of a large message that is being read.
	arriving atomic.Int64

	small [smallBytes]byte
	large buffer.Buffer // has the latest message, unless that was small
}

func (r *frameReader) next() (f frame, err error) {
	r.release()
	header := r.small[:headerBytes]
	if err = r.fill(header); err != nil {
		return frame{}, err
	}
	f.id = callID(binary.BigEndian.Uint64(header))
	messageBytes, payloadBytes := binary.BigEndian.Uint32(header[8:]), binary.BigEndian.Uint32(header[12:])
	if n := max(messageBytes, payloadBytes); n > maxPartBytes {
		return frame{}, tooLarge(int(n))
	}
	if f.message, err = r.readMessage(int(messageBytes)); err != nil {
		return frame{}, err
	}
	if f.payload, err = r.readPart(int(payloadBytes)); err != nil {
		return frame{}, err
	}
	return f, nil
}

// release gives up the latest message.
func (r *frameReader) release() {
	r.large.Release()
	r.large = buffer.Buffer{}
}

func (r *frameReader) fill(b []byte) error {
	_, err := io.ReadFull(r.from, b)
	return err
}

func (r *frameReader) readMessage(n int) (_ []byte, err error) {
	if n == 0 {
		return nil, nil
	}
	if n <= smallBytes {
		return r.small[:n], r.fill(r.small[:n])
	}
	r.arriving.Store(int64(n))
	defer r.arriving.Store(0)
	r.large, err = r.readPart(n)
	return r.large.Bytes(), err
}

func (r *frameReader) readPart(n int) (buffer.Buffer, error) {
	if n == 0 {
		return buffer.Buffer{}, nil
	}
	if n > trustedBytes {
		return r.readHuge(n)
	}
	b := r.pool.Get(n)
	if err := r.fill(b.Bytes()); err != nil {
		b.Release()
		return buffer.Buffer{}, err
	}
	return b, nil
}

func (r *frameReader) readHuge(n int) (buffer.Buffer, error) {
	b := make([]byte, trustedBytes)
	_, err := io.ReadFull(r.from, b)
	for have := len(b); err == nil && have < n; have = len(b) {
		more := min(have, n-have)
		b = slices.Grow(b, more)[:have+more]
		_, err = io.ReadFull(r.from, b[have:])
	}
	if err != nil {
		return buffer.Buffer{}, err
	}
	return buffer.Of(b), nil
}
