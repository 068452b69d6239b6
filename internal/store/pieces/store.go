package pieces

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

var (
	// ErrNotFound means that the piece is not held.
	ErrNotFound = errors.New("no such piece")
	// ErrBusy means that the disk's queue is full, or that the disk has stalled. A later call may succeed.
	ErrBusy = errors.New("the disk is busy")
	// ErrFull means that no disk has room above its reserve.
	ErrFull = errors.New("the disk is full")
	// ErrDiskFailed means that a disk of the group is missing, or out of use until the next start.
	ErrDiskFailed = errors.New("the disk has failed")
	// ErrCorrupt means that a stored piece was damaged. It has been discarded, and Lost lists it.
	ErrCorrupt = disk.ErrCorrupt
	// ErrUnreadable means that the device has failed to read a piece. The piece is still held, and Unreadable lists it.
	ErrUnreadable = errors.New("the disk cannot read the piece")
	// ErrVoid means that a position is not in the group's history here. Its user must start again from zero.
	ErrVoid = errors.New("the position is void")
	// ErrInvalid means that an argument is out of range.
	ErrInvalid = errors.New("invalid argument")
	// ErrFormat means that a later version wrote the disk.
	ErrFormat = errors.New("unknown format")
	// ErrRetired is the state of a disk that Retire has emptied. It is erased and closed, and may be taken out.
	ErrRetired = errors.New("the disk has been retired")
	// ErrClosed follows Close.
	ErrClosed = errors.New("the piece store is closed")
)

// Options is what a store needs.
type Options struct {
	Runtime env.Runtime
	Disks   []Disk
	Log     *slog.Logger
	// EraseWithin returns the time after a drop by which the piece's bytes and its key's name are in no file.
	// It is asked every second, and must not block.
	EraseWithin func() time.Duration
	// OnLoss, if set, is told the groups of a disk that fails after Open. It must not block. See Store.Rehome.
	OnLoss func(groups []record.GroupID)
	// KeepFree, if set, returns the room that the records may need on the first disk. While other disks have room, pieces leave
	// that much free there, and 1/20 of the disk. It is asked every second.
	KeepFree func() int64
	// TipOf, if set, returns the tip of a disk, by its name.
	TipOf  func(disk string) Tip
	Tuning Tuning
}

// Piece is a whole copy of a blob, or one of its shards.
type Piece struct {
	ID   record.BlobID
	Key  record.Key
	Sums record.Sums
	// Data is lent to Put, and given by Get.
	Data buffer.Buffer
	// Spare is not stored.
	Spare Spare
}

// Info describes a piece.
type Info struct {
	ID   record.BlobID
	Key  record.Key
	Size int
}

// Store is all of a server's disks. A group lives on one of them, but for the time that it takes to move: see group.
type Store struct {
	options  Options
	volumes  []*volume
	tasks    *env.Group
	keepFree atomic.Int64 // the last answer of Options.KeepFree

	// mu is held from choosing a change's disks until it is in their queues.
	mu                 sync.Mutex
	groups             map[record.GroupID]*group
	open, moverStarted bool
}

// Open recovers the disks, and prepares those that are empty. It leaves out a disk that does not work, and fails if none does.
func Open(o Options) (*Store, error) {
	s := &Store{options: o, tasks: env.NewGroup(o.Runtime), groups: map[record.GroupID]*group{}}
	for _, d := range o.Disks {
		s.volumes = append(s.volumes, startVolume(o, d, s.reportLoss))
	}
	if err := s.awaitVolumes(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.findGroups()
	return s, nil
}

// StartMover lets groups move between the disks from now on. The caller must first have checked that each disk is its own,
// and have stored their Shelves elsewhere, or a disk that takes a group could go unmissed. It does not block.
func (s *Store) StartMover() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.volumes) > 1 && !s.moverStarted {
		s.moverStarted = true
		s.tasks.Go(s.runMover)
	}
}

func (s *Store) awaitVolumes() error {
	var failures []error
	for _, v := range s.volumes {
		v.opened.Wait(v.rt, env.Forever)
		err := v.failure()
		if err == nil {
			continue
		}
		if errors.Is(v.cause, ErrFormat) || errors.Is(v.cause, keyfile.ErrWrongSecret) {
			return fmt.Errorf("%s: %w", v.disk.name(), v.cause)
		}
		failures = append(failures, err)
	}
	if len(failures) == len(s.volumes) {
		return errors.Join(append([]error{errors.New("no disk can hold pieces")}, failures...)...)
	}
	return nil
}

// Close fails the changes that are still queued. It does not wait long for a disk that hangs.
func (s *Store) Close() (err error) {
	for _, v := range s.volumes {
		v.stop(ErrClosed, nil)
	}
	s.tasks.Stop()
	for _, v := range s.volumes {
		if v.closed.Wait(v.rt, stalledTicks*tick) {
			err = errors.Join(err, v.closeErr)
		}
	}
	return err
}

