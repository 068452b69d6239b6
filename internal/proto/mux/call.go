package mux

import (
	"context"
	"io"
	"net/http"
	"sync"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
)

const (
	// firstLoan lets a file of one blob come in a single round trip.
	firstLoan = 1 << 20
	// longWindow is how far a long download may run ahead of its reader. It is about 1 GB/s at a round trip of 2 ms.
	longWindow = 4 << 20
)

// call is the reader of one answer. It must be closed, which any goroutine may do.
type call struct {
	client  *Client
	id      callID
	ctx     context.Context //nolint:containedctx // that of the request, since Read has none
	arrived chan struct{}

	mu     sync.Mutex
	pieces []buffer.Buffer
	// held is the bytes in pieces, credit what the server may still send, and left what it has yet to.
	held, credit, left int64
	// loan is what the call counts in its Memory, and owed in its Client.
	loan, owed int64
	begun      bool
	failure    error // follows the pieces
	// passing is set while passes stand for the bytes, so that few are coming, whatever the credit.
	takesPasses, passing bool
	passes               []*wire.Pass
	early                *wire.Pass
}

// receive reports false if the server had no credit for the bytes.
func (c *call) receive(data buffer.Buffer, left int64) bool {
	defer signal(c.arrived)
	c.mu.Lock()
	defer c.mu.Unlock()
	n, last := int64(data.Len()), len(c.pieces)-1
	switch {
	case c.failure != nil:
		return true
	case n > c.credit:
		return false
	case last >= 0 && c.pieces[last].Len()+data.Len() <= buffer.PageSize: // or each of many small frames would hold a page
		earlier := c.pieces[last]
		c.pieces[last] = buffer.List{earlier, data}.Join(c.client.memory.buffers)
		earlier.Release()
	case n > 0:
		c.pieces = append(c.pieces, data.Share())
	}
	c.held, c.credit, c.left, c.begun = c.held+n, c.credit-n, left, true
	c.account()
	return true
}

// account follows each change of held, credit or left.
func (c *call) account() {
	coming := min(c.credit, c.left)
	if loan := max(c.held+coming-baseCredit, 0); loan != c.loan {
		c.client.memory.lent.Add(loan - c.loan)
		c.loan = loan
	}
	if c.passing {
		coming = 0
	}
	if c.begun && coming != c.owed {
		c.client.owed.Add(coming - c.owed)
		c.owed = coming
	}
}

// fail ends the answer after the bytes that have come. It reports whether the server had more to send.
func (c *call) fail(cause error) (unfinished bool) {
	defer signal(c.arrived)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failure != nil {
		return false
	}
	c.failure, c.credit = cause, 0
	c.account()
	return c.left > 0
}

func (c *call) Read(p []byte) (n int, err error) {
	err = c.await(len(p), func() {
		for len(c.pieces) > 0 && n < len(p) {
			first := c.pieces[0]
			copied := copy(p[n:], first.Bytes())
			n, c.held, c.pieces[0] = n+copied, c.held-int64(copied), first.Slice(copied, first.Len())
			if copied == first.Len() {
				c.pop().Release()
			}
		}
	})
	return n, err
}

// Lend implements client.Lender.
func (c *call) Lend(room int) (bytes []byte, release func(), _ error) {
	var piece buffer.Buffer
	if err := c.await(room, func() { piece = c.pop() }); err != nil {
		return nil, nil, err
	}
	memory, excess := c.client.memory, int64(max(piece.Len()-room, 0))
	memory.lent.Add(excess)
	return piece.Bytes(), func() {
		piece.Release()
		memory.lent.Add(-excess)
	}, nil
}

func (c *call) pop() buffer.Buffer {
	first := c.pieces[0]
	c.pieces[0], c.pieces = buffer.Buffer{}, c.pieces[1:]
	c.held -= int64(first.Len())
	return first
}

// await calls take, under the lock, once there are pieces. Its reader has room for so many bytes.
func (c *call) await(room int, take func()) error {
	for c.ctx.Err() == nil {
		took, granted, err := c.try(room, take)
		if granted > 0 {
			c.client.out.post(header{kind: kindCredit, call: c.id, count: uint32(granted)})
		}
		if took || err != nil {
			return err
		}
		select {
		case <-c.arrived:
		case <-c.ctx.Done():
		}
	}
	_ = c.Close()
	return context.Cause(c.ctx)
}

// try is one look of await. It returns the credit that the server is to be given.
func (c *call) try(room int, take func()) (took bool, granted int64, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.account()
	switch took = len(c.pieces) > 0; {
	case took:
		take()
	case c.failure != nil:
		return false, 0, c.failure
	case c.left == 0:
		return false, 0, io.EOF
	}
	return took, c.grant(room), nil
}

// grant gives credit in steps of half a window. Once slow clients have taken the Memory, a call's window is the room
// that its reader has found elsewhere. So they cannot slow the others to a crawl.
func (c *call) grant(room int) int64 {
	if !c.begun || c.failure != nil || c.credit >= c.left {
		return 0
	}
	window := int64(longWindow)
	if c.passing || !c.client.memory.plentiful() {
		window = max(baseCredit, min(int64(room), firstLoan))
	}
	free := window - c.held - c.credit
	if free < window/2 {
		return 0
	}
	c.credit += free
	return free
}

func (c *call) Close() error {
	if c.fail(http.ErrBodyReadAfterClose) {
		c.client.out.post(header{kind: kindReset, call: c.id})
		c.client.forget(c.id)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	buffer.List(c.pieces).Release()
	c.pieces, c.held = nil, 0
	c.account()
	return nil
}
