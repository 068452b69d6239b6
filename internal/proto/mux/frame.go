package mux

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

const (
	headerBytes = 1 + 8 + 4 + 4
	// maxMessage bounds the message that begins a call.
	maxMessage = 16 << 10
	// maxData bounds a frame of an answer, and so how long another call's frame waits for its turn.
	maxData = 512 << 10
	// baseCredit is what any call may be sent unasked. It covers a head and a small file.
	baseCredit = 32 << 10
	// muchLeft stands for a count of bytes that is unknown, or does not fit.
	muchLeft = math.MaxUint32
	refused  = 1
)

// ErrMalformed ends a connection whose peer does not keep to the protocol.
var ErrMalformed = errors.New("malformed frame")

type kind uint8

const (
	// kindHTTP begins a call. Its count is the credit beyond baseCredit.
	kindHTTP kind = iota + 1
	// kindData is some of an answer. Its count is how many bytes are left, so the last frame has 0.
	kindData
	// kindCredit lets the server send count more bytes of an answer.
	kindCredit
	// kindReset ends a call early, from either side. Its count is refused if the server had no room for the call.
	kindReset
	// kindPing is sent back by the server.
	kindPing
	// kindGoAway asks the gateway to begin no more calls on the connection.
	kindGoAway
	// kindDownload is kindHTTP for a gateway that takes passes.
	kindDownload
	// kindPass stands for some of the answer to a kindDownload, and kindReceipt is the gateway's word on the oldest.
	kindPass
	kindReceipt
	// kindHolder begins a call to the server's holder. Its count is as for kindHTTP.
	kindHolder
	// kindPush belongs to no call.
	kindPush
)

func (k kind) beginsCall() bool { return k == kindHTTP || k == kindDownload || k == kindHolder }

// maxPayload is zero for a kind that has none.
func (k kind) maxPayload() uint32 {
	switch {
	case k.beginsCall(), k == kindPass:
		return maxMessage
	case k == kindData:
		return maxData
	case k == kindPush:
		return maxPush
	}
	return 0
}

// callID rises with each call of a connection.
type callID uint64

// header comes before each frame's payload.
type header struct {
	kind          kind
	call          callID
	length, count uint32
}

func (h header) appendTo(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(h.kind)), uint64(h.call))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, h.length), h.count)
}

func (h header) malformed() error { return fmt.Errorf("%w: %+v", ErrMalformed, h) }

func readHeader(from *bufio.Reader) (header, error) {
	b, err := from.Peek(headerBytes)
	if err != nil {
		return header{}, err
	}
	h := header{
		kind: kind(b[0]), call: callID(binary.BigEndian.Uint64(b[1:])),
		length: binary.BigEndian.Uint32(b[9:]), count: binary.BigEndian.Uint32(b[13:]),
	}
	if h.length > h.kind.maxPayload() {
		return header{}, h.malformed()
	}
	_, err = from.Discard(headerBytes)
	return h, err
}

// signal wakes whoever waits on a channel that has room for one.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
