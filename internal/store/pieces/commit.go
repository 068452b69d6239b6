package pieces

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/env"
)

// checkpointEvery is how long after a change the index is flushed, if the log does not fill first.
const checkpointEvery = 30 * time.Second

// runCommitter commits the changes that the writer is done with, as many at a time as fit in a frame.
func (v *volume) runCommitter() error {
	var batch []*change
	for v.await(v.wakeCommitter, func() bool {
		batch = v.queue.changes[:v.queue.written]
		return len(batch) > 0 && v.unflushed() < v.data.LogPages-1
	}) {
		var ops []op
		var taken int
		err := v.watched(func() error {
			ops, taken = v.fillFrame(batch)
			return nil
		})
		if err != nil {
			return err
		}
		began := v.rt.Elapsed()
		if err := v.commit(ops); disk.IsFull(err) {
			v.shedPuts()
			v.awaitRoom()
			continue
		} else if err != nil {
			return err
		}
		if len(ops) > 0 {
			v.turns.noteSync(batch[:taken], v.rt.Elapsed()-began)
		}
		v.finish(taken)
	}
	return nil
}

// unflushed counts the frames that a restart may have to replay. The caller holds mu.
func (v *volume) unflushed() page { return page(v.state.Applied - v.flushed) }

// fillFrame returns the ops of the first changes, and how many changes those are.
func (v *volume) fillFrame(batch []*change) (ops []op, taken int) {
	room := frameRoom
	batch = batch[:min(len(batch), pageRows)]
	for i, c := range batch {
		if c.settled || c.op.Kind == opSync || c.op.Kind == opDrop && v.nothingToDrop(c.op.ID, ops) {
			continue
		}
		room -= len(encode(&c.op))
		if room < 0 {
			return ops, i
		}
		ops = append(ops, c.op)
	}
	return ops, len(batch)
}

// nothingToDrop reports whether a piece will be neither held nor lost, after the earlier ops of its frame.
// The index shows only what is synced, so the drop of such a piece is durable already.
func (v *volume) nothingToDrop(id record.BlobID, earlier []op) bool {
	g := v.groups[id.Group()]
	if g.Lost > 0 || slices.ContainsFunc(earlier, func(o op) bool { return o.ID == id }) {
		return false
	}
	if v.newcomers.lacks(id) {
		return true
	}
	var held bool
	err := v.index.Get(pieceTable.piece(g.Born, id), func([]byte) { held = true })
	return err == nil && !held
}

// commit only syncs if there are no ops.
func (v *volume) commit(ops []op) error {
	if slices.ContainsFunc(ops, v.data.outruns) {
		if err := v.commit(nil); err != nil {
			return err
		}
	}
	f := v.nextFrame(ops)
	err := v.watched(func() error {
		if len(ops) > 0 {
			if err := v.data.writeFrame(f); err != nil {
				return err
			}
		}
		return v.data.sync(v.rt)
	})
	if err != nil || len(ops) == 0 {
		return err
	}
	v.data.logged.Store(uint64(f.Written))
	v.noteTip(f)
	return v.watched(func() error { return v.apply(f) })
}

// finish answers the first changes in the queue, which have been applied.
func (v *volume) finish(count int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.err != nil {
		return // stop has answered them
	}
	q := &v.queue
	assert.That(count <= q.written, "%d changes are answered, and only %d were written", count, q.written)
	v.space.logRefused = false
	for _, c := range q.changes[:count] {
		q.count(c, -1)
		c.answer(c.err)
		c.piece = Piece{} // the queue's array may outlive the caller's need of the bytes
	}
	q.changes, q.written = q.changes[count:], q.written-count
	if v.unflushed() >= v.data.LogPages/2 {
		v.wakeCheckpoint.Notify()
	}
	if v.state.Dropped > 0 {
		v.wakeReaper.Notify()
	}
}

// runCheckpoints flushes the index, which frees the log's pages.
func (v *volume) runCheckpoints() error {
	for !v.tasks.Stopped() {
		woken := v.wakeCheckpoint.Wait(env.Jitter(v.rt, checkpointEvery))
		v.mu.Lock()
		due := v.err == nil && v.unflushed() > 0 && (!woken || v.unflushed() >= v.data.LogPages/2)
		v.mu.Unlock()
		if !due {
			continue
		}
		if err := v.checkpoint(); err != nil {
			return err
		}
		v.wakeCommitter.Notify()
	}
	return nil
}

// checkpoint is not watched, since a flush also waits while something else has filled the device.
func (v *volume) checkpoint() error {
	v.mu.Lock()
	applied := v.state.Applied
	v.mu.Unlock()
	if err := v.index.Flush(); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.flushed = applied
	return nil
}

// runReaper frees the pieces of dropped groups, a page at a time, so that other changes go on in between.
func (v *volume) runReaper() error {
	for v.await(v.wakeReaper, func() bool { return v.state.Dropped > 0 }) {
		if err := v.submit(&change{op: op{Kind: opReap}}).Wait(); err != nil {
			return err
		}
	}
	return nil
}
