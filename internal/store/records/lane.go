package records

import (
	"errors"
	"sync"
	"time"

	"baton.example/baton/internal/store/seglog"
	"baton.example/baton/internal/sys/env"
)

const (
	// groupBytes and groupFrames bound the wait of the first write in a group.
	groupBytes  = 8 << 20
	groupFrames = 512
	// sealDelay is how long a lane idles before it writes an empty frame. That frame proves that the group before it
	// was synced, so that rot there cannot pass for a torn tail.
	sealDelay = 200 * time.Millisecond
	// briefestSegment spaces out the starts of segments, each of which costs four syncs.
	briefestSegment = 500 * time.Millisecond
)

// Ticket stands for a write on its way to the disk.
type Ticket struct {
	rt      env.Runtime
	done    env.Latch
	err     error
	refused bool
}

// Wait returns once the write, and every batch submitted before a batch, is synced and visible. Many tasks may wait.
func (t *Ticket) Wait() error {
	t.done.Wait(t.rt, env.Forever)
	return t.err
}

// EndsWithin waits for a while, and reports whether Wait would then return at once.
func (t *Ticket) EndsWithin(d time.Duration) bool { return t.done.Wait(t.rt, d) }

// Done reports whether Wait would return at once.
func (t *Ticket) Done() bool { return t.done.IsOpen() }

// Refused reports, after Wait, whether the batch's Commit was below a promise.
func (t *Ticket) Refused() bool { return t.refused }

func (t *Ticket) finish(err error) *Ticket {
	t.err = err
	t.done.Open()
	return t
}

func finished(err error) *Ticket { return new(Ticket).finish(err) }

// write is a frame and its decoded meta. With neither kind of meta it is a seal, or else a barrier, which has no frame.
type write struct {
	frame   seglog.Frame
	batch   *journalOp
	move    *moveOp
	barrier bool
	// optional writes are turned away if the queue or the device is full.
	optional bool
	// ticket is apart, so that whoever keeps it does not keep the data.
	ticket *Ticket
}

func (w *write) size() int64 {
	if w.barrier {
		return 0
	}
	return w.frame.Size()
}

func bytesIn(group []*write) (size int64) {
	for _, w := range group {
		size += w.size()
	}
	return size
}

// lane commits writes to one log in groups. While the applier works on one group, it syncs the next.
type lane struct {
	s       *Store
	id      laneID
	log     *seglog.Writer
	wake    env.Signal
	stopped env.Latch
	frames  []*seglog.Frame
	// The open segment, and until when it may outgrow the usual limit.
	segment    uint32
	youngUntil time.Duration

	mu       sync.Mutex
	queue    []*write
	pending  int64 // bytes that are queued or being written or applied
	stopping bool
	rollAt   uint32 // a segment that is to end before it is full
}

func (id laneID) String() string { return [laneCount]string{oldLaneName, "journal", "moved"}[id] }

func (l *lane) submit(w *write) *Ticket {
	w.ticket = &Ticket{rt: l.s.rt}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.stopping:
		return w.ticket.finish(ErrClosed)
	case w.barrier && l.pending == 0:
		return w.ticket.finish(l.s.failed())
	case w.optional && l.pending >= l.s.tuning.LaneQueue:
		return w.ticket.finish(ErrBusy)
	}
	l.count(w.size())
	l.queue = append(l.queue, w)
	if len(l.queue) == 1 {
		l.wake.Notify()
	}
	return w.ticket
}

// finish ends writes that have been applied or have failed.
func (l *lane) finish(err error, group ...*write) {
	l.mu.Lock()
	l.count(-bytesIn(group))
	l.mu.Unlock()
	for _, w := range group {
		w.ticket.finish(err)
	}
}

func (l *lane) take() (group []*write, stopping bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n, size := 0, int64(0)
	for ; n < min(len(l.queue), groupFrames) && size < min(groupBytes, l.s.tuning.SegmentSize); n++ {
		size += l.queue[n].size()
	}
	// The rest gets an array of its own, so that it does not keep finished writes alive.
	group, l.queue = l.queue[:n], append([]*write(nil), l.queue[n:]...)
	return group, l.stopping
}

