package pieces

import "baton.example/baton/internal/proto/record"

// maxQueued is the most changes that wait for one disk.
const maxQueued = 1 << 16

// change is an op on its way to the log.
type change struct {
	op     op
	piece  Piece // of a put
	ticket *Ticket
	// settled is set by the writer if a put needs no op: it has failed with err, or the piece is held already.
	settled bool
	// own marks a change of the store's own making, which a busy disk does not refuse.
	own bool
	err error
}

// answer ends the change for its caller, unless that has been done. The caller holds the volume's mu.
func (c *change) answer(err error) {
	if c.ticket != nil {
		c.ticket.finish(err)
		c.ticket = nil
	}
}

// queue is the changes that have not been applied, in the order in which they will be.
type queue struct {
	changes []*change
	written int   // the writer is done with so many of them
	bytes   int64 // of their pieces
	groups  map[record.GroupID]*queuedGroup
}

// queuedGroup counts a group's changes in the queue. Readers consult it, so that a drop takes effect at once.
type queuedGroup struct {
	changes    int
	groupDrops int
	drops      map[record.BlobID]int
}

// count adds n, which is 1 or -1, to all that counts c.
func (q *queue) count(c *change, n int) {
	q.bytes += int64(n * c.piece.Data.Len())
	id := c.op.ID
	g := q.groups[id.Group()]
	if g == nil {
		g = &queuedGroup{drops: map[record.BlobID]int{}}
		q.groups[id.Group()] = g
	}
	g.changes += n
	switch c.op.Kind {
	case opDropGroup:
		g.groupDrops += n
	case opDrop:
		g.drops[id] += n
		if g.drops[id] == 0 {
			delete(g.drops, id)
		}
	}
	if g.changes == 0 {
		delete(q.groups, id.Group())
	}
}

// drops returns the ids of a group that are being dropped.
func (q *queue) drops(g record.GroupID) map[record.BlobID]int {
	if queued := q.groups[g]; queued != nil {
		return queued.drops
	}
	return nil
}

func (v *volume) submit(c *change) *Ticket {
	t := newTicket(v.rt)
	c.ticket = t
	v.enqueue(c)
	return t
}

// submitUnder adds the change to a ticket, which its caller keeps from ending meanwhile.
func (v *volume) submitUnder(t *Ticket, c *change) {
	t.add(1)
	c.ticket = t
	v.enqueue(c)
}

func (v *volume) enqueue(c *change) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.refusal(c); err != nil {
		c.ticket.finish(err)
		return
	}
	v.queue.changes = append(v.queue.changes, c)
	v.queue.count(c, 1)
	v.schedule(c)
}

// refusal lets in the other kinds of op whatever the queue holds. Their number is bounded by that of groups, readers and tasks.
func (v *volume) refusal(c *change) error {
	if v.err != nil {
		return v.err
	}
	if c.op.Kind == opPut && v.isJammed() {
		return ErrFull
	}
	var busy bool
	full := len(v.queue.changes) >= maxQueued
	switch c.op.Kind {
	case opPut, opSetValue:
		busy = full || v.calls.stalled()
	case opDrop:
		busy = full
	}
	if busy && !c.own {
		return ErrBusy
	}
	return nil
}

func (v *volume) dropGroup(g record.GroupID) *Ticket {
	return v.submit(&change{op: op{Kind: opDropGroup, ID: firstID(g)}})
}
