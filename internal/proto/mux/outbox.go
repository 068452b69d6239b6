package mux

import (
	"cmp"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"baton.example/baton/internal/sys/arrival"
	"baton.example/baton/internal/sys/cork"
	"baton.example/baton/internal/sys/nonblock"
)

const (
	// Past fullQueue, no new call begins until the socket has taken the queue.
	fullQueue = 256 << 10
	// keptBytes is the most that each of an idle connection's buffers keeps.
	keptBytes = 8 << 10
	// maxUnsent bounds what the kernel holds and has yet to send. It would take megabytes, and no small frame can pass those.
	maxUnsent = 512 << 10
	// deadAfter is how long a peer may take nothing, or a gateway say nothing, before its connection is closed.
	deadAfter = 2 * time.Minute
)

// outbox writes the frames of one connection, on its callers' goroutines, since waking another costs more than a write.
//
// No caller ever waits for the socket, or a peer that is paused could keep it, and its memory, past its deadline.
// What the kernel does not take at once is copied, and a goroutine holds the turn until that has gone.
// Small frames wait for no turn: they join a queue, which leaves before any large frame that is waiting.
type outbox struct {
	conn   net.Conn // the socket, or TLS on it
	socket net.Conn
	raw    syscall.RawConn
	// turn is full while a goroutine writes.
	turn chan struct{}
	// blocked is set while that goroutine waits for the socket.
	blocked atomic.Bool

	mu    sync.Mutex
	queue []byte

	// Only the holder of the turn uses these.
	batch, unsent []byte
	parts         [][]byte
}

// newOutbox takes a TCP connection, or TLS on a *cork.Conn.
func newOutbox(conn net.Conn) *outbox {
	o := &outbox{conn: conn, socket: arrival.Socket(conn), turn: make(chan struct{}, 1)}
	o.raw, _ = o.socket.(syscall.Conn).SyscallConn() // it fails only for a nil connection
	limitUnsent(o.raw, maxUnsent)
	return o
}

// close fails the connection's reader, which ends its calls.
func (o *outbox) close() { _ = o.socket.Close() } // closing TLS writes, and so may wait for the peer

// post sends a small frame.
func (o *outbox) post(h header, payload ...[]byte) {
	o.enqueue(h, payload...)
	o.flush()
}

// enqueue must be followed by flush.
func (o *outbox) enqueue(h header, payload ...[]byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queue = h.appendTo(o.queue)
	for _, part := range payload {
		o.queue = append(o.queue, part...)
	}
}

func (o *outbox) queued() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.queue)
}

// flush writes the queue, or leaves that to the holder of the turn.
func (o *outbox) flush() {
	if o.tryTurn() {
		o.write(header{}, nil)
	}
}

func (o *outbox) tryTurn() bool {
	select {
	case o.turn <- struct{}{}:
		return true
	default:
		return false
	}
}

// awaitRoom waits while the queue is full, and reports false if done is closed first.
func (o *outbox) awaitRoom(done <-chan struct{}) bool {
	if o.queued() < fullQueue {
		return true
	}
	select {
	case o.turn <- struct{}{}:
		o.write(header{}, nil)
		return true
	case <-done:
		return false
	}
}

// write is for the holder of the turn, and gives that up. It sends the queue, and then a frame if that has a payload.
func (o *outbox) write(h header, payload [][]byte) {
	o.mu.Lock()
	o.batch, o.queue = o.queue, o.batch
	o.mu.Unlock()
	if len(payload) > 0 {
		o.batch = h.appendTo(o.batch)
	}
	if len(o.batch) > 0 {
		o.parts = append(append(o.parts, o.batch), payload...)
		o.send(o.parts)
	}
	clear(o.parts)
	o.parts, o.batch = o.parts[:0], emptied(o.batch)
	if len(o.unsent) > 0 {
		o.blocked.Store(true)
		go o.drain()
		return
	}
	<-o.turn
	if o.queued() > 0 && o.tryTurn() {
		go o.write(header{}, nil) // or a busy connection could keep this caller for good
	}
}

func emptied(b []byte) []byte {
	if cap(b) > keptBytes {
		return nil
	}
	return b[:0]
}

// send gives parts to the kernel, and what that does not take to unsent.
func (o *outbox) send(parts [][]byte) {
	if o.conn == o.socket {
		o.offer(parts...)
		return
	}
	socket := o.socket.(*cork.Conn)
	socket.CorkInto(underTLS{o})
	var err error
	for i := 0; i < len(parts) && err == nil; i++ {
		_, err = o.conn.Write(parts[i])
	}
	if cmp.Or(err, socket.Uncork()) != nil {
		o.close()
	}
}

// offer is send for bytes that are ready for the socket.
func (o *outbox) offer(parts ...[]byte) {
	taken := 0
	if len(o.unsent) == 0 {
		taken = nonblock.TryWriteParts(o.raw, parts)
	}
	for _, part := range parts {
		n := min(taken, len(part))
		o.unsent, taken = append(o.unsent, part[n:]...), taken-n
	}
}

// underTLS takes the records of an outbox. It is a cork.PartsWriter.
type underTLS struct{ *outbox }

func (u underTLS) Write(p []byte) (int, error) { return u.TryWriteParts([][]byte{p}), nil }

func (u underTLS) TryWriteParts(parts [][]byte) int {
	u.offer(parts...)
	return lengthOf(parts)
}

// drain holds the turn until the socket has taken all that is unsent, or has failed.
func (o *outbox) drain() {
	_ = o.socket.SetWriteDeadline(time.Now().Add(deadAfter)) // if this fails, so does the write
	if _, err := o.socket.Write(o.unsent); err != nil {
		o.close()
	}
	o.unsent = emptied(o.unsent)
	o.blocked.Store(false)
	o.write(header{}, nil)
}

func lengthOf(parts [][]byte) (n int) {
	for _, part := range parts {
		n += len(part)
	}
	return n
}
