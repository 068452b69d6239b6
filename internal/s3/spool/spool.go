// Package spool keeps bytes on disk while they wait for a slow client, so that they take no memory meanwhile.
//
// Queues share a few files, since a descriptor for each would halve the clients that a server can have. The files have
// no names and are never synced: what they hold is worth nothing once the process has ended.
// Each block has a checksum in memory, and a queue gives out no byte before it has checked that byte's block.
package spool

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"baton.example/baton/internal/sys/inodes"
)

const (
	// slotBytes is the unit in which a file is lent out.
	slotBytes = 1 << 20
	// fileCount is how many writes can run at once: the kernel takes those to one file in turn.
	fileCount = 8
)

var (
	// ErrNoRoom means that the disk is too full to lend more of it.
	ErrNoRoom = errors.New("no room on disk to spool")
	// ErrStalled means that the disk is holding up another write.
	ErrStalled = errors.New("the spool's disk has stalled")
	// ErrDamaged means that the disk has not given back what was written.
	ErrDamaged = errors.New("the spool's disk has damaged some bytes")
)

// Spool is safe for concurrent use. A nil Spool has no room.
type Spool struct {
	files []*file
	next  atomic.Uint32
	// filling counts the queues that have slots. Each may have most of its last slot still to write.
	filling atomic.Int64
}

type file struct {
	*os.File
	// turn is a lock. It also covers writes, each of which would otherwise take up a thread while it waited in the kernel.
	turn chan struct{}
	lent []bool // for each slot of the file; the last is true
	// lockedAt is nil while the lock is free.
	lockedAt atomic.Pointer[time.Time]
}

