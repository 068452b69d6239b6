package rpc

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// entryBytes is charged for each frame on top of its contents. It covers the header.
	entryBytes = 128
	// A queue with up to one part in emptyShare of its limit takes any frame, or a heartbeat could shut out a snapshot.
	emptyShare = 128
	// keptFrames is the longest queue whose memory is kept for reuse.
	keptFrames = 256
	// Frames are gathered into one write until it has transferBytes, so that they are still in the processor's cache.
	transferBytes = 256 << 10
	// stepBytes is the most of a frame that is encrypted before some is written. So a snapshot's receiver hears bytes.
	stepBytes = 512 << 10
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
	unsent *writeBuffer // nil unless some bytes have yet to be written
}

// writeBuffer has frames on their way through TLS. Its records are written, or the connection ends.
type writeBuffer struct {
	plain   []byte // small frames that will share the next record
	records []byte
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
	if queued := o.bytes.Load(); queued > limit/emptyShare && queued+f.bytes > limit {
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
	err := o.eachInBatch(o.gather)
	if err == nil {
		err = o.encrypt(nil)
	}
	if err != nil {
		o.failed(err)
		return
	}
	if b := o.unsent; b != nil {
		b.written = o.link.tryWrite(b.records)
		if b.written == len(b.records) {
			o.recycle()
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.writing = o.unsent != nil || len(o.frames) > 0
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
	if o.bytes.Load() > limit {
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
				err = o.write()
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

// addHead adds all of a frame but its payload to the write buffer.
func (o *outbox) addHead(f *outgoing) (err error) {
	if o.unsent == nil {
		o.unsent = o.link.endpoint.writeBuffers.Get().(*writeBuffer)
	}
	b := o.unsent
	b.charged += f.bytes
	b.plain, err = f.appendHead(withRoom(b.plain, int(f.bytes)-f.payload.Len()))
	return err
}

// withRoom is slices.Grow, but leaves fresh pages untouched. No heartbeat can be sent while a snapshot's are cleared.
func withRoom(b []byte, n int) []byte {
	if need := len(b) + n; need > cap(b) {
		return append(make([]byte, 0, max(need, min(2*cap(b), stepBytes))), b...)
	}
	return b
}

// encrypt turns the write buffer's plain frames into records, and then some more bytes. It never blocks.
func (o *outbox) encrypt(more []byte) error {
	b := o.unsent
	if b == nil {
		return nil
	}
	const recordsShare = 128 // a record's header and tag add less than this part
	n := len(b.plain) + len(more)
	b.records = withRoom(b.records, n+n/recordsShare)
	o.link.underTLS.collectIn(b)
	defer o.link.underTLS.collectIn(nil)
	for _, part := range [...][]byte{b.plain, more} {
		if len(part) == 0 {
			continue
		}
		if _, err := o.link.stream.Write(part); err != nil {
			return err
		}
	}
	b.plain = b.plain[:0]
	return nil
}

// gather adds a frame to the write buffer. It never blocks.
func (o *outbox) gather(f *outgoing) error {
	if err := o.addHead(f); err != nil || f.payload.Len() == 0 {
		return err
	}
	return o.encrypt(f.payload.Bytes())
}

// send is gather for a writer that may block, and so can keep the write buffer small.
func (o *outbox) send(f *outgoing) error {
	if f.bytes > stepBytes {
		return o.sendInSteps(f)
	}
	if err := o.gather(f); err != nil || len(o.unsent.plain)+len(o.unsent.records) < transferBytes {
		return err
	}
	return o.write()
}

func (o *outbox) sendInSteps(f *outgoing) error {
	if err := o.addHead(f); err != nil {
		return err
	}
	heads := o.unsent.plain
	o.unsent.plain = heads[:0]
	for _, part := range [...][]byte{heads, f.payload.Bytes()} {
		for step := range slices.Chunk(part, stepBytes) {
			if err := o.writeWith(step); err != nil {
				return err
			}
		}
	}
	o.recycle()
	return nil
}

// write empties the write buffer, and gives it back.
func (o *outbox) write() error {
	if o.unsent == nil {
		return nil
	}
	defer o.recycle()
	return o.writeWith(nil)
}

// writeWith writes what the write buffer has, and then some more bytes.
func (o *outbox) writeWith(more []byte) error {
	if err := o.encrypt(more); err != nil {
		return err
	}
	b := o.unsent
	_, err := o.link.Write(b.records[b.written:])
	b.records, b.written = b.records[:0], 0
	return err
}

func (o *outbox) recycle() {
	b := o.unsent
	o.unsent = nil
	o.bytes.Add(-b.charged)
	if cap(b.plain)+cap(b.records) <= keptBytes {
		*b = writeBuffer{plain: b.plain[:0], records: b.records[:0]}
		o.link.endpoint.writeBuffers.Put(b)
	}
}
