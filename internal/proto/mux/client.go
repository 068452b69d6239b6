package mux

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/sys/buffer"
)

const (
	// CheckEvery is how often a Client's owner must call Check.
	CheckEvery = 500 * time.Millisecond
	// A connection is retired once it has owed an answer for silentChecks with nothing heard, or had no call for idleChecks.
	silentChecks = 3
	idleChecks   = int(deadAfter / 2 / CheckEvery)
	// readAhead takes the whole frame of a small file in one system call.
	readAhead = 8 << 10
)

var (
	// ErrNotCarried is the error of a call that may fare better on a connection of its own. It was too large, the server
	// had no room for it, or its connection had ended before any of its answer came. In that last case it may have been served.
	ErrNotCarried = errors.New("the shared connection has not carried the call")
	errReset      = errors.New("the server has broken off its answer")
)

// Client is the gateway's end of a connection. Its reader never waits for a call, since every byte that comes has credit.
type Client struct {
	out    *outbox
	memory *Memory
	heard  atomic.Bool // since the last Check
	// owed is what the server has credit for, and has yet to send, of answers that have begun. Pushes count too.
	owed    atomic.Int64
	retired atomic.Bool // it is set under mu

	mu    sync.Mutex
	calls map[callID]*call // whose answers have not all come
	asks  map[callID]*ask  // the same, to the holder
	last  callID
	// pushes counts those that wait to be written.
	pushes int
	// asked is set while a call has had no sign of life, even if it has been given up.
	asked         bool
	checked       callID // last, as of the last Check
	silence, idle int    // in checks
}

// NewClient takes a connection whose handshake is over. That is TCP, or TLS on a *cork.Conn.
func NewClient(conn net.Conn, memory *Memory) *Client {
	c := &Client{out: newOutbox(conn), memory: memory, calls: map[callID]*call{}, asks: map[callID]*ask{}}
	go func() { c.end(c.read(bufio.NewReaderSize(noting{conn, &c.heard}, readAhead))) }()
	return c
}

// noting notes each read, so that a large frame on a slow link is not taken for silence.
type noting struct {
	io.Reader
	did *atomic.Bool
}

func (r noting) Read(p []byte) (int, error) {
	defer r.did.Store(true)
	return r.Reader.Read(p)
}

// Retired reports whether the connection takes no more calls.
func (c *Client) Retired() bool { return c.retired.Load() }

// Owed returns how many bytes are on their way, ahead of the answer to a new call.
func (c *Client) Owed() int64 { return c.owed.Load() }

// Check pings a server that is silent, and then retires its connection: a new one gets through a network that has
// healed sooner than TCP's next try would. Its calls go on waiting, since a paused server may be the only one that
// still has a replaced file. Their callers decide when to give up.
func (c *Client) Check() {
	c.expireAsks()
	c.mu.Lock()
	used := c.last != c.checked
	c.checked, c.asked = c.last, c.asked || used
	if c.heard.Swap(false) {
		c.asked, c.silence = false, 0
	} else if c.asked || c.busy() {
		c.silence++
	}
	c.idle++
	if used || c.busy() {
		c.idle = 0
	}
	ping, done := c.silence == 1, c.silence >= silentChecks || c.idle >= idleChecks
	c.mu.Unlock()
	if ping {
		c.out.post(header{kind: kindPing})
	}
	if done {
		c.Retire()
	}
}

// Closed reports whether the connection needs no more checks.
func (c *Client) Closed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.finished()
}

func (c *Client) finished() bool { return c.retired.Load() && !c.busy() }

func (c *Client) busy() bool { return len(c.calls)+len(c.asks)+c.pushes > 0 }

// Retire has the connection take no more calls, and close as soon as it has none.
func (c *Client) Retire() {
	c.mu.Lock()
	c.retired.Store(true)
	c.mu.Unlock()
	c.forget(0)
}

// forget drops a call that will get no more frames.
func (c *Client) forget(id callID) {
	c.mu.Lock()
	delete(c.calls, id)
	delete(c.asks, id)
	finished := c.finished()
	c.mu.Unlock()
	if finished {
		c.out.close()
	}
}

