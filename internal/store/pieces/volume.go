package pieces

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

// volume is the store's part on one disk. A change passes from the queue to the writer, which writes pieces' bytes,
// and then to the committer, which logs it, syncs, and applies it to the index.
type volume struct {
	rt          env.Runtime
	log         *slog.Logger
	disk        Disk
	eraseWithin func() time.Duration
	onFailure   func(*volume)
	tip         Tip // may be nil

	// These are set before opened opens, if the disk works.
	tuning    Tuning
	dir       disk.FS
	data      dataFiles
	index     disk.Index
	newcomers *newcomers

	tasks                                                             *env.Group
	wakeWriter, wakeCommitter, wakeCheckpoint, wakeEraser, wakeReaper env.Signal
	opened, stopped, closed                                           env.Latch
	closeErr                                                          error // set before closed opens

	hasBallast atomic.Bool
	misses     missRates
	turns      diskTurns

	// mapping is held while the index's used pages change, and while they are read into space. So the two agree. It comes before mu.
	mapping sync.Mutex
	// refillAt is where the writer next looks for free pages.
	refillAt page
	// padding is the zeros with which the writer fills a piece's pages.
	padding [2 * pageSize]byte

	// mu is never held during a call to the disk or the index, which may hang.
	mu sync.Mutex
	// err is what every call returns once the volume has stopped. Neither it nor its cause changes after that.
	err, cause error
	// faulted means that a task has failed, even if only after the volume had stopped.
	faulted bool
	// state, runs, groups and recents are as in the index.
	state   stateRow
	runs    record.Runs
	groups  map[record.GroupID]groupRow
	recents recents
	flushed uint64 // the index keeps the frames up to this one through a crash
	queue   queue
	space   space
	calls   calls

	lingering lingering
	// damaged counts the pieces that were found damaged or cut off in this run, and scrubbed the bytes that the scrubber has read.
	damaged, scrubbed int64
	// plain is set once the folder is known to have no key.
	plain      bool
	unreadable map[record.BlobID]struct{}
}

func startVolume(o Options, d Disk, onFailure func(*volume)) *volume {
	v := &volume{
		rt: o.Runtime, log: o.Log.With("disk", d.name()), disk: d, eraseWithin: o.EraseWithin, onFailure: onFailure,
		tasks: env.NewGroup(o.Runtime), space: newSpace(), unreadable: map[record.BlobID]struct{}{},
		queue: queue{groups: map[record.GroupID]*queuedGroup{}}, recents: recents{},
	}
	v.turns.init(o.Runtime, o.Tuning.withDefaults(0).QueueBytes)
	if o.TipOf != nil {
		v.tip = o.TipOf(d.name())
	}
	for _, wake := range []*env.Signal{&v.wakeWriter, &v.wakeCommitter, &v.wakeCheckpoint, &v.wakeEraser, &v.wakeReaper} {
		*wake = v.tasks.NewSignal()
	}
	v.data.warnOfHoles = sync.OnceFunc(func() {
		v.log.Error("the file system cannot punch holes, so deleting files gives no space back: drain this disk or its server")
	})
	v.tasks.Go(v.runWatchdog)
	v.run(func() error { return v.open(o.Tuning) })
	v.rt.Go(v.closeOnceStopped)
	return v
}

// run starts a task whose failure is the disk's.
func (v *volume) run(task func() error) {
	v.tasks.Go(func() {
		if err := task(); err != nil {
			v.fail(err)
		}
	})
}

// fail takes the disk out of use. Nothing is tried again: after a failed sync, a second one could succeed and store nothing.
func (v *volume) fail(cause error) {
	v.locked(func() { v.faulted = v.faulted || !errors.Is(cause, ErrClosed) })
	// The cause is only quoted, since ErrCorrupt would tell a reader that one piece was discarded.
	err := fmt.Errorf("%w: %s: %s", ErrDiskFailed, v.disk.name(), cause.Error())
	if disk.IsFull(cause) && !v.opened.IsOpen() {
		err = fmt.Errorf("%w: %s has no room for the store's own files, so free some: %w", ErrDiskFailed, v.disk.name(), cause)
	}
	if !v.stop(err, cause) {
		return
	}
	v.onFailure(v)
	v.log.Error("the disk is out of use until the next start", "error", cause)
}

