package rpc

import (
	"errors"
	"sync/atomic"

	"baton.example/baton/internal/proto/wire"
)

const (
	// noticeBytes is room in a full queue for the frames that say a reply was dropped.
	noticeBytes = maxPartBytes + 1<<20
	// stalledTicks is how long a client may leave its replies unread before it is dropped.
	stalledTicks = 50
)

// caller is a client's connection, as the server sees it.
type caller struct {
	link           *link
	outbox         outbox
	queueBytes     int64
	watch          watch
	greeted, ended atomic.Bool
	unanswered     atomic.Int32

	// Only check uses these, which count ticks.
	greeting, stalled int
}

// reply takes over a reply, and queues it. The caller flushes.
func (c *caller) reply(id callID, reply *wire.Reply) {
	defer reply.Release()
	err := c.push(outgoing{id: id, message: reply, payload: reply.Cargo()}, c.queueBytes)
	if err == nil {
		return
	}
	// The request has been handled, so the notice must not be a status that says it was refused.
	notice := outgoing{id: id}
	if !errors.Is(err, ErrBusy) {
		notice.message = wire.Fail(err)
	}
	if c.push(notice, noticeBytes) != nil {
		c.link.close()
	}
}

func (c *caller) push(f outgoing, limit int64) error {
	if err := f.measure(); err != nil {
		return err
	}
	return c.outbox.push(f, limit)
}

// check runs at each tick until the connection is idle, and reports whether it is still in use.
// A client that may be waiting hears that the server is alive.
func (c *caller) check() bool {
	if c.ended.Load() {
		return false
	}
	if !c.greeted.Load() {
		c.greeting++
		if c.greeting >= giveUpTicks {
			c.link.close()
		}
		return true
	}
	// A reply is queued before its request counts as answered, so one of these two shows it.
	owes := c.unanswered.Load() > 0
	queued := c.outbox.bytes.Load() > 0
	read, wrote := c.link.didRead.Swap(false), c.link.didWrite.Swap(false)
	if queued && !wrote {
		c.stalled++
		if c.stalled >= stalledTicks {
			c.link.close()
		}
		return true
	}
	c.stalled = 0
	if !wrote && (read || owes) {
		_ = c.push(outgoing{id: heartbeatID}, c.queueBytes) // a full queue is sending anyway
		c.outbox.flushNow(promptBytes)
	}
	return owes || queued
}