// run writes groups until the lane is stopped.
func (l *lane) run() {
	sealed := l.log.Pos() == seglog.Start
	for {
		group, stopping := l.take()
		switch {
		case len(group) > 0:
			l.yieldToCompaction()
			l.commit(group)
			sealed = false
		case !sealed && (stopping || !l.wake.Wait(sealDelay)):
			l.youngUntil = 0 // an outsize segment ends now, so that it can be compacted
			seal := &write{optional: true, ticket: &Ticket{}}
			l.mu.Lock()
			l.count(seal.size())
			l.mu.Unlock()
			l.commit([]*write{seal})
			sealed = true
		case stopping:
			l.stopped.Open()
			return
		case sealed:
			l.wake.Wait(env.Forever)
		}
	}
}

// count adds to the pending bytes. The caller holds mu.
func (l *lane) count(bytes int64) {
	l.pending += bytes
	l.s.space.queued.Add(bytes)
}

// commit syncs a group and hands it to the applier.
func (l *lane) commit(group []*write) {
	err := l.append(group)
	for errors.Is(err, seglog.ErrNoRoom) {
		if l.s.space.closing.Load() {
			l.giveUp(group)
			return
		}
		l.s.space.measure()
		group = l.shed(group)
		if len(group) > 0 {
			awaitRoom(l.s.rt, l.s.disk, l.s.log)
		}
		err = l.append(group)
	}
	if err != nil {
		l.finish(l.s.fail(err), group...)
		return
	}
	l.s.synced.Put(syncedGroup{l, group})
}

// apply makes synced writes visible, and ends them.
func (l *lane) apply(writes []*write) {
	l.finish(l.s.update(func(t *txn) { t.apply(l.id, writes) }), writes...)
}

// giveUp fails a group, and every write after it: one that succeeded would vouch for those before it.
func (l *lane) giveUp(group []*write) {
	l.mu.Lock()
	group, l.queue, l.stopping = append(group, l.queue...), nil, true
	l.mu.Unlock()
	l.finish(ErrFull, group...)
}

// shed turns away the writes that need not wait for room.
func (l *lane) shed(group []*write) (rest []*write) {
	for _, w := range group {
		if w.optional {
			l.finish(ErrFull, w)
		} else {
			rest = append(rest, w)
		}
	}
	return rest
}

func (l *lane) append(group []*write) error {
	var size int64
	frames := l.frames[:0]
	for _, w := range group {
		if !w.barrier {
			frames, size = append(frames, &w.frame), size+w.size()
		}
	}
	l.frames = frames
	defer clear(frames)
	if err := l.s.failed(); err != nil || len(frames) == 0 {
		return err
	}
	// Reserve would hide a cut, by extending the file again.
	if err := l.log.CheckSize(); err != nil {
		return err
	}
	if err := l.log.Reserve(size, l.segmentLimit()); err != nil {
		return err
	}
	if l.s.space.wrote(size) {
		l.s.wakePack.Notify()
	}
	if err := l.log.Append(frames); err != nil {
		return err
	}
	return l.log.CheckFile()
}

// segmentLimit grows with the store, so that a small one gives space back soon and a large one has few files.
// A segment that fills within a moment may grow on.
func (l *lane) segmentLimit() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.rollAt == l.log.Pos().Segment() {
		return 0
	}
	now := l.s.rt.Elapsed()
	if open := l.log.Pos().Segment(); open != l.segment {
		l.segment, l.youngUntil = open, now+briefestSegment
	}
	least, wanted := l.s.tuning.SegmentSize, l.s.space.logBytes.Load()/256
	if now < l.youngUntil {
		wanted = max(wanted, 16*least)
	}
	return max(least, min(wanted, l.s.tuning.largestSegment()))
}

// roll ends a segment early, if it is still the open one, so that it can be compacted.
func (l *lane) roll(segment uint32) *Ticket {
	l.mu.Lock()
	l.rollAt = max(l.rollAt, segment)
	l.mu.Unlock()
	return l.submit(&write{optional: true})
}

func (l *lane) stop() {
	l.mu.Lock()
	l.stopping = true
	l.mu.Unlock()
	l.wake.Notify()
	l.stopped.Wait(l.s.rt, env.Forever)
}