// stop fails every change that is queued and every later call, and reports whether it was the first to do so.
func (v *volume) stop(err, cause error) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.err != nil {
		return false
	}
	v.err, v.cause = err, cause
	for _, c := range v.queue.changes {
		c.answer(err)
	}
	v.queue = queue{}
	v.stopped.Open()
	v.opened.Open()
	return true
}

func (v *volume) failure() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.err
}

func (v *volume) closeOnceStopped() {
	defer v.closed.Open()
	v.stopped.Wait(v.rt, env.Forever)
	v.tasks.Stop()
	if v.dir == nil {
		return
	}
	if errors.Is(v.cause, ErrCorrupt) {
		v.closeErr = createFile(v.dir, rebuildName, nil)
	}
	v.saveLeftovers()
	if v.index != nil {
		if v.cause == nil && len(v.runs) > 0 {
			v.closeErr = v.index.Flush()
		}
		v.closeErr = errors.Join(v.closeErr, v.index.Close())
	}
	v.closeErr = errors.Join(v.closeErr, v.data.close(), v.dir.Close())
}

// shown returns the group's row, unless it has none or is being dropped. The caller holds mu.
func (v *volume) shown(g record.GroupID) (groupRow, bool) {
	row, ok := v.groups[g]
	if q := v.queue.groups[g]; !ok || q != nil && q.groupDrops > 0 {
		return groupRow{}, false
	}
	return row, true
}

// row returns what the disk shows of a group, and the position of its last arrival here. Both are zero if it shows nothing.
func (v *volume) row(g record.GroupID) (groupRow, record.Position) {
	v.mu.Lock()
	defer v.mu.Unlock()
	row, ok := v.shown(g)
	if !ok {
		return groupRow{}, record.Position{}
	}
	return row, record.Position{Run: v.runs.Current(), Seq: row.Head}
}

// continues reports whether the group's log of arrivals here provably has everything up to p.
func (v *volume) continues(g record.GroupID, p record.Position) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	row, held := v.shown(g)
	return v.err == nil && held && row.continues(v.runs, p)
}

func (v *volume) groupIDs() []record.GroupID {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.err != nil {
		return nil
	}
	return slices.Sorted(maps.Keys(v.groups))
}

func (v *volume) status() DiskStatus {
	within := v.eraseWithin()
	v.mu.Lock()
	defer v.mu.Unlock()
	status := DiskStatus{Name: v.disk.name(), Capacity: v.space.capacity, Damaged: v.damaged, Scrubbed: v.scrubbed, Retiring: v.space.retiring || v.space.vacated, Err: v.err}
	if v.err == nil {
		status.Free, status.Used, status.Room = v.space.free, v.state.Used.bytes(), v.space.room()
		status.Plain = v.plain
		freedAt, unerased := v.space.oldestUnerased()
		status.Stalled, status.EraseLate = v.calls.stalled(), unerased && v.rt.Elapsed()-freedAt > within
	}
	return status
}

func (v *volume) locked(f func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	f()
}

// lockIf takes mu, and keeps it only if f returns true. A panic that kept it would hang in the calls that are deferred.
func (v *volume) lockIf(f func() bool) (held bool) {
	v.mu.Lock()
	defer func() {
		if !held {
			v.mu.Unlock()
		}
	}()
	return f()
}

// measure asks the device how much is free.
func (v *volume) measure() error {
	return v.watched(func() error {
		free, capacity, err := v.dir.Space()
		v.mu.Lock()
		defer v.mu.Unlock()
		v.space.free, v.space.capacity = free, capacity
		if v.rt.Elapsed() >= v.space.doubtUntil {
			v.space.doubtUntil = 0
		}
		return err
	})
}