// Open creates a spool in dir.
func Open(dir string) (*Spool, error) {
	s := new(Spool)
	for range fileCount {
		f, err := inodes.Create(dir, func() (*os.File, error) { return os.CreateTemp(dir, "spool") })
		if err == nil {
			s.files = append(s.files, &file{File: f, turn: make(chan struct{}, 1)})
			err = os.Remove(f.Name())
		}
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

// Close makes every queue fail from now on.
func (s *Spool) Close() (err error) {
	for _, f := range s.files {
		err = errors.Join(err, f.Close())
	}
	return err
}

// borrow returns the lowest free slot, which keeps the file short.
func (f *file) borrow(unwritten int64) (int, error) {
	unlock, err := f.tryLock()
	if err != nil {
		return 0, err
	}
	defer unlock()
	slot := slices.Index(f.lent, false)
	if slot >= 0 {
		f.lent[slot] = true
		return slot, nil
	}
	if err := leaveAfter(writePatience, func() error { return f.checkRoom(unwritten) }); err != nil {
		return 0, err
	}
	f.lent = append(f.lent, true)
	return len(f.lent) - 1, nil
}

// checkRoom keeps the spool from growing into the last 1/16 of the disk, or its last 4 GiB, which is twice the store's
// reserve. The bytes that are lent and still unwritten count against the free space.
func (f *file) checkRoom(unwritten int64) error {
	var disk unix.Statfs_t
	if err := f.control(func(fd int) error { return unix.Fstatfs(fd, &disk) }); err != nil {
		return err
	}
	free, capacity := int64(disk.Bavail)*disk.Frsize, int64(disk.Blocks)*disk.Frsize
	if free-unwritten < min(max(capacity/16, 64<<20), 4<<30) {
		return ErrNoRoom
	}
	return nil
}

// giveBack erases the slots too: they may hold a file that is deleted later.
func (f *file) giveBack(slots []int) {
	defer f.lock()()
	for _, slot := range slots {
		f.lent[slot] = false
	}
	end := len(f.lent)
	for end > 0 && !f.lent[end-1] {
		end--
	}
	if end < len(f.lent) {
		f.lent = f.lent[:end]
		_ = f.Truncate(int64(end) * slotBytes) // a failure only leaves the file longer than it need be
	}
	for _, slot := range slots {
		if slot < end {
			// After a failure the bytes stay until the slot is lent again or the file shrinks.
			_ = f.control(func(fd int) error {
				return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(slot)*slotBytes, slotBytes)
			})
		}
	}
}

// control keeps the descriptor open during a call. A request may outlast Close, and would then use another file's.
func (f *file) control(call func(fd int) error) (err error) {
	raw, _ := f.SyscallConn() // it fails only for a nil file
	closed := raw.Control(func(fd uintptr) { err = call(int(fd)) })
	return cmp.Or(closed, err)
}

// Queue holds bytes from when they are written until they are read. It is for one goroutine at a time.
type Queue struct {
	spool *Spool
	file  *file // nil while it has no slots
	slots []int
	// The unread bytes are [head, tail) of the slots, taken in order.
	head, tail int64
	sums       sums // of [0, tail)
	keys       keys
	// keyIsFresh says that the last key has encrypted nothing beyond tail, as a failed write may have.
	keyIsFresh bool
}

// Queue returns an empty queue, which takes no room until it is written.
func (s *Spool) Queue() Queue { return Queue{spool: s} }

// Len returns the number of unread bytes.
func (q *Queue) Len() int64 { return q.tail - q.head }

// locate returns where a place in the queue is in the file, and as much of p as fits in its slot from there.
func (q *Queue) locate(place int64, p []byte) (offset int64, part []byte) {
	within := place % slotBytes
	return int64(q.slots[place/slotBytes])*slotBytes + within, p[:min(int64(len(p)), slotBytes-within)]
}

// Write appends all of p, or fails and appends nothing.
func (q *Queue) Write(p []byte) (int, error) {
	if q.spool == nil {
		return 0, ErrNoRoom
	}
	if q.spool.stalled() {
		return 0, ErrStalled
	}
	if !q.keyIsFresh {
		q.keys.renew(q.tail)
	}
	q.keyIsFresh = false
	for written := 0; written < len(p); {
		place := q.tail + int64(written)
		if place == int64(len(q.slots))*slotBytes {
			if err := q.grow(); err != nil {
				return 0, err
			}
		}
		offset, part := q.locate(place, p[written:])
		stored := make([]byte, len(part))
		q.keys.xor(stored, part, place)
		if err := q.file.write(stored, offset); err != nil {
			return 0, err
		}
		written += len(part)
	}
	q.keyIsFresh = true
	q.sums.add(q.tail, p)
	q.tail += int64(len(p))
	return len(p), nil
}

func (q *Queue) grow() error {
	if len(q.slots) == 0 {
		q.file = q.spool.files[q.spool.next.Add(1)%fileCount]
	}
	slot, err := q.file.borrow((q.spool.filling.Load() + 1) * slotBytes)
	if err != nil {
		return err
	}
	q.slots = append(q.slots, slot)
	if len(q.slots) == 1 {
		q.spool.filling.Add(1)
	}
	return nil
}

// Read takes the oldest bytes. Once it has taken the last, the queue's room is free for others.
func (q *Queue) Read(p []byte) (int, error) {
	if q.Len() == 0 {
		return 0, io.EOF
	}
	var n int
	if whole := len(p) / blockBytes * blockBytes; whole > 0 && q.head%blockBytes == 0 {
		blocks, err := q.readBlocks(q.head, p[:whole])
		if err != nil {
			return 0, err
		}
		n = len(blocks)
	} else {
		within := q.head % blockBytes
		block, err := q.readBlocks(q.head-within, make([]byte, blockBytes))
		if err != nil {
			return 0, err
		}
		n = copy(p, block[within:])
	}
	q.head += int64(n)
	if q.Len() == 0 {
		q.Reset()
	}
	return n, nil
}

// readBlocks returns checked bytes from the start of a block, up to the end of p, of the slot or of the queue.
func (q *Queue) readBlocks(place int64, p []byte) ([]byte, error) {
	offset, blocks := q.locate(place, p[:min(int64(len(p)), q.tail-place)])
	if err := q.file.read(blocks, offset); errors.Is(err, ErrStalled) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrDamaged, err.Error()) // not wrapped, since an io.EOF must not pass for the queue's end
	}
	q.keys.xor(blocks, blocks, place)
	if !q.sums.match(place, blocks) {
		return nil, ErrDamaged
	}
	return blocks, nil
}

// Reset empties the queue. Every queue that may hold anything must be reset in the end.
func (q *Queue) Reset() {
	if f, slots := q.file, q.slots; len(slots) > 0 {
		q.spool.filling.Add(-1)
		patience := writePatience
		if q.spool.stalled() {
			patience = 0
		}
		// No queue gets a slot while the disk hangs, so few of these are left waiting.
		_ = leaveAfter(patience, func() error {
			f.giveBack(slots)
			return nil
		})
	}
	*q = Queue{spool: q.spool}
}
