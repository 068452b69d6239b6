package mux

import (
	"bufio"
	"io"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
)

// A push is one frame, with a wire.PushName and then a blob's bytes, or none if they will not come.
// It has no answer: its order tells what became of it.

const (
	nameBytes = len(wire.PushName{})
	maxPush   = uint32(nameBytes + record.MaxBlobSize)
	// maxPushing is the backlog at which a connection takes no more uploads, and pushWait how long a push waits to be written.
	// One that is later than that would only follow the server's own bytes.
	maxPushing = 4 << 20
	pushWait   = 250 * time.Millisecond
)

// PushReceiver has fill read the bytes of a push, and returns its error. If it does not call fill, they are dropped.
type PushReceiver func(name wire.PushName, size int, fill func([]byte) error) error

// Push does not block, and borrows the data. No frame can pass a push, so its connection should carry no calls.
func (c *Client) Push(name wire.PushName, data buffer.List) {
	size := int64(data.Len())
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.retired.Load() {
		return
	}
	if !c.memory.Borrow(size, false) { // the push may outlast its upload
		data, size = nil, 0
	}
	c.last++ // which tells Check that the connection is in use
	c.pushes++
	c.owed.Add(size)
	go c.push(name, data.Share(0, data.Len()))
}

func (c *Client) push(name wire.PushName, data buffer.List) {
	select {
	case c.out.turn <- struct{}{}:
		c.out.write(header{kind: kindPush, length: uint32(nameBytes + data.Len())}, append([][]byte{name[:]}, data.Bytes()...))
	case <-time.After(pushWait):
	}
	c.owed.Add(-int64(data.Len()))
	c.memory.Repay(int64(data.Len()))
	data.Release()
	c.mu.Lock()
	c.pushes--
	c.mu.Unlock()
	c.forget(0)
}

// TakesPushes reports whether an upload that begins now can expect its pushes to go out soon.
func (c *Client) TakesPushes() bool { return c.owed.Load() < maxPushing && c.memory.plentiful() }

func (c *session) readPush(h header, from *bufio.Reader) error {
	var name wire.PushName
	unread := int(h.length) - nameBytes
	if unread < 0 || c.Push == nil {
		return h.malformed()
	}
	if _, err := io.ReadFull(from, name[:]); err != nil {
		return err
	}
	if !c.Trusted() {
		return ErrUntrusted
	}
	if err := c.Push(name, unread, func(to []byte) error {
		n, err := io.ReadFull(from, to)
		unread -= n
		return err
	}); err != nil {
		return err
	}
	_, err := from.Discard(unread)
	return err
}
