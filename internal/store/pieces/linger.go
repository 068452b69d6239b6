package pieces

import "time"

// A sync costs about as much CPU as writing a copy, however little it covers. Coding and freeing would cause more syncs
// than uploads do. So while uploads keep coming, a few changes that no client waits for stay in the queue until the next one.
// Nothing is answered before it is synced, and the queue keeps its order.
const (
	longestLinger = 50 * time.Millisecond
	// busyFor is how long after an upload another is expected.
	busyFor = time.Second
	// These bound what an upload may find in front of it. A larger batch is worth a sync of its own.
	lingeringChanges = 16
	lingeringBytes   = 256 << 10
)

// lingering says when the writer is to take the changes that it has not begun. The volume's mu guards it.
type lingering struct {
	until     time.Duration
	busyUntil time.Duration
}

// isPatient reports whether a change is a coder's shard, a drop, or a group's cursors.
func (c *change) isPatient() bool {
	return !c.own && (c.piece.Spare != NoSpare || c.op.Kind == opDrop || c.op.Kind == opSetValue)
}

// isBusy reports whether the disk has lately taken a piece that could not wait. The caller holds mu.
func (v *volume) isBusy() bool { return v.rt.Elapsed() < v.lingering.busyUntil }

// schedule follows the queueing of a change. The caller holds mu.
func (v *volume) schedule(c *change) {
	q, l, now := &v.queue, &v.lingering, v.rt.Elapsed()
	if c.op.Kind == opPut && !c.isPatient() {
		l.busyUntil = now + busyFor
	}
	short := v.space.room() < v.space.capacity/8 // uploads may soon be waiting for what coding and drops free
	switch unwritten := len(q.changes) - q.written; {
	case !c.isPatient() || !v.isBusy() || short || unwritten > lingeringChanges || q.bytes > lingeringBytes:
		l.until = 0
	case unwritten == 1:
		l.until = now + longestLinger
	default:
		return // it goes with the changes before it
	}
	v.wakeWriter.Notify()
}

// awaitUnwritten returns the writer's next batch, or nil once the volume has stopped.
func (v *volume) awaitUnwritten() (batch []*change) {
	var wait time.Duration
	for v.await(v.wakeWriter, func() bool {
		batch, wait = v.queue.changes[v.queue.written:], v.lingering.until-v.rt.Elapsed()
		return len(batch) > 0
	}) {
		if wait <= 0 {
			return batch
		}
		v.wakeWriter.Wait(wait)
	}
	return nil
}