// awaitUnlocked lets go of mu while it waits.
func (s *Store) awaitUnlocked(l *env.Latch, timeout time.Duration) bool {
	s.mu.Unlock()
	defer s.mu.Lock()
	return l.Wait(s.options.Runtime, timeout)
}

// Drop does not block. Unless the queue is full, no later call shows the pieces, whether held or lost.
// A crash may bring them back until the ticket has succeeded. An id that is not held is passed over.
func (s *Store) Drop(ids ...record.BlobID) *Ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := newTicket(s.options.Runtime)
	for _, id := range ids {
		g := s.groups[id.Group()]
		if g == nil {
			continue
		}
		if g.moving == id {
			g.moving = record.BlobID{}
		}
		t.add(1)
		t.finish(g.missing)
		for _, p := range g.parts {
			p.submitUnder(t, &change{op: op{Kind: opDrop, ID: id}})
		}
	}
	t.finish(nil)
	return t
}

// DropGroup is Drop for all that the group has, however much, and for its value. Its positions become void.
// A full queue does not refuse it. A crash before it has succeeded may leave the group among the LostGroups.
func (s *Store) DropGroup(id record.GroupID) *Ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	g := s.groups[id]
	if err := g.failure(); g == nil || err != nil {
		return s.failed(err)
	}
	delete(s.groups, id)
	t := newTicket(s.options.Runtime)
	for _, v := range s.volumes {
		if g.uses(v) {
			v.submitUnder(t, &change{op: op{Kind: opDropGroup, ID: firstID(id)}})
		}
	}
	t.finish(nil)
	return t
}

// SetValue durably replaces the group's value. A crash or a rollback that keeps it also keeps every change to the group
// that had succeeded before the call. The group counts as held from then on, even with no pieces.
func (s *Store) SetValue(g record.GroupID, value []byte) error {
	return s.QueueValue(g, value).Wait()
}

// QueueValue is a SetValue that does not block. It takes effect before any change that is asked for after it has returned.
func (s *Store) QueueValue(id record.GroupID, value []byte) *Ticket {
	if len(value) > MaxValueSize {
		return s.failed(fmt.Errorf("%w: a value of %d bytes", ErrInvalid, len(value)))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	g := s.groupOrNew(id)
	if err := g.failure(); err != nil {
		return s.failed(err)
	}
	g.value = slices.Clone(value)
	return s.record(g, false)
}

// failed returns a ticket that has ended with err.
func (s *Store) failed(err error) *Ticket {
	t := newTicket(s.options.Runtime)
	t.finish(err)
	return t
}

// Groups returns the groups that are held and not among the LostGroups, in order. It does not block.
func (s *Store) Groups() []record.GroupID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.groupIDs(func(g *group) bool {
		if g.failure() != nil {
			return false
		}
		_, head := g.home().row(g.id)
		return head != record.Position{}
	})
}

// groupIDs needs mu.
func (s *Store) groupIDs(match func(*group) bool) (ids []record.GroupID) {
	for id, g := range s.groups {
		if match(g) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// GroupInfo describes a group. It is zero for one that is not held.
type GroupInfo struct {
	// Head is the position of the last arrival. A piece that moves to another disk arrives again. Its Run changes with each start.
	Head record.Position
	// Pieces, Bytes and Lost follow a Drop once it is durable. They count a piece twice for the moment in which it moves.
	Pieces, Bytes, Lost int64
	Shards              ShardCounts
	Value               []byte // the last that was asked for; must not be changed
	Disk                string // where new pieces go
}

// Group does not block, and reads no disk. It fails only for one of the LostGroups, or after Close.
func (s *Store) Group(id record.GroupID) (GroupInfo, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.groups[id].describe()
}

// Head returns Group's Head.
func (s *Store) Head(g record.GroupID) (record.Position, error) {
	info, err := s.Group(g)
	return info.Head, err
}

// Ticket tells when changes are durable.
type Ticket struct {
	rt   env.Runtime
	done env.Latch

	mu   sync.Mutex
	left int
	err  error
}

// newTicket returns a ticket that waits for one finish.
func newTicket(rt env.Runtime) *Ticket { return &Ticket{rt: rt, left: 1} }

// add counts more changes. The ticket must still be waiting for one.
func (t *Ticket) add(changes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.left += changes
}

// Wait returns nil once all the changes are durable, or else the first failure.
func (t *Ticket) Wait() error {
	t.done.Wait(t.rt, env.Forever)
	return t.Err()
}

// Err returns the first failure so far, and does not block. A refusal shows here as soon as the ticket is returned.
func (t *Ticket) Err() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.err
}

func (t *Ticket) finish(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.err == nil {
		t.err = err
	}
	assert.True(t.left > 0, "a ticket ends only once all its changes have")
	t.left--
	if t.left == 0 {
		t.done.Open()
	}
}
