package mux

import (
	"context"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// stream takes one answer. To its handler it is a connection of its own, whose socket is full when it has no credit.
// So whatever protects a server from slow clients works on it too. One goroutine writes at a time, and any may close it.
type stream struct {
	net.Conn // the shared one, for its addresses
	session  *session
	kind     kind
	id       callID
	message  []byte
	ctx      context.Context //nolint:containedctx // that of the call, since Write has none
	cancel   context.CancelFunc

	credit   atomic.Int64
	granted  chan struct{}
	receipts chan bool   // nil unless it takes passes
	ended    atomic.Bool // the gateway expects no more frames

	// Only the writer uses these. left is -1 if the answer's length is not known.
	sent, left       int64
	deadline         time.Time
	frame            [][]byte
	passed, onlyPass bool
}

func (s *stream) Read([]byte) (int, error)        { return 0, io.EOF }
func (s *stream) SetReadDeadline(time.Time) error { return nil }
func (s *stream) SetDeadline(t time.Time) error   { return s.SetWriteDeadline(t) }

func (s *stream) SetWriteDeadline(t time.Time) error {
	s.deadline = t
	return nil
}

// Polls implements arrival.Stream.
func (s *stream) Polls(event int16) bool {
	return s.ctx.Err() != nil || event == unix.POLLOUT && s.credit.Load() > 0 && !s.session.out.blocked.Load()
}

// Close breaks the answer off, unless all of it has been written.
func (s *stream) Close() error {
	s.reset(0)
	return nil
}

func (s *stream) reset(why uint32) {
	if !s.ended.Swap(true) {
		s.session.out.post(header{kind: kindReset, call: s.id, count: why})
	}
	s.cancel()
}

// release follows the handler.
func (s *stream) release() {
	_ = s.Close()
	s.session.forget(s.id)
}

// finish ends an answer whose length was not known.
func (s *stream) finish() {
	if s.left < 0 && !s.ended.Swap(true) {
		s.session.out.post(header{kind: kindData, call: s.id})
	}
}

func (s *stream) Write(p []byte) (int, error) { return s.write([][]byte{p}, true) }

// TryWriteParts implements cork.PartsWriter.
func (s *stream) TryWriteParts(parts [][]byte) int {
	n, _ := s.write(parts, false)
	return n
}

func (s *stream) write(parts [][]byte, patient bool) (written int, err error) {
	for total := lengthOf(parts); written < total && err == nil; {
		n := int(min(int64(total-written), s.credit.Load(), maxData))
		switch {
		case s.ctx.Err() != nil:
			err = net.ErrClosed
		case n == 0:
			err = s.await(s.granted, nil, patient)
		default:
			if err = s.send(parts, written, n, patient); err == nil {
				written += n
			}
		}
	}
	return written, err
}

// send makes a frame of n bytes from an offset in parts.
//
// The first baseCredit of an answer never waits. A small file is charged to no budget while it is written,
// so a gateway that has stopped reading would otherwise keep its memory and its task.
func (s *stream) send(parts [][]byte, offset, n int, patient bool) error {
	out, small := s.session.out, s.sent+int64(n) <= baseCredit
	if !small && !out.tryTurn() {
		if err := s.await(nil, out.turn, patient); err != nil {
			return err
		}
	}
	h := header{kind: kindData, call: s.id, length: uint32(n), count: muchLeft}
	s.sent += int64(n)
	s.credit.Add(-int64(n))
	if s.left > 0 {
		s.left -= int64(n)
		h.count = uint32(min(s.left, muchLeft))
	}
	if h.count == 0 {
		s.ended.Store(true)
	}
	s.frame = appendRange(s.frame[:0], parts, offset, n)
	defer clear(s.frame)
	if small {
		out.post(h, s.frame...)
	} else {
		out.write(h, s.frame)
	}
	return nil
}

// await waits for credit or for the turn, whichever is not nil.
func (s *stream) await(granted <-chan struct{}, turn chan<- struct{}, patient bool) error {
	if !patient {
		return os.ErrDeadlineExceeded
	}
	var due <-chan time.Time
	if !s.deadline.IsZero() {
		due = time.After(time.Until(s.deadline))
	}
	select {
	case <-granted:
	case turn <- struct{}{}:
	case <-due:
		return os.ErrDeadlineExceeded
	case <-s.ctx.Done():
		return net.ErrClosed
	}
	return nil
}

// appendRange appends n bytes from an offset in parts, as slices that are not empty.
func appendRange(to, parts [][]byte, offset, n int) [][]byte {
	for _, part := range parts {
		if start, end := max(offset, 0), min(offset+n, len(part)); start < end {
			to = append(to, part[start:end])
		}
		offset -= len(part)
	}
	return to
}
