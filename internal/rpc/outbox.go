package rpc

import (
	"errors"
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/tinylib/msgp/msgp"
)

const (
	// queueBytes bounds what waits for one connection. An empty queue takes any frame.
	queueBytes = 64 << 20
	// entryBytes is charged for each frame on top of its contents.
	entryBytes = 128
	// promptBytes of frames fit in a corked socket's buffer, TLS and all, so writing them there cannot block.
	promptBytes = transferBytes / 2
	// keptFrames is the longest queue whose memory is kept for reuse.
	keptFrames = 1024
)

// ErrBusy is the error of a call that was dropped because its connection has too much waiting.
var ErrBusy = errors.New("too much is waiting for this peer")

// outgoing is a frame to be sent. It is encoded only when its turn comes, straight into the write buffer.
type outgoing struct {
	id      callID
	message msgp.MarshalSizer // may be nil
	payload []byte
	ended   *atomic.Bool // if it is set by then, the frame is not sent; may be nil
	bytes   int64
}

// outbox is the queue of one connection. Any goroutine may push, and one drains.
//
// Waking that one costs more than a write does. So a goroutine that is about to wait anyway holds the outbox while it
// pushes, and then writes for itself whatever can go without blocking.
type outbox struct {
	bytes atomic.Int64 // queued or being written
	wake  chan struct{}

	// writing is held from taking frames until they are written. It guards the next two fields.
	writing sync.Mutex
	batch   []outgoing
	unsent  bool // the socket is still corked, and only the drain may go on

	mu      sync.Mutex
	frames  []outgoing
	holders int
	closed  bool
}

func newOutbox() *outbox { return &outbox{wake: make(chan struct{}, 1)} }

// push queues a frame unless that would take the queue past limit. A closed outbox discards it.
func (o *outbox) push(f outgoing, limit int64) error {
	messageBytes := 0
	if f.message != nil {
		messageBytes = f.message.Msgsize()
	}
	if n := max(messageBytes, len(f.payload)); n > maxPartBytes {
		return tooLarge(n)
	}
	f.bytes = int64(entryBytes + messageBytes + len(f.payload))

	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return nil
	}
	if queued := o.bytes.Load(); queued > 0 && queued+f.bytes > limit {
		return ErrBusy
	}
	o.bytes.Add(f.bytes)
	if o.frames = append(o.frames, f); o.holders == 0 {
		o.wakeDrain()
	}
	return nil
}

// wakeDrain needs mu.
func (o *outbox) wakeDrain() {
	if !o.closed && len(o.wake) == 0 {
		o.wake <- struct{}{}
	}
}

// hold leaves what is pushed to the release that must follow, with no blocking in between.
func (o *outbox) hold() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.holders++
}

// release writes the queue to l, or wakes the drain for it. It never blocks.
func (o *outbox) release(l *link) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.holders--; len(o.frames) == 0 {
		return
	}
	if len(o.wake) > 0 || !o.writing.TryLock() {
		o.wakeDrain()
		return
	}
	defer o.writing.Unlock()
	if !o.unsent && o.bytes.Load() <= promptBytes {
		o.batch, o.frames = o.frames, o.batch[:0]
		o.mu.Unlock()
		err := o.encode(l)
		o.unsent = err != nil || !l.socket.TryUncork()
		o.mu.Lock()
		if err != nil {
			l.close()
		}
		if !o.unsent {
			return
		}
	}
	o.wakeDrain()
}

func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.closed {
		o.closed, o.frames = true, nil
		close(o.wake)
	}
}

// drain writes the frames to l until the outbox is closed or a write fails.
func (o *outbox) drain(l *link) error {
	for range o.wake {
		// Goroutines that are ready to run often have frames for this peer, and can then share the write.
		runtime.Gosched()
		if err := o.writeAll(l); err != nil {
			return err
		}
	}
	return nil
}

func (o *outbox) writeAll(l *link) error {
	o.writing.Lock()
	defer o.writing.Unlock()
	o.mu.Lock()
	o.batch, o.frames = o.frames, o.batch[:0]
	o.mu.Unlock()
	err := o.encode(l)
	if err == nil {
		err = l.socket.Uncork()
	}
	o.unsent = err != nil
	return err
}

// encode corks the socket and writes the batch to it.
func (o *outbox) encode(l *link) error {
	e := l.socket.pool.plain.get(func() *encoder { return &encoder{} })
	l.socket.Cork()
	for i, f := range o.batch {
		o.batch[i] = outgoing{}
		if f.ended == nil || !f.ended.Load() {
			if err := e.add(l.stream, f); err != nil {
				return err
			}
		}
		o.bytes.Add(-f.bytes)
	}
	if cap(o.batch) > keptFrames {
		o.batch = nil
	}
	err := e.flush(l.stream)
	if cap(e.pending) <= transferBytes {
		l.socket.pool.plain.put(e)
	}
	return err
}

// encoder gathers small frames into few TLS records. A payload goes to TLS straight from its owner's buffer.
type encoder struct{ pending []byte }

func (e *encoder) add(w io.Writer, f outgoing) (err error) {
	if e.pending, err = appendFrame(e.pending, f.id, f.message, len(f.payload)); err != nil {
		return err
	}
	if len(f.payload) == 0 && len(e.pending) < transferBytes/4 {
		return nil
	}
	if err = e.flush(w); err != nil {
		return err
	}
	_, err = w.Write(f.payload)
	return err
}

func (e *encoder) flush(w io.Writer) error {
	_, err := w.Write(e.pending)
	e.pending = e.pending[:0]
	return err
}
