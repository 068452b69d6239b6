package gateway

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
)

const (
	// MaxHeld is the size of the largest body that can go to a second server. The AWS CLI's parts have 8 MiB.
	MaxHeld = 16 << 20
	// blockBytes is how much memory a body takes ahead of its bytes, so a client holds little more than it has sent.
	blockBytes = 64 << 10
)

// budget bounds the bytes of bodies in memory. Nobody waits for it: a body that gets no room is streamed.
type budget struct {
	limit int64
	used  atomic.Int64
}

// share is what one request has of a budget.
type share struct {
	budget *budget
	bytes  int64
}

func (s *share) take(bytes int64) bool {
	if s.budget.used.Add(bytes) > s.budget.limit {
		s.budget.used.Add(-bytes)
		return false
	}
	s.bytes += bytes
	return true
}

func (s *share) release() { s.budget.used.Add(-s.bytes) }

// blocks are the start of a body, or all of it.
type blocks [][]byte

func (b blocks) reader() io.Reader { return new(net.Buffers(slices.Clone(b))) }

func (b blocks) size() (bytes int64) {
	for _, block := range b {
		bytes += int64(len(block))
	}
	return bytes
}

// hold reads a body, whose length is -1 if unknown, for as long as there is room.
func hold(body io.Reader, length int64, share *share) (held blocks, whole bool, _ error) {
	if length > MaxHeld {
		return nil, false, nil
	}
	if length < 0 {
		length = MaxHeld
	}
	for room := length + 1; room > 0 && share.take(min(room, blockBytes)); room -= blockBytes {
		block, n := make([]byte, min(room, blockBytes)), 0
		for n < len(block) { // io.ReadFull has the same error for a short block as net/http for a broken body
			got, err := body.Read(block[n:])
			n += got
			if errors.Is(err, io.EOF) {
				return append(held, block[:n]), true, nil
			} else if err != nil {
				return nil, false, err
			}
		}
		held = append(held, block)
	}
	return held, false, nil
}
