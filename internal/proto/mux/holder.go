package mux

import (
	"bufio"
	"errors"
	"io"
	"sync"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
)

// A call to a holder is a wire.HolderCall. Its answer is a wire.Reply and then its Payload, and has credit for all of that.

const (
	// holderWait is how long either end waits for the other. askChecks is the same, in checks.
	holderWait = 2 * time.Second
	askChecks  = int(holderWait / CheckEvery)
	// maxAsked bounds the bytes that a connection's calls to the holder may have asked for. Each counts for a block at least.
	maxAsked = 64 << 20
)

var errCrowded = errors.New("the shared connection has too much to send")

// ask is the gateway's end of a call to a holder. It has no goroutine, and its answer comes in one buffer.
type ask struct {
	credit int64
	checks int // guarded by the client

	mu     sync.Mutex
	done   func(*wire.Reply, error) // nil once it has been called
	answer buffer.Buffer
	filled int
}

// Ask does not block. It calls done once, perhaps before it returns. done must not block, and is given the reply's Payload.
func (c *Client) Ask(call *wire.HolderCall, done func(*wire.Reply, error)) {
	if c.out.queued() >= fullQueue {
		done(nil, errCrowded)
		return
	}
	message, _ := call.MarshalMsg(nil) // it cannot fail
	a := &ask{credit: call.Bytes(), done: done}
	c.mu.Lock()
	if c.retired.Load() {
		c.mu.Unlock()
		done(nil, ErrNotCarried)
		return
	}
	c.last++
	c.asks[c.last] = a
	c.owed.Add(a.credit)
	c.out.enqueue(header{kindHolder, c.last, uint32(len(message)), uint32(a.credit)}, message) // under the lock, so that ids rise
	c.mu.Unlock()
	c.out.flush()
}

// findAsk returns nil unless a call is to a holder, and has not ended.
func (c *Client) findAsk(id callID) *ask {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.asks[id]
}

func (c *Client) readAnswer(a *ask, h header, from *bufio.Reader) error {
	room, ok := a.room(h, c.memory.buffers)
	if !ok {
		return h.malformed()
	}
	defer room.Release()
	if room.Len() == 0 {
		_, err := from.Discard(int(h.length))
		return err
	}
	if _, err := io.ReadFull(from, room.Bytes()); err != nil {
		return err
	}
	if h.count == 0 {
		c.endAsk(h.call, a, nil)
	}
	return nil
}

// room returns the memory for a frame, or none if the call has ended. It reports false if the frame does not fit.
func (a *ask) room(h header, pool *buffer.Pool) (buffer.Buffer, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	start, rest := a.filled, int64(h.length)+int64(h.count)
	switch {
	case a.done == nil:
		return buffer.Buffer{}, true
	case h.length == 0, rest > a.credit+baseCredit, start > 0 && rest != int64(a.answer.Len()-start):
		return buffer.Buffer{}, false
	case start == 0:
		a.answer = pool.Get(int(rest))
	}
	a.filled += int(h.length)
	return a.answer.Slice(start, a.filled).Share(), true
}

// endAsk ends a call, unless it has ended. With no failure, all of its answer has come.
func (c *Client) endAsk(id callID, a *ask, failure error) {
	a.mu.Lock()
	done := a.done
	a.done = nil
	a.mu.Unlock()
	if done == nil {
		return
	}
	c.owed.Add(-a.credit)
	c.forget(id)
	if failure == nil {
		reply := new(wire.Reply)
		var payload []byte
		if payload, failure = reply.UnmarshalMsg(a.answer.Bytes()); failure == nil {
			reply.Payload = a.answer.Slice(a.answer.Len()-len(payload), a.answer.Len())
			done(reply, nil)
			return
		}
	}
	a.answer.Release()
	done(nil, failure)
}

// expireAsks is part of Check.
func (c *Client) expireAsks() {
	expired := map[callID]*ask{}
	c.mu.Lock()
	for id, a := range c.asks {
		a.checks++
		if a.checks > askChecks {
			expired[id] = a
		}
	}
	c.mu.Unlock()
	for id, a := range expired {
		c.out.post(header{kind: kindReset, call: id})
		c.endAsk(id, a, wire.ErrTimeout)
	}
}

// serveHolder waits only so long for the gateway to take its answer, which has no spool to go to.
func (s *stream) serveHolder() {
	call := new(wire.HolderCall)
	if _, err := call.UnmarshalMsg(s.message); err != nil {
		return
	}
	weight := max(call.Bytes(), record.BlockSize)
	defer s.session.asked.Add(-weight)
	if s.session.asked.Add(weight) > maxAsked {
		s.reset(refused)
		return
	}
	s.session.Holder(s.ctx, call, func(reply *wire.Reply) {
		head, _ := reply.MarshalMsg(nil) // it cannot fail
		s.left, s.deadline = int64(len(head)+reply.Payload.Len()), time.Now().Add(holderWait)
		_, _ = s.write([][]byte{head, reply.Payload.Bytes()}, true) // the gateway sees the answer break off
	})
}
