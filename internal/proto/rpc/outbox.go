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
	// entryBytes is charged for each frame on top of its contents.
	entryBytes = 128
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
type outbox struct {
	bytes atomic.Int64 // queued or being written
	wake  chan struct{}

	mu     sync.Mutex
	frames []outgoing
	closed bool
}

func newOutbox() *outbox { return &outbox{wake: make(chan struct{}, 1)} }

// measure sets bytes, or says that the frame is too large.
func (f *outgoing) measure() error {
	messageBytes := 0
	if f.message != nil {
		messageBytes = f.message.Msgsize()
	}
	if n := max(messageBytes, len(f.payload)); n > maxPartBytes {
		return tooLarge(n)
	}
	f.bytes = int64(entryBytes + messageBytes + len(f.payload))
	return nil
}

// push queues a measured frame unless that would take the queue past limit. A closed outbox discards it.
func (o *outbox) push(f outgoing, limit int64) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return nil
	}
	if queued := o.bytes.Load(); queued > 0 && queued+f.bytes > limit {
		return ErrBusy
	}
	o.bytes.Add(f.bytes)
	o.frames = append(o.frames, f)
	if len(o.frames) == 1 {
		// This send cannot block: drain receives the previous signal before it empties the queue.
		o.wake <- struct{}{}
	}
	return nil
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
	var batch []outgoing
	for range o.wake {
		// Goroutines that are ready to run often have frames for this peer, and can then share the write.
		runtime.Gosched()
		o.mu.Lock()
		batch, o.frames = o.frames, batch[:0]
		o.mu.Unlock()

		if err := o.write(l, batch); err != nil {
			return err
		}
		if cap(batch) > keptFrames {
			batch = nil
		}
	}
	return nil
}

func (o *outbox) write(l *link, batch []outgoing) error {
	e := l.socket.pool.plain.get(func() *encoder { return &encoder{} })
	l.socket.Cork()
	for i, f := range batch {
		batch[i] = outgoing{}
		if f.ended == nil || !f.ended.Load() {
			if err := e.add(l.stream, f); err != nil {
				return err
			}
		}
		o.bytes.Add(-f.bytes)
	}
	if err := e.flush(l.stream); err != nil {
		return err
	}
	if cap(e.pending) <= transferBytes {
		l.socket.pool.plain.put(e)
	}
	return l.socket.Uncork()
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
