package rpc

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// entryBytes is charged for each frame on top of its contents. It covers the header and the tags.
	entryBytes = 128
	// keptFrames is the longest queue whose memory is kept for reuse.
	keptFrames = 256
	// Frames are gathered into one write until it has transferBytes, so that they are still in the processor's cache.
	transferBytes = 256 << 10
	// keptBytes is the largest write buffer that is kept for reuse.
	keptBytes = 2 << 20
)

// ErrBusy is the error of a call that was dropped because its connection has too much waiting.
var ErrBusy = errors.New("too much is waiting for this peer")

// outbox is the queue of one connection. Any goroutine may push, and then flushes in one of two ways.
// An idle outbox has no write buffer, and one that was never busy has no goroutine.
type outbox struct {
	bytes  atomic.Int64 // queued or being written
	failed func(error)  // is told of a write that failed

	mu      sync.Mutex
	link    *link // nil until the handshake is over
	frames  []outgoing
	writing bool // some goroutine is the writer, and will look at frames again before it stops
	closed  bool
	wake    chan struct{} // of the outbox's own goroutine, once it has one

	// Only the writer uses these.
	batch  []outgoing
	sealed *writeBuffer // nil unless some bytes have yet to be written
}

// writeBuffer has frames that are sealed. They have used up their nonces, so they are written or the connection ends.
type writeBuffer struct {
	frames  []byte
	written int
	charged int64 // what the frames count in outbox.bytes
}

// push queues a measured frame, under a reference of its own to the payload, unless that would take the queue past
// limit. A closed outbox discards it.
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
	f.payload = f.payload.Share()
	o.frames = append(o.frames, f)
	return nil
}

// open lets the frames out.
func (o *outbox) open(l *link) {
	o.mu.Lock()
	o.link = l
	o.mu.Unlock()
	o.flushSoon()
}

func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, f := range o.frames {
		f.payload.Release()
	}
	if o.wake != nil {
		close(o.wake)
	}
	o.closed, o.frames, o.wake = true, nil, nil
}

// flushSoon has another goroutine write the frames. It is for a busy connection, whose frames can share a write.
func (o *outbox) flushSoon() { o.flushNow(0) }

// flushNow writes the frames on the caller's goroutine, which saves waking another, if they have at most limit bytes.
// It never blocks: what the kernel does not take at once is left to another goroutine.
func (o *outbox) flushNow(limit int64) {
	if !o.becomeWriter(limit) {
		return
	}
	if err := o.eachInBatch(o.seal); err != nil {
		o.failed(err)
		return
	}
	if b := o.sealed; b != nil {
		b.written = o.link.tryWrite(b.frames)
		if b.written == len(b.frames) {
			o.recycle()
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.writing = o.sealed != nil || len(o.frames) > 0
	if o.writing {
		o.handOver()
	}
}

// becomeWriter reports whether the caller has become the writer, with the queue as its batch.
func (o *outbox) becomeWriter(limit int64) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.writing || o.link == nil || len(o.frames) == 0 {
		return false
	}
	o.writing = true
	if o.link.stream != nil || o.bytes.Load() > limit {
		o.handOver()
		return false
	}
	o.batch, o.frames = o.frames, o.batch
	return true
}

// handOver makes the outbox's own goroutine the writer. The writer calls it under the lock, with an empty batch.
func (o *outbox) handOver() {
	if o.closed {
		return
	}
	if o.wake == nil {
		o.wake = make(chan struct{}, 1)
		go o.drain(o.wake)
	}
	o.wake <- struct{}{} // this cannot block: the goroutine took the last signal before it gave up being the writer
}

// drain writes until no frame is left, each time that it is woken. After a failure nobody becomes the writer again.
func (o *outbox) drain(wake <-chan struct{}) {
	for range wake {
		// Goroutines that are ready to run often have frames for this peer, and can then share the write.
		runtime.Gosched()
		for more := true; more; more = o.takeBatch() {
			err := o.eachInBatch(o.send)
			if err == nil {
				err = o.write(nil)
			}
			if err != nil {
				o.failed(err)
				return
			}
		}
	}
}

// takeBatch moves the queue to the batch. If the queue is empty it reports false, and the caller is no longer the writer.
func (o *outbox) takeBatch() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.batch, o.frames = o.frames, o.batch
	o.writing = len(o.batch) > 0
	return o.writing
}

// eachInBatch passes on the frames that are still wanted, until one fails. It leaves the batch released and empty.
func (o *outbox) eachInBatch(pass func(*outgoing) error) (err error) {
	for i := range o.batch {
		f := &o.batch[i]
		if err == nil && (f.ended == nil || !f.ended.Load()) {
			err = pass(f)
		} else {
			o.bytes.Add(-f.bytes)
		}
		f.payload.Release()
		*f = outgoing{}
	}
	o.batch = o.batch[:0]
	if cap(o.batch) > keptFrames {
		o.batch = nil
	}
	return err
}

// seal adds a frame to the write buffer. The cipher is what moves the payload there: others may be reading its
// buffer, which therefore cannot be sealed in place. Inside TLS the payload is left for write.
func (o *outbox) seal(f *outgoing) (err error) {
	if o.sealed == nil {
		o.sealed = o.link.endpoint.writeBuffers.Get().(*writeBuffer)
	}
	b, sealer := o.sealed, o.link.sealer
	b.charged += f.bytes
	if need := len(b.frames) + int(f.bytes); need > cap(b.frames) {
		// Unlike append, make leaves fresh pages untouched. No heartbeat can be sent while a snapshot's buffer is cleared.
		b.frames = append(make([]byte, 0, max(need, min(2*cap(b.frames), keptBytes))), b.frames...)
	}
	b.frames, err = f.appendHead(b.frames, sealer)
	if err == nil && sealer != nil {
		b.frames = sealer.seal(b.frames, f.payload.Bytes())
	}
	return err
}

// send is seal for a writer that may block, and so can keep the write buffer small.
func (o *outbox) send(f *outgoing) error {
	switch err := o.seal(f); {
	case err != nil:
		return err
	case o.link.stream != nil && f.payload.Len() > 0:
		return o.write(f.payload.Bytes())
	case len(o.sealed.frames) >= transferBytes:
		return o.write(nil)
	}
	return nil
}

// write empties the write buffer. Inside TLS, the last frame's payload follows it.
func (o *outbox) write(payload []byte) (err error) {
	switch b := o.sealed; {
	case b == nil:
		return nil
	case o.link.stream != nil:
		err = o.link.stream.write(b.frames, payload)
	default:
		_, err = o.link.Write(b.frames[b.written:])
	}
	o.recycle()
	return err
}

func (o *outbox) recycle() {
	b := o.sealed
	o.sealed = nil
	o.bytes.Add(-b.charged)
	if cap(b.frames) <= keptBytes {
		*b = writeBuffer{frames: b.frames[:0]}
		o.link.endpoint.writeBuffers.Put(b)
	}
}