// begin sends the message of a call. If its answer may be large, that gets credit for a whole blob.
// Only with that may it take passes, since the memory for the first blob must be sure.
func (c *Client) begin(ctx context.Context, k kind, message []byte, large bool) (*call, error) {
	if !c.out.awaitRoom(ctx.Done()) {
		return nil, context.Cause(ctx)
	}
	next := &call{client: c, ctx: ctx, arrived: make(chan struct{}, 1), credit: baseCredit, left: muchLeft}
	c.mu.Lock()
	if c.retired.Load() {
		c.mu.Unlock()
		return nil, ErrNotCarried
	}
	if large && c.memory.lend(firstLoan) {
		next.credit, next.loan = baseCredit+firstLoan, firstLoan
	} else {
		k = kindHTTP
	}
	next.takesPasses = k == kindDownload
	c.last++
	next.id, c.calls[c.last] = c.last, next
	c.out.enqueue(header{k, next.id, uint32(len(message)), uint32(next.loan)}, message) // under the lock, so that ids rise
	c.mu.Unlock()
	c.out.flush()
	return next, nil
}

// find returns nil for a call that has ended.
func (c *Client) find(id callID) *call {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.calls[id]
}

func (c *Client) read(from *bufio.Reader) error {
	for {
		h, err := readHeader(from)
		if err != nil {
			return err
		}
		switch h.kind {
		case kindData:
			err = c.readData(h, from)
		case kindReset:
			if reset := c.find(h.call); reset != nil {
				reset.fail(causeOfReset(h))
				c.forget(h.call)
			} else if a := c.findAsk(h.call); a != nil {
				c.endAsk(h.call, a, causeOfReset(h))
			}
		case kindPass:
			err = c.readPass(h, from)
		case kindGoAway:
			c.Retire()
		case kindPing:
		default:
			err = h.malformed()
		}
		if err != nil {
			return err
		}
	}
}

func causeOfReset(h header) error {
	if h.count == refused {
		return ErrNotCarried
	}
	return errReset
}

func (c *Client) readData(h header, from *bufio.Reader) error {
	if a := c.findAsk(h.call); a != nil {
		return c.readAnswer(a, h, from)
	}
	answered := c.find(h.call)
	if answered == nil {
		_, err := from.Discard(int(h.length))
		return err
	}
	data := c.memory.buffers.Get(int(h.length))
	defer data.Release()
	if _, err := io.ReadFull(from, data.Bytes()); err != nil {
		return err
	}
	if !answered.receive(data, int64(h.count)) {
		return h.malformed()
	}
	if h.count == 0 {
		c.forget(h.call)
	}
	return nil
}

// end fails every call.
func (c *Client) end(cause error) {
	c.out.close()
	c.mu.Lock()
	c.retired.Store(true)
	calls, asks := c.calls, c.asks
	c.calls, c.asks = nil, nil
	c.mu.Unlock()
	// The cause may be io.EOF, which would pass for the end of an answer.
	broke := fmt.Errorf("the shared connection to %s broke: %s", c.out.conn.RemoteAddr(), cause.Error())
	for id, a := range asks {
		c.endAsk(id, a, broke)
	}
	for _, broken := range calls {
		if broken.begun { // only this goroutine sets that
			broken.fail(broke)
		} else {
			broken.fail(ErrNotCarried)
		}
	}
}

// Memory bounds what the calls of all Clients hold or have credit for, beyond their baseCredit.
type Memory struct {
	limit   int64
	lent    atomic.Int64
	buffers *buffer.Pool
}

// NewMemory returns a Memory of so many bytes, whose frames are read into buffers from a pool.
func NewMemory(limit int64, buffers *buffer.Pool) *Memory {
	return &Memory{limit: limit, buffers: buffers}
}

// Lent returns how many bytes are in use.
func (m *Memory) Lent() int64 { return m.lent.Load() }

func (m *Memory) lend(bytes int64) bool {
	if m.lent.Add(bytes) > m.limit {
		m.lent.Add(-bytes)
		return false
	}
	return true
}

// Borrow takes memory for a blob that is read by a pass. Unless it is needed, it comes from the half for long downloads.
func (m *Memory) Borrow(bytes int64, needed bool) bool {
	if !needed && !m.plentiful() {
		return false
	}
	m.lent.Add(bytes)
	return true
}

// Repay follows Borrow.
func (m *Memory) Repay(bytes int64) { m.lent.Add(-bytes) }

// plentiful keeps half of the memory from long downloads, whose clients may stall with it.
func (m *Memory) plentiful() bool { return m.lent.Load()+longWindow <= m.limit/2 }
